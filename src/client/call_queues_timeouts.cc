// What the daemon must know of the calls that wait in the client, so that it times them out neither
// too late nor too soon.

#include <algorithm>

#include "client/call_queues.h"

namespace weft::clients {

Duration CallQueues::Queue::shortest_running_timeout() const {
  for (auto earliest = timeouts.begin(); earliest != timeouts.end();
       earliest = timeouts.upper_bound({earliest->first, UINT64_MAX})) {
    if (held.empty() || earliest->second < *held.begin()) return earliest->first;
  }
  return Duration::max();
}

bool CallQueues::Timeouts::limit_to(const Timeouts& other) {
  const Timeouts limited{std::min(plain, other.plain), std::min(unreachable, other.unreachable)};
  return std::exchange(*this, limited) != limited;
}

CallQueues::Timeouts CallQueues::Queue::shortest_timeouts() const {
  return {shortest_running_timeout(),
          unreachable_timeouts.empty() ? Duration::max() : unreachable_timeouts.begin()->first};
}

CallQueues::Timeouts CallQueues::shortest_timeouts_waiting_with(const Operation& call) const {
  const auto queue = find(call);
  Timeouts shortest = queue->shortest_timeouts();
  if (const auto inherited = inherited_.find(queue->key); inherited != inherited_.end()) {
    shortest.limit_to(inherited->second);
  }
  return shortest;
}

std::map<CallQueues::Key, CallQueues::Timeouts> CallQueues::find_inherited_timeouts() const {
  std::map<Key, Timeouts> inherited;
  if (waiting_ == 0) return inherited;
  for (const auto& [key, stalled] : queues_) {
    const Timeouts timeouts = stalled->shortest_timeouts();
    if (timeouts == Timeouts()) continue;
    for (Position queue = stalled; queue->awaited_place != 0;) {
      const auto awaited = places_.at(queue->awaited_place).queue;
      if (std::exchange(queue, awaited) == awaited) break;
      if (!inherited[queue->key].limit_to(timeouts)) break;
    }
  }
  return inherited;
}

bool CallQueues::inherits_timeout(const Operation& call) const {
  const auto inherited = inherited_.find(find(call)->key);
  return inherited != inherited_.end() && inherited->second.plain != Duration::max();
}

// A call waits only for earlier ones, so in the order of places each chain's rest is known already.
std::map<CallQueues::Key, CallQueues::Key> CallQueues::find_dependencies() const {
  std::map<Key, Key> found;
  if (waiting_ == 0 || queues_.size() == 1) return found;
  std::set<uint64_t> awaited_places;
  for (const auto& [key, queue] : queues_) {
    if (queue->awaited_place != 0) awaited_places.insert(queue->awaited_place);
  }
  for (const uint64_t number : awaited_places) {
    const Place& place = places_.at(number);
    const auto further = found.find(place.queue->key);
    const bool waits_too = further != found.end() && place.queue->waiting.contains(number);
    const Key awaited = waits_too ? further->second : place.queue->key;
    for (const Queue& stalled : place.stalled) found.emplace(stalled.key, awaited);
  }
  const auto name_in_daemon = [](const Operation& call) {
    return Key{call.membership->number, 0, call.queue_in_daemon()};
  };
  std::map<Key, Key> named;
  for (const auto& [key, awaited] : found) {
    const std::vector<Operation*>& ahead = queues_.at(awaited)->under_way;
    // The daemon sees the order within a queue, and has finished with a receive that has arrived.
    if (key == awaited || key.arrived != 0 || awaited.arrived != 0 || ahead.empty()) continue;
    named[name_in_daemon(*queues_.at(key)->waiting.begin()->second)] =
        name_in_daemon(*ahead.front());
  }
  return named;
}

CallQueues::News CallQueues::take_news(bool is_due) {
  constexpr size_t kQueuesPerChange = 64;
  if (changes_ == 0 || (!is_due && changes_ * kQueuesPerChange < queues_.size())) return {};
  News news;
  std::map<Key, Timeouts> inherited = find_inherited_timeouts();
  std::vector<std::pair<Key, Timeouts>> changes;
  std::ranges::set_symmetric_difference(inherited, inherited_, std::back_inserter(changes));
  for (const auto& [key, timeouts] : changes) {
    const auto queue = queues_.find(key);
    if (queue == queues_.end() || queue->second->under_way.empty()) continue;
    news.heirs.push_back(queue->second->under_way.front());
  }
  std::map<Key, Key> dependencies = find_dependencies();
  for (const auto& [key, awaited] : dependencies_) {
    if (dependencies.contains(key)) continue;
    news.dependencies.push_back({.has_ended = 1, .member = key.member, .queue = key.first});
  }
  for (const auto& [key, awaited] : dependencies) {
    const auto told = dependencies_.find(key);
    if (told != dependencies_.end() && told->second == awaited) continue;
    news.dependencies.push_back(
        {.member = key.member, .queue = key.first, .awaited_queue = awaited.first});
  }
  inherited_ = std::move(inherited);
  dependencies_ = std::move(dependencies);
  changes_ = 0;
  return news;
}

void CallQueues::note_new_daemon() {
  dependencies_.clear();
  ++changes_;
}

void CallQueues::set_held(Operation& call, bool is_held) {
  ++changes_;
  std::set<uint64_t>& held = find(call)->held;
  if (is_held && call.timeout >= kShortestTimeoutToHold) {
    held.insert(call.place);
  } else {
    held.erase(call.place);
  }
}

}  // namespace weft::clients
