#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/base/time.h"
#include "core/base/users.h"
#include "core/transport/request.h"

namespace weft::clients {

// When to look again at each group that has calls which have not started. A pass does a bounded
// amount of work, and a tenant with thousands of such calls has its own looked at less often.
class GroupTimers {
 public:
  static constexpr size_t kOperationsPerPass = 256;  // For each share.

  // Only ever brings the look forward. Returns when expire() is due for it.
  Instant look_by(GroupId group, UserId share, Instant at);
  void cancel(GroupId group, UserId share);

  struct Look {
    Instant next_at = kNever;
    size_t operations = 0;  // How many were looked at.
  };
  // Returns when to call it next.
  Instant expire(Instant now, const std::function<Look(GroupId)>& look_at);

 private:
  struct OfShare {
    std::map<GroupId, Instant> due_at;
    std::set<std::pair<Instant, GroupId>> in_order;
    Instant rests_until = Instant::min();

    Instant deadline() const {
      return in_order.empty() ? kNever : std::max(in_order.begin()->first, rests_until);
    }
  };

  std::map<UserId, OfShare> shares_;
};

}  // namespace weft::clients
