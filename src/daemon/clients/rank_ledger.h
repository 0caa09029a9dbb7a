#pragma once

#include <sys/types.h>

#include <map>
#include <span>
#include <vector>

#include "core/base/ring.h"
#include "core/transport/departures.h"
#include "daemon/clients/presence_watch.h"

namespace weft::clients {

// What shows whether a rank's client still exists. Either may be unknown.
struct Owner {
  pid_t process = 0;  // 0 if it lies in a namespace that the daemon cannot see into.
  Presence presence;
};

// Which client each rank on this host belongs to, and which ranks have gone, in memory that
// outlives the daemon.
//
// A rank that goes while the daemon is down closes no connection, and to the next daemon it would
// look like one that is merely late. An entry never becomes false, so an old or an empty ledger is
// safe: it can only leave the rank's peers to time out.
class RankLedger {
 public:
  static constexpr size_t words_for(size_t entries) { return entries * (kEntryWords + kLockWords); }

  RankLedger() = default;
  RankLedger(std::span<uint64_t> words, std::unique_ptr<PresenceWatch> presences, HostId self,
             Instant now);

  void note_present(const GroupRank& rank, const Owner& owner);
  void note_gone(const GroupRank& rank);

  // Ranks of earlier daemons that will never come back. Each is given once.
  std::vector<GroupRank> take_gone(Instant now);
  Instant deadline() const { return unclaimed_.empty() ? kNever : next_look_; }

 private:
  static constexpr size_t kEntryWords = 3;
  static constexpr size_t kLockWords = 2;
  static constexpr pid_t kGone = -1;
  static constexpr pid_t kUnseen = -2;

  struct Entry {
    GroupRank rank;
    pid_t process = 0;
    uint64_t locked_byte = 0;
  };

  std::set<uint64_t> test_locks();
  std::optional<Entry> read(size_t place) const;
  void write(size_t place, const Entry& entry);
  void note(const Entry& entry);
  uint64_t checksum(std::span<const uint64_t> words) const;
  uint64_t checksum_of_lock(std::span<const uint64_t> words, uint64_t byte) const;

  std::span<uint64_t> entry_words_;
  std::span<uint64_t> lock_words_;  // After all entries, where a daemon of 0.3.0 does not look.
  std::unique_ptr<PresenceWatch> presences_;  // May be null.
  HostId self_ = 0;
  uint64_t pid_namespace_ = 0;
  std::map<GroupRank, size_t> places_;
  Ring<size_t> reusable_;  // Empty places, then those of ranks that have gone.
  std::map<GroupRank, Entry> unclaimed_;
  Instant next_look_ = kNever;
};

}  // namespace weft::clients
