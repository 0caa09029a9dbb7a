#pragma once

#include <vector>

#include "core/transport/egress.h"

namespace weft {

// The news of failures, which is sent a few times rather than acknowledged. A host that misses them
// all hears it from the next peer that it asks for anything, or by Transport::remind_of_failure().
class Announcements {
 public:
  Announcements(Context& context, Egress& egress) : context_(context), egress_(egress) {}

  // It is due at once.
  void add(GroupId group, const Error& error, const std::vector<HostId>& hosts, UserId user,
           Instant now);

  // Returns when the next is due.
  Instant send_due(Instant now);

 private:
  struct Announcement {
    Packet abort;
    std::vector<HostId> hosts;
    Instant due_at;
    UserId user = kOperator;
    int times_sent = 0;
  };

  Context& context_;
  Egress& egress_;
  std::vector<Announcement> announcements_;
};

}  // namespace weft
