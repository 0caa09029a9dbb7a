// How the transport answers an open, whatever has become of its operation here.

#include "core/transport/transport.h"

namespace weft {
namespace {

// For the same call, as far as the open says. Any other is left to be found a mismatch.
bool is_of_another_plan(const Open& open, const Request& request) {
  if (!request.relief || open.relief == *request.relief) return false;
  return open.description == request.description ||
         (open.description.empty() && open.relief.empty());
}

}  // namespace

void Transport::receive_open(const Packet& packet, Instant now) {
  const std::optional<Open> open = Open::from(packet);
  if (!open || (packet.stream_id == 0 && open->relief.empty())) {
    ++context_.counters.rejected_packets;
    return;
  }
  if (packet.stream_id == 0) return hear_of_plan(*open, packet.source.index(), now);
  const OperationId id{open->group, open->sequence};
  const Ticket::Name name{id, packet.source.index(), open->ordinal};
  // If its data was lost, the answer must show that as a loss, and not as a restart.
  if (const Ticket* ticket = context_.tickets_given.find(name);
      ticket != nullptr && ticket->sender_id == packet.stream_id) {
    redeem(ticket->name, now);
  }
  if (const std::optional<Incarnation> ranks = outcomes_.succeeded_for(id)) {
    return answer(packet, {.standing = Ack::Standing::kCompleted, .incarnation = *ranks}, now);
  }
  if (const Error* failure = outcomes_.failure_of(id.group)) {
    send(Abort{id.group, *failure}.to_packet(), {packet.source.index(), OperationId{id.group}});
    return;
  }
  const auto found = operations_.find(id);
  if (found == operations_.end() || !found->second->has_started()) {
    early_opens_.keep(id, open->ordinal, packet);
    // To deny an operation that only waits for a path set or a plan would say that its memory is
    // lost.
    if (found != operations_.end() || superseded_.contains(id)) return;
    if (queued_.contains(id)) {
      return answer(packet, {.standing = Ack::Standing::kDisputed, .serial = open->serial}, now);
    }
    report_departure(id, packet.source.index());
    answer(packet, {.standing = Ack::Standing::kNotSubmitted, .serial = open->serial}, now);
    return;
  }
  const Request& request = found->second->request();
  if (is_of_another_plan(*open, request)) return settle_dispute(request, *open, packet, now);
  if (const Status agreed = found->second->receive_open(*open, packet, now); !agreed) {
    return abort(id.group, request.hosts, agreed.error(), now);
  }
  if (const Ticket* ticket = context_.tickets_given.find(name);
      ticket != nullptr && ticket->announced_sender_id(request) == packet.stream_id) {
    receive_early_data(*context_.tickets_given.take(name), now);
  }
}

void Transport::answer(const Packet& open_packet, const Ack& ack, Instant now) {
  Packet packet = ack.to_packet();
  packet.stream_id = open_packet.stream_id;
  // Its stream id is subject enough. No receiver is here to notice that its answers are being lost.
  const bool is_repeat = open_packet.attempt > 1;
  send_datagram(std::move(packet),
                {open_packet.source.index(), OperationId(), kOperator, is_repeat}, now);
}

}  // namespace weft
