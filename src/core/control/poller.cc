#include "core/control/poller.h"

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/control/encoding.h"
#include "core/topology/path_set.h"

namespace weft {
namespace {

constexpr int kPollsInBurst = 64;

// A host that has never joined may not exist yet. When it starts, it will say hello.
constexpr int kPollsToNonMember = 3;

}  // namespace

Poller::Poller(const Settings& settings, NodeId self, uint64_t seed, ConfigPublisher& publisher,
               Instant now)
    : shape_(settings.shape),
      timing_(settings),
      self_(self),
      publisher_(publisher),
      states_(shape_),
      next_burst_(now),
      serial_(mix(seed) >> 1) {
  for (const NodeId node : shape_.nodes()) {
    states_[node].last_serial = serial_;
    states_[node].wants_telemetry = node.is_switch();  // They know the state of the links.
    schedule(node, now);
  }
}

// A hello may be a replay, so it admits nobody: it only brings the next poll forward.
void Poller::receive_hello(NodeId node, const pb::Hello& hello, Instant now) {
  PollState& state = states_[node];
  if (hello.incarnation() != state.incarnation) {
    state.incarnation = hello.incarnation();
    set_heard(node, false);
  }
  state.owed_config = true;
  if (needs_poll(node) || !state.heard) poll_soon(node, now);
}

bool Poller::receive_answer(NodeId node, const pb::Answer& answer, Instant now) {
  PollState& state = states_[node];
  if (answer.serial() <= state.last_serial || answer.serial() > serial_) return false;
  state.last_serial = answer.serial();
  state.unanswered_since = kNever;
  state.unanswered_polls = 0;

  const bool was_heard = state.heard;
  if (answer.incarnation() != state.incarnation) {
    state.incarnation = answer.incarnation();
    state.owed_config = true;
    set_heard(node, false);
  }
  if (answer.has_config()) {
    if (auto copy = read_config(answer.config(), shape_)) publisher_.learn(*copy);
  }
  if (answer.has_config() || answer.version() == 0) {
    set_heard(node, true);
  } else if (answer.version() > publisher_.draft().version) {
    set_heard(node, false);
  }
  state.version = answer.version();
  if (node.is_host() && state.heard) {
    publisher_.admit(node.index());
    // A host without a plan is about to be sent one, and there is no need to make it twice.
    if (!state.plan_digest && answer.plan_digest() != hash_of("")) make_plan(node.index());
    state.has_plan = plan_size(shape_) == 0 || answer.plan_digest() == state.plan_digest;
  }
  if (answer.has_telemetry()) state.wants_telemetry = false;
  if (answer.has_trace() && state.trace_to_leaf == answer.trace().leaf()) {
    state.trace_to_leaf.reset();
  }

  // If the node was just sent all that it lacks, the next poll waits for the retry timer. Otherwise
  // a node that rejects the config would be polled in a tight loop.
  const bool has_more = can_update(node) && state.offered_version != publisher_.published().version;
  if (!needs_poll(node)) {
    state.attempts = 0;
    state.retry = {};
    schedule(node, kNever);
  } else if (has_more || was_heard != state.heard) {
    poll_soon(node, now);
  } else if (state.due == kNever) {
    schedule(node, now + timing_.first_retry);
  }
  return true;
}

void Poller::distribute(Instant now) {
  for (const NodeId node : shape_.nodes()) {
    if (needs_poll(node)) poll_soon(node, now);
  }
}

void Poller::ask_for_telemetry(NodeId node, Instant now) {
  states_[node].wants_telemetry = true;
  if (states_[node].due == kNever && needs_poll(node)) poll_soon(node, now);
}

void Poller::ask_for_trace(HostId host, LeafId leaf, Instant now) {
  states_[NodeId::host(host)].trace_to_leaf = leaf;
  poll_soon(NodeId::host(host), now);
}

bool Poller::is_in_sync(NodeId node) const {
  const PollState& state = states_[node];
  return can_update(node) && state.version == publisher_.published().version &&
         (state.has_plan || !node.is_host());
}

bool Poller::can_update(NodeId node) const {
  const FabricConfig& config = publisher_.published();
  const PollState& state = states_[node];
  return state.heard && config.version != 0 && state.version <= config.version &&
         (!node.is_host() || config.has_member(node.index()));
}

bool Poller::needs_poll(NodeId node) const {
  const PollState& state = states_[node];
  if (!state.heard) {
    const bool is_non_member = node.is_host() && !publisher_.draft().has_member(node.index());
    return !is_non_member || state.attempts < kPollsToNonMember;
  }
  if (state.wants_telemetry || state.trace_to_leaf) return true;
  return can_update(node) && (state.owed_config || !is_in_sync(node));
}

Instant Poller::deadline() const {
  return poll_queue_.empty() ? kNever : std::max(poll_queue_.begin()->first, next_burst_);
}

void Poller::expire(Instant now, Ring<ControlMessage>& outbox) {
  if (now < next_burst_) return;
  int polls = 0;
  while (polls < kPollsInBurst && !poll_queue_.empty() && poll_queue_.begin()->first <= now) {
    const NodeId node = poll_queue_.begin()->second;
    if (needs_poll(node)) {
      send_poll(node, now, outbox);
      ++polls;
    } else {
      schedule(node, kNever);
    }
  }
  next_burst_ = now + polls * timing_.poll_spacing;
}

void Poller::send_poll(NodeId node, Instant now, Ring<ControlMessage>& outbox) {
  PollState& state = states_[node];
  pb::Envelope envelope;
  pb::Poll& poll = *envelope.mutable_poll();
  poll.set_serial(++serial_);
  poll.set_incarnation(state.incarnation);
  poll.set_wants_config(!state.heard);
  poll.set_wants_telemetry(state.wants_telemetry);
  if (state.trace_to_leaf) poll.set_trace_to_leaf(*state.trace_to_leaf);
  if (can_update(node) && (state.owed_config || !is_in_sync(node))) {
    if (node.is_host() && !state.has_plan) send_plan(node.index(), outbox);
    write_config(publisher_.published(), *poll.mutable_config());
    state.offered_version = publisher_.published().version;
    state.owed_config = false;
  }
  outbox.push(wrap(envelope, self_, node));

  ++state.unanswered_polls;
  state.unanswered_since = std::min(state.unanswered_since, now);
  state.attempts = std::min(state.attempts + 1, kPollsToNonMember);
  state.retry = timing_.next_retry(state.retry);
  schedule(node, now + state.retry);
}

// Plans are made afresh when needed: only their digests are kept, so memory is linear in hosts.
std::string Poller::make_plan(HostId host) {
  std::string plan = write_plan(plan_paths(shape_, host).spines_to, shape_);
  states_[NodeId::host(host)].plan_digest = hash_of(plan);
  return plan;
}

void Poller::send_plan(HostId host, Ring<ControlMessage>& outbox) {
  const std::string plan = make_plan(host);
  const PollState& state = states_[NodeId::host(host)];
  pb::Envelope envelope;
  pb::PlanPage& page = *envelope.mutable_page();
  page.set_incarnation(state.incarnation);
  page.set_version(publisher_.published().version);
  page.set_digest(*state.plan_digest);
  for (size_t offset = 0; offset < plan.size(); offset += kPlanPageBytes) {
    page.set_offset(static_cast<uint32_t>(offset));
    page.set_content(plan.substr(offset, kPlanPageBytes));
    outbox.push(wrap(envelope, self_, NodeId::host(host)));
  }
}

void Poller::set_heard(NodeId node, bool heard) {
  PollState& state = states_[node];
  (node.is_host() ? hosts_heard_ : switches_heard_) += int{heard} - int{state.heard};
  state.heard = heard;
  if (!heard) state.offered_version = 0;
}

void Poller::schedule(NodeId node, Instant due) {
  PollState& state = states_[node];
  poll_queue_.erase({state.due, node});
  state.due = due;
  if (due != kNever) poll_queue_.emplace(due, node);
}

void Poller::poll_soon(NodeId node, Instant now) {
  PollState& state = states_[node];
  state.attempts = 0;
  state.retry = {};
  if (state.due > now) schedule(node, now);
}

}  // namespace weft
