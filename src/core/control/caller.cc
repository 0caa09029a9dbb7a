#include "core/control/caller.h"

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/control/encoding.h"
#include "core/topology/path_set.h"

namespace weft {
namespace {

constexpr int kCallsInBurst = 64;

// A host that has never joined may not exist yet. When it starts, it will say hello.
constexpr int kCallsToStranger = 3;

}  // namespace

Caller::Caller(const Settings& settings, NodeId self, uint64_t seed, Editor& editor, Instant now)
    : shape_(settings.shape),
      timing_(settings),
      self_(self),
      editor_(editor),
      contacts_(shape_),
      next_burst_(now),
      serial_(mix(seed) >> 1) {
  for (const NodeId node : shape_.nodes()) {
    contacts_[node].last_serial = serial_;
    contacts_[node].wants_telemetry = node.is_switch();  // They know the state of the links.
    schedule(node, now);
  }
}

// A hello may be a replay, so it proves nothing: it only brings the next call forward.
void Caller::hear_hello(NodeId node, const pb::Hello& hello, Instant now) {
  Contact& contact = contacts_[node];
  if (hello.life() != contact.life) {
    contact.life = hello.life();
    set_heard(node, false);
  }
  contact.owed_bulletin = true;
  if (needs_call(node) || !contact.heard) call_soon(node, now);
}

bool Caller::hear_answer(NodeId node, const pb::Answer& answer, Instant now) {
  Contact& contact = contacts_[node];
  if (answer.serial() <= contact.last_serial || answer.serial() > serial_) return false;
  contact.last_serial = answer.serial();
  contact.unanswered_since = kNever;
  contact.unanswered_calls = 0;

  const bool was_heard = contact.heard;
  if (answer.life() != contact.life) {
    contact.life = answer.life();
    contact.owed_bulletin = true;
    set_heard(node, false);
  }
  if (answer.has_bulletin()) {
    if (auto copy = read_bulletin(answer.bulletin(), shape_)) editor_.learn(*copy);
  }
  if (answer.has_bulletin() || answer.version() == 0) {
    set_heard(node, true);
  } else if (answer.version() > editor_.draft().version) {
    set_heard(node, false);
  }
  contact.version = answer.version();
  if (node.is_host() && contact.heard) {
    editor_.admit(node.index());
    // A host without a plan is about to be sent one, and there is no need to make it twice.
    if (!contact.plan_digest && answer.plan_digest() != hash_of("")) make_plan(node.index());
    contact.has_plan = plan_size(shape_) == 0 || answer.plan_digest() == contact.plan_digest;
  }
  if (answer.has_telemetry()) contact.wants_telemetry = false;
  if (answer.has_trace() && contact.trace_to_leaf == answer.trace().leaf()) {
    contact.trace_to_leaf.reset();
  }

  // A node that was just offered all it lacks waits for the timer, or the two could spin.
  const bool has_more = can_update(node) && contact.offered_version != editor_.published().version;
  if (!needs_call(node)) {
    contact.attempts = 0;
    contact.retry = {};
    schedule(node, kNever);
  } else if (has_more || was_heard != contact.heard) {
    call_soon(node, now);
  } else if (contact.due == kNever) {
    schedule(node, now + timing_.first_retry);
  }
  return true;
}

void Caller::spread(Instant now) {
  for (const NodeId node : shape_.nodes()) {
    if (needs_call(node)) call_soon(node, now);
  }
}

void Caller::ask_for_telemetry(NodeId node, Instant now) {
  contacts_[node].wants_telemetry = true;
  if (contacts_[node].due == kNever && needs_call(node)) call_soon(node, now);
}

void Caller::ask_for_trace(HostId host, LeafId leaf, Instant now) {
  contacts_[NodeId::host(host)].trace_to_leaf = leaf;
  call_soon(NodeId::host(host), now);
}

bool Caller::is_in_step(NodeId node) const {
  const Contact& contact = contacts_[node];
  return can_update(node) && contact.version == editor_.published().version &&
         (contact.has_plan || !node.is_host());
}

bool Caller::can_update(NodeId node) const {
  const Bulletin& bulletin = editor_.published();
  const Contact& contact = contacts_[node];
  return contact.heard && bulletin.version != 0 && contact.version <= bulletin.version &&
         (!node.is_host() || bulletin.has_member(node.index()));
}

bool Caller::needs_call(NodeId node) const {
  const Contact& contact = contacts_[node];
  if (!contact.heard) {
    const bool stranger = node.is_host() && !editor_.draft().has_member(node.index());
    return !stranger || contact.attempts < kCallsToStranger;
  }
  if (contact.wants_telemetry || contact.trace_to_leaf) return true;
  return can_update(node) && (contact.owed_bulletin || !is_in_step(node));
}

Instant Caller::deadline() const {
  return agenda_.empty() ? kNever : std::max(agenda_.begin()->first, next_burst_);
}

void Caller::expire(Instant now, Ring<ControlMessage>& outbox) {
  if (now < next_burst_) return;
  int calls = 0;
  while (calls < kCallsInBurst && !agenda_.empty() && agenda_.begin()->first <= now) {
    const NodeId node = agenda_.begin()->second;
    if (needs_call(node)) {
      call(node, now, outbox);
      ++calls;
    } else {
      schedule(node, kNever);
    }
  }
  next_burst_ = now + calls * timing_.call_spacing;
}

void Caller::call(NodeId node, Instant now, Ring<ControlMessage>& outbox) {
  Contact& contact = contacts_[node];
  pb::Envelope envelope;
  pb::Call& call = *envelope.mutable_call();
  call.set_serial(++serial_);
  call.set_life(contact.life);
  call.set_wants_bulletin(!contact.heard);
  call.set_wants_telemetry(contact.wants_telemetry);
  if (contact.trace_to_leaf) call.set_trace_to_leaf(*contact.trace_to_leaf);
  if (can_update(node) && (contact.owed_bulletin || !is_in_step(node))) {
    if (node.is_host() && !contact.has_plan) send_plan(node.index(), outbox);
    write_bulletin(editor_.published(), *call.mutable_bulletin());
    contact.offered_version = editor_.published().version;
    contact.owed_bulletin = false;
  }
  outbox.push(wrap(envelope, self_, node));

  ++contact.unanswered_calls;
  contact.unanswered_since = std::min(contact.unanswered_since, now);
  contact.attempts = std::min(contact.attempts + 1, kCallsToStranger);
  contact.retry = timing_.next_retry(contact.retry);
  schedule(node, now + contact.retry);
}

// Plans are made afresh when needed: only their digests are kept, so memory is linear in hosts.
std::string Caller::make_plan(HostId host) {
  std::string plan = write_plan(order_spines(shape_, host), shape_);
  contacts_[NodeId::host(host)].plan_digest = hash_of(plan);
  return plan;
}

void Caller::send_plan(HostId host, Ring<ControlMessage>& outbox) {
  const std::string plan = make_plan(host);
  const Contact& contact = contacts_[NodeId::host(host)];
  pb::Envelope envelope;
  pb::PlanPage& page = *envelope.mutable_page();
  page.set_life(contact.life);
  page.set_version(editor_.published().version);
  page.set_digest(*contact.plan_digest);
  for (size_t offset = 0; offset < plan.size(); offset += kPlanPageBytes) {
    page.set_offset(static_cast<uint32_t>(offset));
    page.set_content(plan.substr(offset, kPlanPageBytes));
    outbox.push(wrap(envelope, self_, NodeId::host(host)));
  }
}

void Caller::set_heard(NodeId node, bool heard) {
  Contact& contact = contacts_[node];
  (node.is_host() ? hosts_heard_ : switches_heard_) += int{heard} - int{contact.heard};
  contact.heard = heard;
  if (!heard) contact.offered_version = 0;
}

void Caller::schedule(NodeId node, Instant due) {
  Contact& contact = contacts_[node];
  agenda_.erase({contact.due, node});
  contact.due = due;
  if (due != kNever) agenda_.emplace(due, node);
}

void Caller::call_soon(NodeId node, Instant now) {
  Contact& contact = contacts_[node];
  contact.attempts = 0;
  contact.retry = {};
  if (contact.due > now) schedule(node, now);
}

}  // namespace weft
