#pragma once

#include <sys/types.h>

#include <map>
#include <span>
#include <vector>

#include "core/base/ring.h"
#include "core/transport/departures.h"

namespace weft::clients {

// Which process each rank on this host belongs to, and which ranks have gone, in memory that
// outlives the daemon.
//
// A rank that dies while the daemon is down closes no connection, and to the next daemon it would
// look like one that is merely late. An entry never becomes false, so an old or an empty ledger is
// safe: it can only leave the rank's peers to time out.
class RankLedger {
 public:
  static constexpr size_t words_for(size_t entries) { return entries * kEntryWords; }

  RankLedger() = default;
  RankLedger(std::span<uint64_t> words, HostId self, Instant now);

  // `process` is 0 if it lies in a namespace that the daemon cannot see into.
  void note_present(const GroupRank& rank, pid_t process);
  void note_gone(const GroupRank& rank);

  // Ranks of earlier daemons that will never come back. Each is given once.
  std::vector<GroupRank> take_gone(Instant now);
  Instant deadline() const { return unclaimed_.empty() ? kNever : next_look_; }

 private:
  static constexpr size_t kEntryWords = 3;
  static constexpr pid_t kGone = -1;

  struct Entry {
    GroupRank rank;
    pid_t process = 0;
  };

  std::optional<Entry> read(size_t place) const;
  void write(size_t place, const Entry& entry);
  void note(const Entry& entry);
  uint64_t checksum(std::span<const uint64_t> words) const;

  std::span<uint64_t> words_;
  HostId self_ = 0;
  uint64_t pid_namespace_ = 0;
  std::map<GroupRank, size_t> places_;
  Ring<size_t> reusable_;  // Empty places, then those of ranks that have gone.
  std::map<GroupRank, pid_t> unclaimed_;
  Instant next_look_ = kNever;
};

}  // namespace weft::clients
