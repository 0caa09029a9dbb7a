#pragma once

#include "core/base/users.h"
#include "io/descriptor.h"

// The closer process runs beside a shared daemon, and holds a second reference to
// whatever tenants can put descriptors in. So the last close is the closer process's, and never the
// daemon's.
//
// A tenant can make that close wait for ever, beyond the reach of SIGKILL: the last close of a pipe
// takes a lock that it can hold, and so does that of a socket with such a pipe in an unread
// message. A daemon with a thread in that state could not end, and would keep its ports.
namespace weft::clients {

// Call it once, before the process has threads. The closer process ends when the process does.
void start_closer_process();

// The closer process's hold on one descriptor. Without a closer process, or if that is too far
// behind, it is empty.
class Kept {
 public:
  // When the closer process lets go of one of the daemon's own sockets it shuts that down, so that
  // clients hear at once of a daemon that has died.
  enum class Kind : uint32_t { kTenantsFile, kOwnSocket };

  Kept() = default;
  Kept(UserId user, const Descriptor& descriptor, Kind kind);  // It never waits.

  // The same for a thread that can wait a while for the closer process to catch up.
  static Kept patiently(UserId user, const Descriptor& descriptor);

  bool is_empty() const { return !line_.is_open(); }

  // Once the daemon has closed its own descriptor. Returns when the closer process has closed its.
  void release();

 private:
  Descriptor line_;  // The closer process lets go when it reads the end of this.
};

}  // namespace weft::clients
