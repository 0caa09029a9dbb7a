#include "core/transport/tickets.h"

#include <algorithm>

#include "core/transport/sender.h"
#include "core/transport/stream_table.h"
#include "core/transport/transport.h"

namespace weft {
namespace {

// Recursive doubling over the largest fabric has fewer. An all-to-all would push out all tickets.
constexpr size_t kMostStreamsWithTickets = 32;

}  // namespace

Ticket Ticket::after(const Request& request, const Stream& stream, uint64_t sender_id,
                     uint64_t receiver_id) {
  return {.name = {{request.id.group, request.id.sequence + 1}, stream.peer, stream.ordinal},
          .fingerprint = fingerprint_of(request.description, stream, 1),
          .incarnation = request.own_incarnation(),
          .sender_id = StreamTable::successor_of(sender_id),
          .receiver_id = StreamTable::successor_of(receiver_id),
          .has_stand_ins = request.storage->has_stand_ins()};
}

bool Ticket::fits(const Request& request, const Stream& stream, uint64_t slots) const {
  return may_have_ticket(request, stream, slots) && incarnation == request.own_incarnation() &&
         fingerprint == fingerprint_of(request.description, stream, slots);
}

bool may_have_ticket(const Request& request, const Stream& stream, uint64_t slots) {
  const auto has_bytes_with_peer = [&](const std::vector<Stream>& streams) {
    return std::ranges::any_of(streams, [&](const Stream& each) {
      return each.peer == stream.peer && !each.ranges.empty();
    });
  };
  const Schedule& schedule = request.schedule;
  return slots == 1 && !request.is_file() && !schedule.sponsor &&
         schedule.outgoing.size() <= kMostStreamsWithTickets &&
         has_bytes_with_peer(schedule.outgoing) && has_bytes_with_peer(schedule.incoming);
}

void Tickets::keep(Ticket ticket) {
  const Ticket::Name name = ticket.name;
  take(name);
  if (entries_.size() == kMost) take(Ticket::Name(by_number_.begin()->second));
  by_number_[++kept_] = name;
  by_receiver_id_[ticket.receiver_id] = name;
  entries_[name] = {std::move(ticket), kept_};
}

std::optional<Ticket> Tickets::take(const Ticket::Name& name) {
  auto node = entries_.extract(name);
  if (!node) return std::nullopt;
  by_number_.erase(node.mapped().number);
  by_receiver_id_.erase(node.mapped().ticket.receiver_id);
  return std::move(node.mapped().ticket);
}

Ticket* Tickets::find(const Ticket::Name& name) {
  const auto found = entries_.find(name);
  return found != entries_.end() ? &found->second.ticket : nullptr;
}

Ticket* Tickets::find_by_receiver_id(uint64_t receiver_id) {
  const auto found = by_receiver_id_.find(receiver_id);
  return found != by_receiver_id_.end() ? find(found->second) : nullptr;
}

std::vector<Ticket::Name> Tickets::with_early_data(const OperationId& operation) const {
  std::vector<Ticket::Name> names;
  for (auto next = entries_.lower_bound({operation});
       next != entries_.end() && next->first.operation == operation; ++next) {
    if (next->second.ticket.early_data) names.push_back(next->first);
  }
  return names;
}

// A receiver that has had an open already has a sender, which has not used this ticket.
void Operation::redeem(const Ticket& ticket) {
  Receiver* receiver = find_receiver(ticket.name.peer, ticket.name.ordinal);
  if (receiver == nullptr || receiver->stream_id() != 0 ||
      !ticket.fits(request_, request_.schedule.incoming[receiver->index()], receiver->slots())) {
    return;
  }
  streams_.issue_agreed(ticket.receiver_id, *this).receiver = receiver;
  receiver->bind(ticket.receiver_id, ticket.sender_id);
  receiver->grant();
}

// Does nothing until the ticket's operation has started.
void Transport::redeem(Ticket::Name name, Instant now) {
  Operation* operation = find(name.operation);
  if (operation == nullptr || !operation->has_started()) return;
  const std::optional<Ticket> ticket = context_.tickets_given.take(name);
  if (!ticket) return;
  operation->redeem(*ticket);
  if (!ticket->early_data) return;
  // The wait here is no delay of its path.
  receive_data({ticket->arrived_at, *ticket->early_data}, now);
  end_batch(now);
}

// Returns whether the packet is to be left alone, because its operation has yet to start.
bool Transport::redeem_or_hold(const Arrival& arrival, Instant now) {
  const Packet& packet = arrival.packet;
  Ticket* ticket = context_.tickets_given.find_by_receiver_id(packet.stream_id);
  if (ticket == nullptr || ticket->name.peer != packet.source.index()) return false;
  if (const Operation* operation = find(ticket->name.operation);
      operation != nullptr && operation->has_started()) {
    redeem(ticket->name, now);
    return false;
  }
  // A reference that was held would give a wrong round trip.
  if (packet.kind == PacketKind::kData && !ticket->early_data) {
    ticket->early_data = ticket->has_stand_ins ? packet : packet.with_own_payload();
    ticket->arrived_at = arrival.time;
  }
  return true;
}

}  // namespace weft
