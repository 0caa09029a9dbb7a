#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <set>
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

  // The ledger grows by volumes of this many entries.
  static constexpr size_t kPlacesInVolume = 8192;

  // Gives the words of a volume, or none if it cannot be had, or would be new and must not be.
  using OpenVolume = std::function<std::span<uint64_t>(size_t number, bool may_be_new)>;

  RankLedger() = default;
  RankLedger(OpenVolume open_volume, std::unique_ptr<PresenceWatch> presences, HostId self,
             Instant now);

  void note_present(const GroupRank& rank, const Owner& owner);
  void note_gone(const GroupRank& rank);

  // Hears of the groups of ranks that no daemon saw go, before they are noted as gone.
  using OnVanished = std::function<void(const std::set<GroupId>&)>;

  // Ranks of earlier daemons that will never come back. Each is given once.
  std::vector<GroupRank> take_gone(Instant now, const OnVanished& on_vanished = {});
  Instant deadline() const;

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

  bool is_behind() const { return is_reading_ || !unwritten_.empty(); }
  void catch_up();
  bool add_volume(bool may_be_new);
  std::optional<size_t> take_place();
  void list_as_gone(size_t place);
  void erase_oldest_gone();
  std::span<uint64_t> entry_words(size_t place) const;
  std::span<uint64_t> lock_words(size_t place) const;
  std::set<uint64_t> test_locks();
  std::optional<Entry> read(size_t place) const;
  void write(size_t place, const Entry& entry);
  void note(const Entry& entry);
  void record(const Entry& entry);
  uint64_t checksum(std::span<const uint64_t> words) const;
  uint64_t checksum_of_lock(std::span<const uint64_t> words, uint64_t byte) const;

  OpenVolume open_volume_;
  std::vector<std::span<uint64_t>> volumes_;
  bool is_reading_ = false;                   // The volumes of earlier daemons.
  Ring<Entry> unwritten_;                     // Noted meanwhile.
  size_t notes_before_growing_ = 0;           // After the disk has refused a volume.
  std::unique_ptr<PresenceWatch> presences_;  // May be null.
  HostId self_ = 0;
  uint64_t pid_namespace_ = 0;
  std::map<GroupRank, size_t> places_;
  Ring<size_t> empty_;
  Ring<size_t> gone_;  // The places of ranks that have gone, the oldest first.
  std::map<GroupRank, Entry> unclaimed_;
  Instant next_look_ = kNever;
};

}  // namespace weft::clients
