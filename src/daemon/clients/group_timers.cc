#include "daemon/clients/group_timers.h"

namespace weft::clients {
namespace {

// A look at one takes about 1 us, so a tenant's get a fifth of the thread.
constexpr Duration kRestPerOperation = 5us;
constexpr Duration kMostRestSaved = 50ms;

}  // namespace

Instant GroupTimers::look_by(GroupId group, UserId share, Instant at) {
  if (at == kNever) return kNever;
  OfShare& own = shares_[share];
  Instant& due_at = own.due_at.try_emplace(group, kNever).first->second;
  if (at < due_at) {
    own.in_order.erase({std::exchange(due_at, at), group});
    own.in_order.emplace(at, group);
  }
  return own.deadline();
}

void GroupTimers::cancel(GroupId group, UserId share) {
  OfShare& own = shares_[share];
  if (const auto entry = own.due_at.extract(group)) own.in_order.erase({entry.mapped(), group});
}

Instant GroupTimers::expire(Instant now, const std::function<Look(GroupId)>& look_at) {
  Instant next = kNever;
  for (auto& [share, own] : shares_) {
    for (size_t done = 0; done < kOperationsPerPass && own.deadline() <= now;) {
      const GroupId group = own.in_order.begin()->second;
      cancel(group, share);
      const Look look = look_at(group);
      look_by(group, share, look.next_at);
      done += look.operations + 1;
      if (share == kOperator) continue;
      own.rests_until = std::max(own.rests_until, now - kMostRestSaved) +
                        kRestPerOperation * static_cast<int64_t>(look.operations);
    }
    next = std::min(next, own.deadline());
  }
  return next;
}

}  // namespace weft::clients
