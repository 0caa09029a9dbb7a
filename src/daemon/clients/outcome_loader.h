#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "client_protocol/abort_log.h"
#include "core/base/disk.h"
#include "daemon/clients/local_group.h"
#include "daemon/clients/user.h"
#include "io/event_loop.h"

namespace weft::clients {

// Gives a starting daemon the outcomes that clients have saved (see abort_log.h), for the peers who
// ask. It announces none, since most are long over.
class OutcomeLoader {
 public:
  using UserFinder = std::function<const User*(UserId)>;  // Null for one who is not served.

  OutcomeLoader(EventLoop& loop, const Daemon& daemon)
      : loop_(loop), daemon_(daemon), timer_(loop, [this] { poll(); }) {}

  void load(const std::filesystem::path& state, UserFinder user_with);

 private:
  using Found = std::map<UserId, SavedOutcomes>;

  void poll();

  EventLoop& loop_;
  const Daemon& daemon_;
  Timer timer_;
  UserFinder user_with_;
  DiskTaskOf<Found> loading_;
};

}  // namespace weft::clients
