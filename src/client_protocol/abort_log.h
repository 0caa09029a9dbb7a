#pragma once

#include <map>
#include <vector>

#include "client_protocol/protocol.h"
#include "client_protocol/slot.h"
#include "core/base/result.h"
#include "io/descriptor.h"

// Where one user's clients leave their aborts, in case no daemon reads them from the socket before
// the client has gone. The daemon opens the file, and passes it with its welcome.
//
// An abort never becomes false, since a group stays failed. So nobody removes any: the file is a
// ring, in which the newest overwrite the oldest. Writers take no lock, as any may be stopped.
//
// It also holds the sends of files that a daemon is slow to journal, until it has.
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

struct LogEntry {
  uint32_t offset = 0;
  std::optional<uint64_t> transfer;  // If the offset may be one in an earlier log.
};

std::string record_of(const LeftSend& send);

// Neither allocates memory. The first returns the record's offset, or 0 if it cannot be written.
// The second does nothing unless such a record is still there.
uint32_t append_record(const Descriptor& log, std::string_view record,
                       uint64_t ring_bytes = kAbortLogBytes);
void erase_left_send(const Descriptor& log, const LogEntry& entry);

std::map<uint32_t, LeftSend> read_left_sends(const Descriptor& log);  // By offset.

// That log does not outlast a power cut. So a user has a second, smaller ring in the state
// directory, for how its groups have ended. A library syncs it as a rank aborts, and as its client
// goes.
inline constexpr uint64_t kOutcomeLogBytes = 128 << 10;

struct SavedOutcomes {
  std::vector<LoggedAbort> aborts;
  std::vector<PastSuccesses> successes;
};

// To be appended at once. Of too many it has the last, and aborts before successes.
std::string records_of(const SavedOutcomes& outcomes);

// The latest, of a log that may hold anything.
SavedOutcomes read_outcomes(std::string_view log, size_t most);

}  // namespace weft::clients
