// How the transport hands each packet that arrives to what it concerns.

#include <array>

#include "core/transport/transport.h"

namespace weft {

void Transport::receive(Port port, std::span<const Arrival> arrivals, Instant now) {
  context_.port = port;
  context_.receive_queue.note_batch(arrivals.size(), arrivals.front().time, now);
  for (const Arrival& arrival : arrivals) {
    if (arrival.packet.is_for_a_receiver()) {
      receive_data(arrival, now);
    } else {
      end_batch(now);
      context_.arrived_at = arrival.time;
      receive_control(arrival.packet, now);
    }
  }
  end_batch(now);
}

void Transport::receive_control(const Packet& packet, Instant now) {
  const HostId source = packet.source.index();
  switch (packet.kind) {
    case PacketKind::kAck:
      return receive_ack(packet, now);
    case PacketKind::kOpen:
      return receive_open(packet, now);
    case PacketKind::kAbort:
      if (const auto abort = Abort::from(packet)) {
        if (ranks_ != nullptr) ranks_->note_abort(abort->group, source, now);
        return fail(abort->group, abort->error, user_of(abort->group));
      }
      break;
    case PacketKind::kWarning:
      if (const auto warning = StallWarning::from(packet)) {
        return receive_warning(*warning, source, now);
      }
      break;
    case PacketKind::kProgressQuery:
      if (const auto query = ProgressQuery::from(packet)) return receive_query(*query, source, now);
      break;
    case PacketKind::kProgressReport:
      if (const auto report = ProgressReport::from(packet)) {
        return receive_report(*report, source, now);
      }
      break;
    case PacketKind::kForwardedControl:
    case PacketKind::kForwardedData:
      if (const auto forwarded = Forwarded::from(packet);
          forwarded && forwarded->other_end < context_.settings.shape.hosts()) {
        return receive_forwarded(*forwarded, source, now);
      }
      break;
    default:
      break;
  }
  ++context_.counters.rejected_packets;
}

void Transport::receive_data(const Arrival& arrival, Instant now) {
  const Packet& packet = arrival.packet;
  if (packet.kind == PacketKind::kScout && packet.source.index() == context_.self) {
    return context_.data_echoes.receive(packet, now);
  }
  if (SilenceChecks::is_check(packet)) {
    if (auto answer = context_.silence_checks.receive(packet, now)) {
      send(std::move(*answer), {packet.source.index()});
    }
    return;
  }
  const StreamTable::Holder* holder = streams_.find(packet.stream_id);
  if (holder == nullptr) {
    end_batch(now);
    if (redeem_or_hold(arrival, now)) return;
    holder = streams_.find(packet.stream_id);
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
void Transport::end_batch(Instant now) {
  for (const uint64_t stream_id : in_batch_) streams_.find(stream_id)->receiver->finish_writes();
  for (const uint64_t stream_id : in_batch_) {
    const StreamTable::Holder* holder = streams_.find(stream_id);
    if (holder != nullptr) end_batch_of(*holder->operation, *holder->receiver, now);
  }
  in_batch_.clear();
}

void Transport::end_batch_of(Operation& operation, Receiver& receiver, Instant now) {
  operation.end_batch(receiver, now);
  // A peer may need no more than this one stream to succeed, though the operation goes on here.
  if (const Request& request = operation.request();
      receiver.is_finished() && request.requesters != nullptr) {
    const Status waiting = request.requesters->check_waiting();
    if (!waiting) return abort(request.id.group, request.hosts, waiting.error(), now);
  }
  follow_up(operation, now);
}

void Transport::receive_ack(const Packet& packet, Instant now) {
  std::array<Receipt, Ack::kMostReceipts> receipts;
  const std::optional<Ack> ack = Ack::from(packet, receipts);
  const StreamTable::Holder* holder = streams_.find(packet.stream_id);
  if (!ack || holder == nullptr || holder->sender == nullptr ||
      holder->sender->peer() != packet.source.index()) {
    ++context_.counters.rejected_packets;
    return;
  }
  Operation& operation = *holder->operation;
  if (const Status agreed = operation.receive_ack(*holder->sender, *ack, now); !agreed) {
    return abort(operation.request().id.group, operation.request().hosts, agreed.error(), now);
  }
  follow_up(operation, now);
}

void Transport::prefetch(Prefetcher& prefetcher, size_t most_streams) const {
  for (const auto& [id, operation] : operations_) {
    if (operation->open_streams() >= most_streams) return;
    most_streams -= operation->open_streams() + 1;
    prefetcher.follow(*operation);
  }
  streams_.prefetch();
}

}  // namespace weft
