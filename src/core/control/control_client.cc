#include "core/control/control_client.h"

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/control/encoding.h"

namespace weft {
namespace {

constexpr size_t kMostWaitingMessages = 256;
constexpr int kHellosBeforeUsingSaved = 2;

}  // namespace

ControlClient::ControlClient(const Settings& settings, NodeId self, uint64_t seed,
                             std::string_view saved, Instant now)
    : shape_(settings.shape),
      controllers_(settings.controllers),
      timing_(settings),
      self_(self),
      incarnation_(mix(seed, self.bits()) | 1),
      started_(now),
      next_hello_(now) {
  std::optional<SavedRecord> record = read_record(saved, shape_);
  if (!record) return;
  config_ = std::move(record->config);
  if (read_plan(record->plan, shape_, self_.index())) plan_ = std::move(record->plan);
  has_changes_ = true;
}

void ControlClient::receive(const ControlMessage& message, const Reporter& reporter, Instant now) {
  const std::optional<pb::Envelope> envelope = unwrap(message);
  if (!envelope || message.to != self_) return;
  if (message.from.is_controller()) {
    if (envelope->has_poll()) answer(envelope->poll(), message.from, reporter, now);
    if (envelope->has_page() && self_.is_host()) add_page(envelope->page());
  } else if (shape_.contains(message.from)) {
    if (envelope->has_hello()) send_config(message.from, envelope->hello().incarnation());
    if (envelope->has_peer_config() && envelope->peer_config().incarnation() == incarnation_) {
      adopt(envelope->peer_config().config());
    }
  }
}

void ControlClient::answer(const pb::Poll& poll, NodeId controller, const Reporter& reporter,
                           Instant now) {
  if (poll.incarnation() == incarnation_ && poll.has_config()) {
    adopt(poll.config());
    // Admission by a controller with an older config than ours does not count: it has been
    // replaced, and its successor may not know of this node.
    const bool is_admitted = poll.config().version() == config_.version &&
                             (!self_.is_host() || config_.has_member(self_.index()));
    if (is_admitted) next_hello_ = kNever;
  }

  pb::Envelope envelope;
  pb::Answer& answer = *envelope.mutable_answer();
  answer.set_serial(poll.serial());
  answer.set_incarnation(incarnation_);
  answer.set_version(config_.version);
  if (self_.is_host()) answer.set_plan_digest(hash_of(plan_));
  if (poll.wants_config() && config_.version != 0) {
    write_config(config_, *answer.mutable_config());
  }
  if (poll.wants_telemetry()) {
    answer.mutable_telemetry()->set_uptime_seconds(to_seconds(now - started_));
    reporter.report(*answer.mutable_telemetry(), now);
  }
  if (poll.has_trace_to_leaf() && poll.trace_to_leaf() < static_cast<uint32_t>(shape_.leaves)) {
    answer.mutable_trace()->set_leaf(poll.trace_to_leaf());
    reporter.trace(static_cast<LeafId>(poll.trace_to_leaf()), *answer.mutable_trace());
  }
  send(envelope, controller);
}

void ControlClient::adopt(const pb::FabricConfig& offered) {
  if (offered.version() == 0) return;
  if (offered.version() > config_.version) {
    std::optional<FabricConfig> config = read_config(offered, shape_);
    if (!config) return;
    config_ = std::move(*config);
    has_changes_ = true;
  }
  if (offered.version() != config_.version) return;
  may_use_saved_ = true;
  has_changes_ |= !std::exchange(is_confirmed_, true);
}

// Pages add up over any number of attempts. The digest says when none is missing.
void ControlClient::add_page(const pb::PlanPage& page) {
  if (page.incarnation() != incarnation_ || page.version() < config_.version) return;
  if (page.offset() + page.content().size() > plan_size(shape_)) return;
  if (page.digest() == hash_of(plan_)) return;
  if (arriving_.digest != page.digest() || arriving_.content.empty()) {
    arriving_ = {page.digest(), std::string(plan_size(shape_), '\0')};
  }
  arriving_.content.replace(page.offset(), page.content().size(), page.content());
  if (hash_of(arriving_.content) != arriving_.digest) return;
  if (read_plan(arriving_.content, shape_, self_.index())) {
    plan_ = std::move(arriving_.content);
    has_changes_ = true;
  }
  arriving_ = {};
}

void ControlClient::send_config(NodeId asker, uint64_t its_incarnation) {
  if (config_.version == 0 || !may_use_saved_) return;
  pb::Envelope envelope;
  envelope.mutable_peer_config()->set_incarnation(its_incarnation);
  write_config(config_, *envelope.mutable_peer_config()->mutable_config());
  send(envelope, asker);
}

void ControlClient::expire(Instant now) {
  if (now < next_hello_) return;
  if (hellos_ >= kHellosBeforeUsingSaved) may_use_saved_ = true;
  pb::Envelope envelope;
  envelope.mutable_hello()->set_incarnation(incarnation_);
  for (int index = 0; index < controllers_; ++index) send(envelope, NodeId::controller(index));
  const NodeId neighbour = next_neighbour();
  if (neighbour != self_) send(envelope, neighbour);
  ++hellos_;
  retry_ = timing_.next_retry(retry_);
  next_hello_ = now + retry_;
}

// A host starts with its leaf. If that has restarted too, spines and other hosts take turns.
NodeId ControlClient::next_neighbour() {
  const uint64_t draw = mix(incarnation_, hellos_);
  if (hellos_ % 3 == 0) {
    return shape_.neighbour(self_, static_cast<Port>(draw % shape_.ports(self_)));
  }
  if (hellos_ % 3 == 1 && shape_.spines > 0) {
    return NodeId::spine(static_cast<int>(draw % shape_.spines));
  }
  return NodeId::host(static_cast<int>(draw % shape_.hosts()));
}

std::optional<PathSet> ControlClient::take_paths() {
  if (!has_changes_ || !may_use_saved_ || config_.version == 0) return std::nullopt;
  has_changes_ = false;
  std::optional<SpineOrders> orders = read_plan(plan_, shape_, self_.index());
  // Until a controller has sent a plan, the host makes a provisional one in the same way.
  return PathSet{
      .version = config_.version,
      .members = config_.members,
      .spines_to = orders ? std::move(*orders) : plan_paths(shape_, self_.index()).spines_to,
      .drained = links_of(config_.drains, shape_),
      .may_be_old = !is_confirmed_};
}

std::string ControlClient::record() const {
  return write_record(config_, plan_);
}

void ControlClient::send(const pb::Envelope& envelope, NodeId to) {
  if (outbox_.size() < kMostWaitingMessages) outbox_.push(wrap(envelope, self_, to));
}

std::optional<ControlMessage> ControlClient::take_message() {
  return outbox_.try_pop();
}

}  // namespace weft
