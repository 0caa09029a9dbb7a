#pragma once

#include <vector>

#include "client_protocol/protocol.h"
#include "core/base/result.h"
#include "io/descriptor.h"

// Where one user's clients leave their aborts, in case no daemon reads them from the socket before
// the client has gone. The daemon opens the file, and passes it with its welcome.
//
// A record never becomes false, since a group stays failed. So nobody removes any: the file is a
// ring, in which the newest overwrite the oldest. Writers take no lock, as any may be stopped.
namespace weft::clients {

// Room for about 30,000 aborts of small groups, or 1,000 of groups of 2,048 hosts.
inline constexpr uint64_t kAbortLogBytes = 4 << 20;

struct LoggedAbort {
  GroupKey key{};
  std::vector<HostId> hosts;
  Error error;
};

// An abort that cannot be written still goes to the daemon by the socket.
void append_abort(const Descriptor& log, const LoggedAbort& abort);

// Those that are whole, in no particular order. The file may hold anything.
std::vector<LoggedAbort> read_aborts(const Descriptor& log);

}  // namespace weft::clients
