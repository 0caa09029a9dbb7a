#include "client/call_queues.h"

#include <algorithm>
#include <bit>

namespace weft::clients {

// A rank's sends to itself and its receives from itself are two queues.
CallQueues::Key CallQueues::key_of(const Operation& call) {
  return {call.membership->number, sequence_of(call.call.collective, call.call.receives)};
}

void CallQueues::move(Position queue, std::list<Queue>& to) {
  to.splice(to.end(), *std::exchange(queue->list, &to), queue);
}

void CallQueues::retry_stalled() {
  has_changed_ = true;
  while (!stalled_.empty()) move(stalled_.begin(), ready_);
}

bool CallQueues::has_room(const Queue& queue, const Operation& call) const {
  if (queue.under_way.empty()) return true;
  if (queue.unsubmitted != nullptr) return false;
  if (!queue.waiting.empty() && queue.waiting.begin()->first <= queue.urgent_until) return true;
  const auto size_of = [](const Operation& each) {
    return std::max(each.call.sizes.input_bytes, each.call.sizes.output_bytes);
  };
  uint64_t bytes = 0;
  for (const Operation* each : queue.under_way) bytes += size_of(*each);
  const uint64_t most_bytes =
      size_of(call) < kMostBytesInQueue ? kMostBytesInQueue : kMostBytesBeforeLargeCall;
  return queue.under_way.size() < kMostCallsInQueue && bytes < most_bytes &&
         under_way_ < kMostCallsInClient;
}

// The place of a call that this one must wait for, or 0.
uint64_t CallQueues::find_dependency(const Operation& call, uint64_t place) const {
  const auto group = groups_.find(call.membership->number);
  if (group == groups_.end()) return 0;
  const auto& [inputs, outputs] = group->second;
  uint64_t found = outputs.find_before(call.call.inputs, place);
  if (found == 0) found = outputs.find_before(call.call.outputs, place);
  if (found != 0 || (call.call.receives && !call.has_arrived)) return found;
  return inputs.find_before(call.call.outputs, place);
}

bool CallQueues::is_output_yet_to_be_read(const Operation& call) const {
  const auto group = groups_.find(call.membership->number);
  const uint64_t place = call.place != 0 ? call.place : last_place_ + 1;
  return call.call.receives && group != groups_.end() &&
         group->second.inputs.find_before(call.call.outputs, place) != 0;
}

void CallQueues::wait_again(Operation& call) {
  const auto queue = find(call);
  set_held(call, call.is_held);
  queue->waiting.emplace(call.place, &call);
  ++waiting_;
  under_way_ -= std::erase(queue->under_way, &call);
  queue->urgent_until = std::max(queue->urgent_until, call.place);
  move(queue, ready_);
}

bool CallQueues::would_begin(const Operation& call) const {
  const auto queue = queues_.find(key_of(call));
  if (queue != queues_.end() &&
      !(queue->second->waiting.empty() && has_room(*queue->second, call))) {
    return false;
  }
  return find_dependency(call, last_place_ + 1) == 0;
}

void CallQueues::add(Operation& call) {
  if (!queues_.contains(key_of(call))) {
    std::list<Queue> made(1);
    made.front().list = &made;
    queues_.emplace(key_of(call), made.begin());
    move(made.begin(), resting_);
  }
  const auto queue = find(call);
  call.place = ++last_place_;
  keys_.emplace(call.place, key_of(call));
  has_changed_ = true;
  if (queue->waiting.empty()) move(queue, ready_);
  queue->waiting.emplace(call.place, &call);
  ++waiting_;
  queue->running_timeouts.emplace(call.timeout, call.place);
  Group& group = groups_[call.membership->number];
  group.inputs.add(call.call.inputs, call.place);
  group.outputs.add(call.call.outputs, call.place);
}

void CallQueues::remove(Operation& call) {
  const uint64_t place = std::exchange(call.place, 0);
  if (place == 0) return;
  keys_.erase(place);
  const MemberNumber member = call.membership->number;
  if (const auto group = groups_.find(member); group != groups_.end()) {
    group->second.inputs.remove(call.call.inputs, place);
    group->second.outputs.remove(call.call.outputs, place);
  }
  const auto queue = find(call);
  waiting_ -= queue->waiting.erase(place);
  under_way_ -= std::erase(queue->under_way, &call);
  queue->running_timeouts.erase({call.timeout, place});
  if (queue->unsubmitted == &call) queue->unsubmitted = nullptr;
  // Those that have waited for memory go before this queue's next call.
  retry_stalled();
  move(queue, ready_);
  if (!queue->waiting.empty() || !queue->under_way.empty()) return;
  ready_.erase(queue);
  queues_.erase(key_of(call));
  if (queues_.lower_bound({member, 0}) == queues_.lower_bound({member + 1, 0})) {
    groups_.erase(member);
  }
}

// A call needs this send's input to be copied. The sends before it may end only after that call, as
// when two ranks each receive into the buffer of their last send.
void CallQueues::hurry_send_at(uint64_t place) {
  const auto queue = queues_.at(keys_.at(place));
  const auto waiting = queue->waiting.find(place);
  if (waiting == queue->waiting.end() || place <= queue->urgent_until) return;
  const Call& call = waiting->second->call;
  if (call.collective.kind != CollectiveKind::kSend || call.receives) return;
  queue->urgent_until = place;
  move(queue, ready_);
}

bool CallQueues::hurry_user_of(const Buffers& buffers, const Membership& membership) {
  const auto group = groups_.find(membership.number);
  if (group == groups_.end()) return false;
  const uint64_t reader = group->second.inputs.find_before(buffers, last_place_ + 1);
  if (reader != 0) hurry_send_at(reader);
  return reader != 0 || group->second.outputs.find_before(buffers, last_place_ + 1) != 0;
}

Operation* CallQueues::next() {
  while (!ready_.empty()) {
    const auto queue = ready_.begin();
    if (queue->waiting.empty() || !has_room(*queue, *queue->waiting.begin()->second)) {
      move(queue, resting_);
      continue;
    }
    Operation* const first = queue->waiting.begin()->second;
    queue->under_way.reserve(std::bit_ceil(queue->under_way.size() + 1));  // begin() must not fail.
    queue->awaited_place = find_dependency(*first, first->place);
    if (queue->awaited_place == 0) return first;
    has_changed_ = true;
    move(queue, stalled_);
    hurry_send_at(queue->awaited_place);
  }
  return nullptr;
}

void CallQueues::begin(Operation& call) {
  Queue& queue = *find(call);
  queue.under_way.push_back(&call);
  ++under_way_;
  waiting_ -= queue.waiting.erase(call.place);
  queue.running_timeouts.erase({call.timeout, call.place});
  queue.unsubmitted = &call;
}

void CallQueues::put_off(Operation& call) {
  move(find(call), stalled_);
}

void CallQueues::retry_overdue(Instant now) {
  for (auto next = stalled_.begin(); next != stalled_.end();) {
    const Position queue = next++;
    Operation& first = *queue->waiting.begin()->second;
    if (first.is_held && first.needs_room_by != kNever) first.needs_room_by = now + first.timeout;
    first.is_last_try = now > first.needs_room_by;
    if (first.is_last_try) move(queue, ready_);
  }
}

void CallQueues::note_submitted(Operation& call) {
  const auto queue = find(call);
  queue->unsubmitted = nullptr;
  move(queue, ready_);
}

void CallQueues::release_input(const Operation& call) {
  groups_.at(call.membership->number).inputs.remove(call.call.inputs, call.place);
  retry_stalled();
}

std::vector<CallQueues::Position> CallQueues::queues_of(const Membership& membership) const {
  std::vector<Position> found;
  std::transform(queues_.lower_bound({membership.number, 0}),
                 queues_.lower_bound({membership.number + 1, 0}), std::back_inserter(found),
                 [](const auto& entry) { return entry.second; });
  return found;
}

std::vector<Operation*> CallQueues::waiting_in(const Membership& membership) const {
  std::vector<Operation*> calls;
  if (waiting_ == 0) return calls;
  for (const auto& queue : queues_of(membership)) {
    for (const auto& [place, call] : queue->waiting) calls.push_back(call);
  }
  return calls;
}

std::vector<Operation*> CallQueues::under_way_in(const Membership& membership) const {
  std::vector<Operation*> calls;
  for (const auto& queue : queues_of(membership)) {
    calls.insert(calls.end(), queue->under_way.begin(), queue->under_way.end());
  }
  return calls;
}

std::set<int> CallQueues::senders_awaited(const Membership& membership, uint32_t tag) const {
  std::set<int> senders;
  if (waiting_ == 0) return senders;
  for (const auto& queue : queues_of(membership)) {
    if (queue->waiting.empty()) continue;
    const Operation& last = *queue->waiting.rbegin()->second;
    if (!last.call.receives || last.has_arrived || tag_of(*last.sequence) != tag) continue;
    senders.insert(last.call.collective.root);
  }
  return senders;
}

Operation* CallQueues::earliest() const {
  if (keys_.empty()) return nullptr;
  const Queue& queue = *queues_.at(keys_.begin()->second);
  return queue.under_way.empty() ? queue.waiting.begin()->second : queue.under_way.front();
}

std::span<Operation* const> CallQueues::under_way_with(const Operation& call) const {
  return find(call)->under_way;
}

Duration CallQueues::shortest_timeout_waiting_with(const Operation& call) const {
  const auto& timeouts = find(call)->running_timeouts;
  const Duration inherited = inherits_timeout(call) ? inherited_.at(key_of(call)) : Duration::max();
  return timeouts.empty() ? inherited : std::min(inherited, timeouts.begin()->first);
}

std::vector<Operation*> CallQueues::update_inherited_timeouts() {
  if (!has_changed_) return {};
  std::map<Key, Duration> inherited;
  for (const Queue& stalled : stalled_) {
    if (stalled.running_timeouts.empty()) continue;
    const Duration timeout = stalled.running_timeouts.begin()->first;
    for (const Queue* queue = &stalled; keys_.contains(queue->awaited_place);) {
      const Key& key = keys_.at(queue->awaited_place);
      if (std::exchange(queue, &*queues_.at(key)) == &*queues_.at(key)) break;
      Duration& shortest = inherited.try_emplace(key, Duration::max()).first->second;
      if (shortest <= timeout) break;
      shortest = timeout;
    }
  }
  std::vector<std::pair<Key, Duration>> changes;
  std::ranges::set_symmetric_difference(inherited, inherited_, std::back_inserter(changes));
  std::vector<Operation*> calls;
  for (const auto& [key, timeout] : changes) {
    const auto queue = queues_.find(key);
    if (queue == queues_.end() || queue->second->under_way.empty()) continue;
    calls.push_back(queue->second->under_way.front());
  }
  inherited_ = std::move(inherited);
  has_changed_ = false;
  return calls;
}

void CallQueues::set_held(Operation& call, bool is_held) {
  has_changed_ = true;
  auto& timeouts = find(call)->running_timeouts;
  if (is_held && call.timeout >= kShortestTimeoutToHold) {
    timeouts.erase({call.timeout, call.place});
  } else {
    timeouts.emplace(call.timeout, call.place);
  }
}

}  // namespace weft::clients
