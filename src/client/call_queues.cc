#include "client/call_queues.h"

#include <algorithm>
#include <bit>

namespace weft::clients {

// A rank's sends to itself and its receives from itself are two queues.
CallQueues::Key CallQueues::key_of(const Operation& call) {
  return {call.membership->number, 0, sequence_of(call.call.collective, call.call.receives)};
}

void CallQueues::move(Position queue, std::list<Queue>& to) {
  to.splice(to.end(), *std::exchange(queue->list, &to), queue);
}

void CallQueues::retry(Position queue) {
  ++changes_;
  queue->awaited_place = 0;
  move(queue, ready_);
}

void CallQueues::retry(std::list<Queue>& queues) {
  while (!queues.empty()) retry(queues.begin());
}

bool CallQueues::has_room(const Queue& queue, const Operation& call) const {
  if (queue.under_way.empty()) return true;
  if (queue.unsubmitted != nullptr) return false;
  if (!queue.waiting.empty() && queue.waiting.begin()->first <= queue.urgent_until) {
    return under_way_ < kSlots / 2;  // The rest are for the receives that let these end.
  }
  // To the daemon each lap is a queue, whose progress does not count for the next.
  if (call.sequence && lap_of(*queue.under_way.front()->sequence) != lap_of(*call.sequence)) {
    return false;
  }
  const auto size_of = [](const Operation& each) {
    return std::max(each.call.sizes.input_bytes, each.call.sizes.output_bytes);
  };
  uint64_t bytes = 0;
  for (const Operation* each : queue.under_way) bytes += size_of(*each);
  const uint64_t most_bytes =
      size_of(call) < kMostBytesInQueue ? kMostBytesInQueue : kMostBytesBeforeLargeCall;
  // Receives that may never be needed must leave room for calls that are.
  return queue.under_way.size() < kMostCallsInQueue && bytes < most_bytes &&
         under_way_ < kMostCallsInClient / (call.call.is_posted ? 2 : 1);
}

// The place of an earlier call that has yet to read or write any of this one's output, or 0.
uint64_t CallQueues::find_user_of_output(const Operation& call, uint64_t place) const {
  const Group& group = groups_.at(call.membership->number);
  const uint64_t writer = group.outputs.find_before(call.call.outputs, place);
  return writer != 0 ? writer : group.unread_inputs.find_before(call.call.outputs, place);
}

std::vector<Operation*> CallQueues::users_before(const Operation& call,
                                                 const Buffers& bytes) const {
  const Group& group = groups_.at(call.membership->number);
  std::set<uint64_t> places;
  group.outputs.find_all_before(bytes, call.place, places);
  group.unread_inputs.find_all_before(bytes, call.place, places);
  std::vector<Operation*> users;
  users.reserve(places.size());
  for (const uint64_t place : places) users.push_back(places_.at(place).call);
  return users;
}

Operation* CallQueues::any_user_of_output(const Operation& call) const {
  const uint64_t place = find_user_of_output(call, call.place);
  return place != 0 ? places_.at(place).call : nullptr;
}

Operation* CallQueues::user_of_output_at(uint64_t place, const Operation& call) const {
  const auto found = places_.find(place);
  if (found == places_.end()) return nullptr;
  Operation& user = *found->second.call;
  const bool has_bytes =
      user.call.outputs.share_bytes_with(call.call.outputs) ||
      (!user.is_input_released && user.call.inputs.share_bytes_with(call.call.outputs));
  return has_bytes ? &user : nullptr;
}

std::span<Operation* const> CallQueues::under_way_before(uint64_t place) const {
  while (places_.contains(place)) {
    const Queue& queue = *places_.at(place).queue;
    if (queue.awaited_place == 0 || !queue.waiting.contains(place)) return queue.under_way;
    place = queue.awaited_place;
  }
  return {};
}

uint64_t CallQueues::find_dependency_of_receive(const Operation& call, uint64_t place) const {
  const Group& group = groups_.at(call.membership->number);
  const uint64_t writer =
      group.arrived > 0 ? 0 : group.outputs.find_before(call.call.outputs, place);
  const bool gains_nothing = writer != 0 && places_.at(writer).queue->key == key_of(call);
  return gains_nothing ? writer : 0;
}

// The place of a call that this one must wait for, or 0.
uint64_t CallQueues::find_dependency(const Operation& call, uint64_t place) const {
  const auto found = groups_.find(call.membership->number);
  if (found == groups_.end()) return 0;
  const Group& group = found->second;
  if (call.call.receives && call.stage != Operation::Stage::kArrived) {
    return find_dependency_of_receive(call, place);
  }
  const uint64_t writer = group.outputs.find_before(call.call.inputs, place);
  return writer != 0 ? writer : find_user_of_output(call, place);
}

bool CallQueues::must_defer_output(const Operation& call) const {
  const auto group = groups_.find(call.membership->number);
  if (group == groups_.end()) return false;
  const uint64_t place = call.place != 0 ? call.place : last_place_ + 1;
  return group->second.read_inputs.find_before(call.call.outputs, place) != 0 ||
         find_user_of_output(call, place) != 0;
}

bool CallQueues::wait_to_deliver(Operation& call) {
  if (!call.call.receives || find_user_of_output(call, call.place) == 0) return false;
  const MemberNumber member = call.membership->number;
  const auto former = find(call);
  std::list<Queue> made;
  made.push_back({.key = {member, call.place},
                  .waiting = {{call.place, &call}},
                  .timeouts = {{call.timeout, call.place}},
                  .unreachable_timeouts = {{call.unreachable_timeout, call.place}},
                  .list = &made});
  const auto own = made.begin();
  if (former->held.contains(call.place)) own->held.insert(call.place);
  Group& group = groups_.at(member);
  std::vector<Position> others;
  if (group.arrived == 0 && has_waiting()) others = queues_between({member}, {member, 1});
  queues_.emplace(own->key, own);

  // Nothing from here on can fail.
  for (const auto& other : others) retry(other);
  retry(own);
  ++waiting_;
  ++group.arrived;
  places_.at(call.place).queue = own;
  leave(former, call);
  return true;
}

bool CallQueues::would_begin(const Operation& call) const {
  const auto queue = queues_.find(key_of(call));
  if (queue != queues_.end() &&
      !(queue->second->waiting.empty() && has_room(*queue->second, call))) {
    return false;
  }
  return find_dependency(call, last_place_ + 1) == 0;
}

CallQueues::Position CallQueues::find_or_make(const Key& key) {
  if (const auto found = queues_.find(key); found != queues_.end()) return found->second;
  std::list<Queue> made;
  made.push_back({.key = key, .list = &made});
  const Position queue = queues_.emplace(key, made.begin()).first->second;
  move(queue, resting_);
  return queue;
}

void CallQueues::add(Operation& call) {
  Group& group = groups_[call.membership->number];
  const auto queue = find_or_make(key_of(call));
  Place& place = places_[last_place_ + 1];
  place.call = &call;
  place.queue = queue;
  call.place = ++last_place_;
  ++changes_;
  if (queue->waiting.empty()) move(queue, ready_);
  queue->waiting.emplace(call.place, &call);
  ++waiting_;
  queue->timeouts.emplace(call.timeout, call.place);
  if (call.unreachable_timeout != Duration::max()) {
    queue->unreachable_timeouts.emplace(call.unreachable_timeout, call.place);
  }
  group.unread_inputs.add(call.call.inputs, call.place);
  group.outputs.add(call.call.outputs, call.place);
}

void CallQueues::remove(Operation& call) {
  if (call.place == 0) return;
  const MemberNumber member = call.membership->number;
  Group& group = groups_.at(member);
  group.unread_inputs.remove(call.call.inputs, call.place);
  group.read_inputs.remove(call.call.inputs, call.place);
  release_output(call);
  // Those that have waited for memory go before this queue's next call.
  retry(put_off_);
  const auto queue = find(call);
  if (queue->key.arrived != 0) --group.arrived;
  leave(queue, call);
  places_.erase(std::exchange(call.place, 0));
  if (queues_.lower_bound({member}) == queues_.lower_bound({member + 1})) groups_.erase(member);
}

void CallQueues::leave(Position queue, const Operation& call) {
  waiting_ -= queue->waiting.erase(call.place);
  under_way_ -= std::erase(queue->under_way, &call);
  queue->timeouts.erase({call.timeout, call.place});
  queue->unreachable_timeouts.erase({call.unreachable_timeout, call.place});
  queue->held.erase(call.place);
  if (queue->unsubmitted == &call) queue->unsubmitted = nullptr;
  retry(queue);
  if (!queue->waiting.empty() || !queue->under_way.empty()) return;
  queues_.erase(queue->key);
  ready_.erase(queue);
}

// A call needs this send's input to be copied. The sends before it may end only after that call, as
// when two ranks each receive into the buffer of their last send.
void CallQueues::hurry_send_at(uint64_t place) {
  const auto queue = places_.at(place).queue;
  const auto waiting = queue->waiting.find(place);
  if (waiting == queue->waiting.end() || place <= queue->urgent_until) return;
  const Call& call = waiting->second->call;
  if (call.collective.kind != CollectiveKind::kSend || call.receives) return;
  queue->urgent_until = place;
  retry(queue);
}

bool CallQueues::hurry_user_of(const Buffers& buffers, const Membership& membership) {
  const auto group = groups_.find(membership.number);
  if (group == groups_.end()) return false;
  const uint64_t reader = group->second.unread_inputs.find_before(buffers, last_place_ + 1);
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
    ++changes_;
    move(queue, places_.at(queue->awaited_place).stalled);
    hurry_send_at(queue->awaited_place);
  }
  return nullptr;
}

void CallQueues::begin(Operation& call) {
  Queue& queue = *find(call);
  queue.under_way.push_back(&call);
  ++under_way_;
  waiting_ -= queue.waiting.erase(call.place);
  queue.timeouts.erase({call.timeout, call.place});
  queue.unreachable_timeouts.erase({call.unreachable_timeout, call.place});
  queue.unsubmitted = &call;
}

void CallQueues::put_off(Operation& call) {
  move(find(call), put_off_);
}

void CallQueues::retry_devices() {
  while (awaits_devices()) move(awaiting_devices_.begin(), ready_);
}

std::vector<Operation*> CallQueues::put_off_calls() const {
  std::vector<Operation*> calls;
  calls.reserve(put_off_.size());
  for (const Queue& queue : put_off_) calls.push_back(queue.waiting.begin()->second);
  return calls;
}

void CallQueues::retry_overdue(Instant now) {
  for (auto next = put_off_.begin(); next != put_off_.end();) {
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
  retry(queue);
}

void CallQueues::release_input(const Operation& call) {
  Group& group = groups_.at(call.membership->number);
  group.unread_inputs.move_to(group.read_inputs, call.call.inputs, call.place);
  retry(places_.at(call.place).stalled);
}

void CallQueues::release_output(const Operation& call) {
  groups_.at(call.membership->number).outputs.remove(call.call.outputs, call.place);
  retry(places_.at(call.place).stalled);
}

std::vector<CallQueues::Position> CallQueues::queues_between(const Key& first,
                                                             const Key& end) const {
  std::vector<Position> found;
  std::transform(queues_.lower_bound(first), queues_.lower_bound(end), std::back_inserter(found),
                 [](const auto& entry) { return entry.second; });
  return found;
}

std::vector<Operation*> CallQueues::waiting_in(const Membership& membership) const {
  std::vector<Operation*> calls;
  if (waiting_ == 0) return calls;
  for (const auto& queue : queues_between({membership.number}, {membership.number, 1})) {
    for (const auto& [place, call] : queue->waiting) calls.push_back(call);
  }
  return calls;
}

std::vector<Operation*> CallQueues::under_way_in(const Membership& membership) const {
  std::vector<Operation*> calls;
  for (const auto& queue : queues_between({membership.number}, {membership.number + 1})) {
    calls.insert(calls.end(), queue->under_way.begin(), queue->under_way.end());
  }
  return calls;
}

std::vector<Operation*> CallQueues::arrived_in(const Membership& membership) const {
  std::vector<Operation*> calls;
  for (const auto& queue : queues_between({membership.number, 1}, {membership.number + 1})) {
    if (!queue->waiting.empty()) calls.push_back(queue->waiting.begin()->second);
  }
  return calls;
}

void CallQueues::note_dropped(const Membership& membership) {
  const auto group = groups_.find(membership.number);
  if (group != groups_.end()) group->second.has_dropped = true;
}

bool CallQueues::has_dropped(const Membership& membership) const {
  const auto group = groups_.find(membership.number);
  return group != groups_.end() && group->second.has_dropped;
}

std::set<int> CallQueues::senders_awaited(const Membership& membership, uint32_t tag) const {
  std::set<int> senders;
  if (waiting_ == 0) return senders;
  for (const auto& queue : queues_between({membership.number}, {membership.number, 1})) {
    if (queue->waiting.empty()) continue;
    const Operation& last = *queue->waiting.rbegin()->second;
    if (!last.call.receives || tag_of(*last.sequence) != tag) continue;
    senders.insert(last.call.collective.root);
  }
  return senders;
}

std::span<Operation* const> CallQueues::under_way_with(const Operation& call) const {
  return find(call)->under_way;
}

}  // namespace weft::clients
