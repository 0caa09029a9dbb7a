#include "core/transport/streams.h"

#include <algorithm>
#include <array>

#include "core/transport/operation.h"

namespace weft {

void Streams::receive_data(const Arrival& arrival, Instant now) {
  const Packet& packet = arrival.packet;
  if (packet.kind == PacketKind::kScout && packet.source.index() == context_.self) {
    return context_.data_echoes.receive(packet, now);
  }
  if (SilenceChecks::is_check(packet)) {
    egress_.hear_witness(packet, now);
    if (auto answer = context_.silence_checks.receive(packet, now)) {
      egress_.send(std::move(*answer), {packet.source.index()});
    }
    return;
  }
  const StreamTable::Holder* holder = operations_.streams.find(packet.stream_id);
  if (holder == nullptr) {
    end_batch(now);
    if (redeem_or_hold(arrival, now)) return;
    holder = operations_.streams.find(packet.stream_id);
  }
  if (holder == nullptr || holder->receiver == nullptr ||
      holder->receiver->peer() != packet.source.index()) {
    ++context_.counters.rejected_packets;
    return;
  }
  context_.steering.in(context_.port).count_traffic(HostCableMeter::kReceived, now);
  if (holder->receiver->receive_data(arrival)) in_batch_.push_back(packet.stream_id);
}

// One stream's news may end an operation and give its memory back. So all writes are finished
// first, and each stream is looked up afresh.
void Streams::end_batch(Instant now) {
  for (const uint64_t stream_id : in_batch_) {
    operations_.streams.find(stream_id)->receiver->finish_writes();
  }
  for (const uint64_t stream_id : in_batch_) {
    const StreamTable::Holder* holder = operations_.streams.find(stream_id);
    if (holder != nullptr) end_batch_of(*holder->operation, *holder->receiver, now);
  }
  in_batch_.clear();
}

void Streams::end_batch_of(Operation& operation, Receiver& receiver, Instant now) {
  operation.end_batch(receiver, now);
  // A peer may need no more than this one stream to succeed, though the operation goes on here.
  if (const Request& request = operation.request();
      receiver.is_finished() && request.requesters != nullptr) {
    const Status waiting = request.requesters->check_waiting();
    if (!waiting) return lifecycle_.abort_group_of(operation, waiting.error(), now);
  }
  lifecycle_.follow_up(operation, now);
}

void Streams::receive_ack(const Packet& packet, Instant now) {
  std::array<Receipt, Ack::kMostReceipts> receipts;
  const std::optional<Ack> ack = Ack::from(packet, receipts);
  const StreamTable::Holder* holder = operations_.streams.find(packet.stream_id);
  if (!ack || holder == nullptr || holder->sender == nullptr ||
      holder->sender->peer() != packet.source.index()) {
    ++context_.counters.rejected_packets;
    return;
  }
  Operation& operation = *holder->operation;
  if (const Status agreed = operation.receive_ack(*holder->sender, *ack, now); !agreed) {
    return lifecycle_.abort_group_of(operation, agreed.error(), now);
  }
  lifecycle_.follow_up(operation, now);
}

void Streams::receive_open(const Packet& packet, Instant now) {
  const std::optional<Open> open = Open::from(packet);
  if (!open || (packet.stream_id == 0 && !Plans::is_named_in(*open))) {
    ++context_.counters.rejected_packets;
    return;
  }
  if (packet.stream_id == 0) return plans_.hear_of_plan(*open, packet.source.index(), now);
  const OperationId id{open->group, open->sequence};
  const Ticket::Name name{id, packet.source.index(), open->ordinal};
  // If its data was lost, the answer must show that as a loss, and not as a restart.
  if (const Ticket* ticket = context_.tickets_given.find(name);
      ticket != nullptr && ticket->sender_id == packet.stream_id) {
    redeem(ticket->name, now);
  }
  if (const std::optional<Incarnation> ranks = operations_.outcomes.succeeded_for(id)) {
    return egress_.answer_open(packet,
                               {.standing = Ack::Standing::kCompleted, .incarnation = *ranks}, now);
  }
  if (const Error* failure = operations_.outcomes.failure_of(id.group)) {
    egress_.send(Abort{id.group, *failure}.to_packet(),
                 {packet.source.index(), OperationId{id.group}});
    return;
  }
  Operation* const operation = operations_.find(id);
  if (operation == nullptr || !operation->has_started()) {
    operations_.early_opens.keep(id, open->ordinal, packet, now);
    // To deny an operation that only waits for a path set or a plan would say that its memory is
    // lost.
    if (operation != nullptr || plans_.is_changing(id)) return;
    if (context_.ranks != nullptr && context_.ranks->wake(id)) return;
    if (operations_.is_queued(id)) {
      return egress_.answer_open(
          packet, {.standing = Ack::Standing::kDisputed, .serial = open->serial}, now);
    }
    departures_.report(id, packet.source.index());
    egress_.answer_open(packet, {.standing = Ack::Standing::kNotSubmitted, .serial = open->serial},
                        now);
    return;
  }
  const Request& request = operation->request();
  if (plans_.settle_any_dispute(*operation, *open, packet, now)) return;
  if (const Status agreed = operation->receive_open(*open, packet, now); !agreed) {
    return lifecycle_.abort_group_of(*operation, agreed.error(), now);
  }
  if (const Ticket* ticket = context_.tickets_given.find(name);
      ticket != nullptr && ticket->announced_sender_id(request) == packet.stream_id) {
    receive_early_data(*context_.tickets_given.take(name), now);
  }
}

void Streams::start(Operation& operation, Instant now) {
  const OperationId id = operation.request().id;
  operation.start(now);
  if (!operation.request().schedule.outgoing.empty()) {
    egress_.turns().add(operation, operation.request());
  }
  // Taken first, since one that was resumed may succeed at once, and these must still be answered.
  const std::vector<Packet> opens = operations_.early_opens.take(id);
  lifecycle_.follow_up(operation, now);
  for (const Ticket::Name& name : context_.tickets_given.with_early_data(id)) redeem(name, now);
  for (const Packet& packet : opens) receive_open(packet, now);
}

// Does nothing until the ticket's operation has started.
void Streams::redeem(Ticket::Name name, Instant now) {
  Operation* operation = operations_.find(name.operation);
  if (operation == nullptr || !operation->has_started()) return;
  const std::optional<Ticket> ticket = context_.tickets_given.take(name);
  if (!ticket) return;
  operation->redeem(*ticket);
  receive_early_data(*ticket, now);
}

// Each packet keeps its time of arrival, since the wait here is no delay of its path.
void Streams::receive_early_data(const Ticket& ticket, Instant now) {
  for (const Arrival& arrival : ticket.early_data) receive_data(arrival, now);
  end_batch(now);
}

// Returns whether the packet is to be left alone, because its operation or its open has yet to
// come.
bool Streams::redeem_or_hold(const Arrival& arrival, Instant now) {
  const Packet& packet = arrival.packet;
  Tickets& given = context_.tickets_given;
  Ticket* ticket = given.find_by_receiver_id(packet.stream_id);
  const bool is_announced = ticket == nullptr;
  if (is_announced) ticket = given.find_by_receiver_id(packet.stream_id ^ Ticket::kAnnounced);
  if (ticket == nullptr || ticket->name.peer != packet.source.index()) return false;
  if (const Operation* operation = operations_.find(ticket->name.operation);
      !is_announced && operation != nullptr && operation->has_started()) {
    redeem(ticket->name, now);
    return false;
  }
  // A reference that was held would give a wrong round trip.
  const auto is_copy = [&](const Arrival& held) { return held.packet.offset == packet.offset; };
  if (packet.kind == PacketKind::kData && ticket->early_data.size() < Ticket::kMostSlots &&
      std::ranges::none_of(ticket->early_data, is_copy)) {
    ticket->early_data.push_back(
        {arrival.time, ticket->has_stand_ins ? packet : packet.with_own_payload()});
  }
  return true;
}

}  // namespace weft
