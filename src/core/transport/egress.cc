#include "core/transport/egress.h"

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {
namespace {

// Its answer is dated early by as long as it took to arrive, which must not include its wait here.
void date_query(Packet& packet, Instant now) {
  std::optional<ProgressQuery> query = ProgressQuery::from(packet);
  WEFT_CHECK(query.has_value());
  query->sent_at = now;
  packet.payload = query->to_packet().payload;
}

}  // namespace

Egress::Egress(Context& context, const OperationTable& operations, Timers& timers)
    : context_(context),
      operations_(operations),
      timers_(timers),
      outbox_(operations.streams, context.timing),
      forwarding_(context, std::bind_front(&Egress::queue_at_its_port, this)),
      witnesses_(context.settings.shape.is_hashed()
                     ? std::make_unique<Witnesses>(context.steering, context.random)
                     : nullptr),
      ports_(context.steering.size()) {}

UserId Egress::user_of(GroupId group) const {
  return tenants_outboxes_.empty() ? kOperator : operations_.user_of(group);
}

// In a tenant's turns an answer would wait behind that tenant's other control packets, and beside
// heavy groups those can take longer than any timeout. In the common queue, the answers to one
// tenant's many files would hold up everybody else's. So tenants' answers take turns there.
Outbox& Egress::outbox_of(UserId user, bool for_answers) {
  if (user == kOperator) return outbox_;
  if (!outbox_.on_ack) {
    outbox_.on_ack = [this](const Operation& operation, int bytes) {
      turns_.charge_for_ack(operation.request().user,
                            bytes / static_cast<double>(context_.slot_bytes));
    };
  }
  const auto ask_for_turns = [this, user, for_answers] {
    for_answers ? outbox_.serve(tenants_answers_.at(user)) : turns_.enlist(user);
  };
  auto& outboxes = for_answers ? tenants_answers_ : tenants_outboxes_;
  return outboxes.try_emplace(user, outbox_, ask_for_turns).first->second;
}

PathId Egress::send(Packet packet, const Envelope& envelope) {
  const auto& [destination, subject, user, is_repeat, is_answer] = envelope;
  if (destination >= context_.settings.shape.hosts()) return kNoPath;
  context_.steering.address_control(packet, destination);
  const PathId path = packet.path;
  Outbox& outbox =
      outbox_of(user == kOperator && subject ? user_of(subject->group) : user, is_answer);
  subject ? outbox.push_latest(std::move(packet), *subject) : outbox.push(std::move(packet));
  return path;
}

void Egress::send_datagram(Packet packet, const Envelope& envelope, Instant now) {
  const PathId path = send(std::move(packet), envelope);
  if (envelope.is_repeat) context_.steering.report_unanswered(envelope.destination, path, now);
}

void Egress::answer_open(const Packet& open_packet, const Ack& ack, Instant now) {
  Packet packet = ack.to_packet();
  packet.stream_id = open_packet.stream_id;
  // Its stream id is subject enough. No receiver is here to notice that its answers are being lost.
  const bool is_repeat = open_packet.attempt > 1;
  send_datagram(std::move(packet),
                {open_packet.source.index(), OperationId(), kOperator, is_repeat}, now);
}

// A packet for which there is no path, or none yet, is dropped here as a router would drop it.
bool Egress::transmit(Port port, Instant now, Instant start, Burst& burst) {
  context_.start = start;
  context_.port = port;
  PortState& own = ports_[port];
  const auto take_waiting = [&] {
    return burst.assign_if_any(own.control.pop_in_turn(static_cast<int>(context_.slot_bytes)));
  };
  own.is_idle = false;
  if (take_waiting()) return true;
  while (next_burst(port, now, burst)) {
    Packet& packet = burst.first();
    if (!context_.forwarders.empty()) forwarding_.copy(burst, now);
    if (packet.segments.current().is_none()) continue;
    if (witnesses_ && ask_witnesses(packet, now)) continue;
    if (ports_.size() > 1 && !packet.is_for_a_receiver()) copy_to_other_planes(packet, now);
    if (context_.steering.plane_of(packet.path) == port) return true;
    queue_at_its_port(std::move(packet), now);
  }
  own.is_idle = !take_waiting();
  return !own.is_idle;
}

// Returns whether the packet is an echo that must wait for them.
bool Egress::ask_witnesses(const Packet& packet, Instant now) {
  if (packet.destination != packet.source) return false;
  std::vector<Packet> questions = witnesses_->ask(packet);
  for (Packet& question : questions) {
    if (!question.segments.current().is_none()) queue_at_its_port(std::move(question), now);
  }
  return !questions.empty();
}

void Egress::hear_witness(const Packet& answer, Instant now) {
  if (!witnesses_) return;
  if (auto echo = witnesses_->receive(answer)) queue_at_its_port(std::move(*echo), now);
}

void Egress::copy_to_other_planes(const Packet& packet, Instant now) {
  const PlaneSet planes = context_.steering.take_planes_for_copies(packet);
  for (int plane = 0; plane < context_.steering.size(); ++plane) {
    if (!planes[plane]) continue;
    Packet copy = packet;
    context_.steering.paths(plane).address_control(copy, packet.destination.index());
    if (!copy.segments.current().is_none()) queue_at_its_port(std::move(copy), now);
  }
}

void Egress::queue_at_its_port(Packet packet, Instant now) {
  PortState& port = ports_[context_.steering.plane_of(packet.path)];
  if (port.control.push(std::move(packet), context_.timing, now)) {
    ++context_.counters.shed_messages;
  }
  if (port.is_idle) port.paced_until = now;
}

bool Egress::next_burst(Port port, Instant now, Burst& burst) {
  // On a link so slow that control packets fill it, data gets half of the bytes. Only data is
  // progress, so they would otherwise run out the very timeout that they are sent to watch.
  if (!outbox_.is_backlogged(now)) bytes_owed_to_data_ = 0;
  const bool is_datas_turn = bytes_owed_to_data_ > 0;
  Packet& packet = burst.first();
  if (is_datas_turn && transmit_progress(port, now, burst)) {
    // A reference or a scout only precedes the data, which must not have to wait for another turn.
    if (packet.kind == PacketKind::kData || packet.kind == PacketKind::kAck) {
      bytes_owed_to_data_ -= burst.link_bytes();
    }
    return true;
  }
  if (burst.assign_if_any(outbox_.pop(now))) {
    bytes_owed_to_data_ = std::min(bytes_owed_to_data_, 0) + packet.link_bytes();
    if (packet.kind == PacketKind::kProgressQuery) date_query(packet, now);
    return true;
  }
  return !is_datas_turn && transmit_data(port, now, burst);
}

// An acknowledgement of new data is progress for its sender, so the two take turns.
bool Egress::transmit_progress(Port port, Instant now, Burst& burst) {
  news_was_last_ = !news_was_last_ && burst.assign_if_any(outbox_.pop_news(now));
  return news_was_last_ || transmit_data(port, now, burst);
}

bool Egress::transmit_data(Port port, Instant now, Burst& burst) {
  ports_[port].paced_until = kNever;
  if (turns_.empty()) return false;

  burst.clear();
  Instant paced_until = kNever;
  const auto transmit = [&](Operation& operation) -> LinkUse {
    if (!operation.transmit(port, now, burst, paced_until)) return {operation.why_it_declined(now)};
    timers_.set(operation);
    const bool is_data = burst.first().kind == PacketKind::kData;
    return {is_data ? Use::kSentData : Use::kMeasured, burst.size()};
  };
  std::optional<double> control;
  const auto send_control = [&](UserId tenant) {
    return control = transmit_control_of(tenant, burst.first(), now);
  };
  const bool has_burst = turns_.offer(transmit, std::ref(send_control));
  ports_[port].paced_until = has_burst ? kNever : paced_until;
  if (!has_burst || control) return has_burst;
  for (int packets = burst.size(); packets > 0; --packets) {
    context_.steering.in(context_.port).count_traffic(HostCableMeter::kSent, now);
  }
  return true;
}

std::optional<double> Egress::transmit_control_of(UserId tenant, Packet& packet, Instant now) {
  std::optional<Packet> control = outbox_of(tenant).pop_in_turn(now);
  if (!control) return std::nullopt;
  packet = std::move(*control);
  if (packet.kind == PacketKind::kProgressQuery) date_query(packet, now);
  // It has had a turn of the data's, and must not keep the common outbox waiting for another.
  if (bytes_owed_to_data_ > 0) bytes_owed_to_data_ -= packet.link_bytes();
  return std::min(1.0, packet.link_bytes() / static_cast<double>(context_.slot_bytes));
}

void Egress::expire(Instant now) {
  outbox_.expire(now);
  for (Packet& check : context_.silence_checks.take_due(now)) outbox_.push(std::move(check));
  for (PortState& port : ports_) {
    if (now >= port.paced_until) port.paced_until = kNever;
  }
}

}  // namespace weft
