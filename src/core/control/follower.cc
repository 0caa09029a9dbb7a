#include "core/control/follower.h"

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/control/encoding.h"

namespace weft {
namespace {

constexpr size_t kMostWaitingMessages = 256;
constexpr int kHellosBeforeUsingSaved = 2;

}  // namespace

Follower::Follower(const Settings& settings, NodeId self, uint64_t seed, std::string_view saved,
                   Instant now)
    : shape_(settings.shape),
      controllers_(settings.controllers),
      timing_(settings),
      self_(self),
      life_(mix(seed, self.bits()) | 1),
      born_(now),
      next_hello_(now) {
  std::optional<SavedRecord> record = read_record(saved, shape_);
  if (!record) return;
  bulletin_ = std::move(record->bulletin);
  if (read_plan(record->plan, shape_, self_.index())) plan_ = std::move(record->plan);
  has_news_ = true;
}

void Follower::receive(const ControlMessage& message, const Reporter& reporter, Instant now) {
  const std::optional<pb::Envelope> envelope = unwrap(message);
  if (!envelope || message.to != self_) return;
  if (message.from.is_controller()) {
    if (envelope->has_call()) answer(envelope->call(), message.from, reporter, now);
    if (envelope->has_page() && self_.is_host()) add_page(envelope->page());
  } else if (shape_.contains(message.from)) {
    if (envelope->has_hello()) send_copy(message.from, envelope->hello().life());
    if (envelope->has_copy() && envelope->copy().life() == life_) {
      adopt(envelope->copy().bulletin());
    }
  }
}

void Follower::answer(const pb::Call& call, NodeId caller, const Reporter& reporter, Instant now) {
  if (call.life() == life_ && call.has_bulletin()) {
    adopt(call.bulletin());
    // A controller that has been overtaken does not count: its successor may not know of us.
    const bool taken_in = call.bulletin().version() == bulletin_.version &&
                          (!self_.is_host() || bulletin_.has_member(self_.index()));
    if (taken_in) next_hello_ = kNever;
  }

  pb::Envelope envelope;
  pb::Answer& answer = *envelope.mutable_answer();
  answer.set_serial(call.serial());
  answer.set_life(life_);
  answer.set_version(bulletin_.version);
  if (self_.is_host()) answer.set_plan_digest(hash_of(plan_));
  if (call.wants_bulletin() && bulletin_.version != 0) {
    write_bulletin(bulletin_, *answer.mutable_bulletin());
  }
  if (call.wants_telemetry()) {
    answer.mutable_telemetry()->set_uptime_seconds(to_seconds(now - born_));
    reporter.report(*answer.mutable_telemetry(), now);
  }
  if (call.has_trace_to_leaf() && call.trace_to_leaf() < static_cast<uint32_t>(shape_.leaves)) {
    answer.mutable_trace()->set_leaf(call.trace_to_leaf());
    reporter.trace(static_cast<LeafId>(call.trace_to_leaf()), *answer.mutable_trace());
  }
  send(envelope, caller);
}

void Follower::adopt(const pb::Bulletin& offered) {
  if (offered.version() == 0) return;
  if (offered.version() > bulletin_.version) {
    std::optional<Bulletin> bulletin = read_bulletin(offered, shape_);
    if (!bulletin) return;
    bulletin_ = std::move(*bulletin);
    has_news_ = true;
  }
  if (offered.version() != bulletin_.version) return;
  may_use_saved_ = true;
  has_news_ |= !std::exchange(is_confirmed_, true);
}

// Pages add up over any number of attempts. The digest says when none is missing.
void Follower::add_page(const pb::PlanPage& page) {
  if (page.life() != life_ || page.version() < bulletin_.version) return;
  if (page.offset() + page.content().size() > plan_size(shape_)) return;
  if (page.digest() == hash_of(plan_)) return;
  if (arriving_.digest != page.digest() || arriving_.content.empty()) {
    arriving_ = {page.digest(), std::string(plan_size(shape_), '\0')};
  }
  arriving_.content.replace(page.offset(), page.content().size(), page.content());
  if (hash_of(arriving_.content) != arriving_.digest) return;
  if (read_plan(arriving_.content, shape_, self_.index())) {
    plan_ = std::move(arriving_.content);
    has_news_ = true;
  }
  arriving_ = {};
}

void Follower::send_copy(NodeId asker, uint64_t its_life) {
  if (bulletin_.version == 0 || !may_use_saved_) return;
  pb::Envelope envelope;
  envelope.mutable_copy()->set_life(its_life);
  write_bulletin(bulletin_, *envelope.mutable_copy()->mutable_bulletin());
  send(envelope, asker);
}

void Follower::expire(Instant now) {
  if (now < next_hello_) return;
  if (hellos_ >= kHellosBeforeUsingSaved) may_use_saved_ = true;
  pb::Envelope envelope;
  envelope.mutable_hello()->set_life(life_);
  for (int index = 0; index < controllers_; ++index) send(envelope, NodeId::controller(index));
  const NodeId neighbour = next_neighbour();
  if (neighbour != self_) send(envelope, neighbour);
  ++hellos_;
  retry_ = timing_.next_retry(retry_);
  next_hello_ = now + retry_;
}

// A host starts with its leaf. If that has restarted too, spines and other hosts take turns.
NodeId Follower::next_neighbour() {
  const uint64_t draw = mix(life_, hellos_);
  if (hellos_ % 3 == 0) {
    return shape_.neighbour(self_, static_cast<Port>(draw % shape_.ports(self_)));
  }
  if (hellos_ % 3 == 1 && shape_.spines > 0) {
    return NodeId::spine(static_cast<int>(draw % shape_.spines));
  }
  return NodeId::host(static_cast<int>(draw % shape_.hosts()));
}

std::optional<PathSet> Follower::take_paths() {
  if (!has_news_ || !may_use_saved_ || bulletin_.version == 0) return std::nullopt;
  has_news_ = false;
  std::optional<SpineOrders> orders = read_plan(plan_, shape_, self_.index());
  // Until a controller has sent a plan, the host makes a provisional one in the same way.
  PathSet paths =
      paths_through(shape_, self_.index(), orders ? *orders : order_spines(shape_, self_.index()));
  paths.version = bulletin_.version;
  paths.members = bulletin_.members;
  paths.drained = links_of(bulletin_.drains, shape_);
  paths.may_be_old = !is_confirmed_;
  return paths;
}

std::string Follower::record() const {
  return write_record(bulletin_, plan_);
}

void Follower::send(const pb::Envelope& envelope, NodeId to) {
  if (outbox_.size() < kMostWaitingMessages) outbox_.push(wrap(envelope, self_, to));
}

std::optional<ControlMessage> Follower::take_message() {
  return outbox_.try_pop();
}

}  // namespace weft
