#pragma once

#include <map>
#include <set>
#include <utility>

#include "core/transport/request.h"

namespace weft {

// The requests that are too far back in their queues to be operations yet. Each has a timer, for
// when its timeout may run out.
class QueuedRequests {
 public:
  bool contains(const OperationId& id) const { return entries_.contains(id); }

  // The first at or behind `from` in its queue. Null if there is none.
  Request* first_from(const OperationId& from) {
    const auto found = entries_.lower_bound(from);
    const bool exists = found != entries_.end() && are_in_one_queue(found->first, from);
    return exists ? &found->second.request : nullptr;
  }

  bool has_any_before(const OperationId& id) const {
    return entries_.lower_bound(start_of_queue(id)) != entries_.lower_bound(id);
  }

  void add(Request request, Instant timer_at) {
    const OperationId id = request.id;
    timers_.emplace(timer_at, id);
    entries_.emplace(id, Entry{std::move(request), timer_at});
  }

  Request take(OperationId id) {
    Entry entry = std::move(entries_.extract(id).mapped());
    timers_.erase({entry.timer_at, id});
    return std::move(entry.request);
  }

  // Removes all of a group, and calls `action(id)` for each.
  template <typename Action>
  void drop(GroupId group, Action action) {
    for (auto next = entries_.lower_bound({group, 0});
         next != entries_.end() && next->first.group == group; next = entries_.erase(next)) {
      timers_.erase({next->second.timer_at, next->first});
      action(next->first);
    }
  }

  Instant deadline() const { return timers_.empty() ? kNever : timers_.begin()->first; }

  // One whose timer has run out. Null if there is none.
  Request* due(Instant now) {
    return deadline() <= now ? &entries_.at(timers_.begin()->second).request : nullptr;
  }

  void set_timer(const OperationId& id, Instant at) {
    timers_.erase({std::exchange(entries_.at(id).timer_at, at), id});
    timers_.emplace(at, id);
  }

 private:
  struct Entry {
    Request request;
    Instant timer_at;
  };

  std::map<OperationId, Entry> entries_;
  std::set<std::pair<Instant, OperationId>> timers_;
};

}  // namespace weft
