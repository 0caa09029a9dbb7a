#pragma once

#include <atomic>
#include <bitset>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "client_protocol/client_memory.h"
#include "core/base/record_table.h"
#include "daemon/clients/closer.h"
#include "io/descriptor.h"

namespace weft::clients {

// What the kernel charges to the daemon for each tenant's memory: the holes that the daemon has
// filled (see HoleFiller), and its page tables. Any thread may call it, but none that is about to
// touch a hole.
//
// Without userfaultfd nothing tells which pages were holes when they were touched. All that a
// tenant has lent then counts as filled.
class MemoryLedger {
 public:
  // What one page table maps, and one fault can fill where the kernel gives huge pages.
  static constexpr uint64_t kRegionBytes = 2 << 20;
  static constexpr size_t kRegions = kClientMemoryBytes / kRegionBytes;

  // One file, which several clients may have lent.
  struct File {
    std::atomic<bool> is_overdrawn = false;
    uint64_t identity = 0;
    UserId share = kOperator;
    int watch = -1;
    std::shared_ptr<Descriptor> unwatched;  // Kept open until a watch can be had, to see its end.
    int mappings = 0;
    uint64_t bytes = 0;
    std::map<uint64_t, RecordTable::Row> pieces;  // By their offsets.
    std::bitset<kRegions> presumed_filled;
    std::vector<RecordTable::Row> loans;  // One for each of those.
  };

  MemoryLedger();

  static bool can_see_holes();

  // These become readable. The first is the userfaultfd, or -1 if the system forbids that.
  int faults() const { return faults_.get(); }
  int ends() const { return inotify_.get(); }
  int overdrafts() const { return overdrafts_.get(); }  // An eventfd.

  // Wakes whoever waits for a hole to be filled.
  void leave_holes_to_kernel() { faults_ = {}; }

  void keep_count_in(RecordTable records);

  // For what is only presumed filled. Honest jobs have that too, so an earlier daemon's count holds
  // only for memory that is still watched: see lasting_watches.h.
  void keep_loans_in(RecordTable records);

  // Fails while the share is overdrawn.
  Result<std::shared_ptr<File>> add_mapping(uint64_t base, int descriptor, UserId share);

  // Before it is unmapped, so that no address kept here is ever that of other memory.
  void remove_mapping(uint64_t base);

  // For regions that this mapping has not lent before.
  Status lend_within_share(uint64_t base, std::span<const uint32_t> regions);
  void lend(uint64_t base, std::span<const uint32_t> regions);

  // Counts a fault. Returns the address up to which to fill, or zero if nothing is to be filled.
  uint64_t charge(uint64_t address);

  void note_ends();

  Error overdraft(UserId share) const;

 private:
  struct Share {
    uint64_t bytes = 0;
    uint64_t inherited = 0;  // Of those, in `inherited_`.
    uint64_t page_tables = 0;
    int overdrawn_files = 0;
  };

  struct Mapping {
    std::shared_ptr<File> file;
    UserId share = kOperator;
    uint64_t page_tables = 0;
  };

  struct RecentPiece {
    uint64_t base = 0;
    uint64_t offset = 0;
    bool is_unwatched = false;

    uint64_t address() const { return base + offset; }
  };

  bool watch_for_holes(uint64_t address, uint64_t bytes) const;
  int watch_for_end(int descriptor) const;
  void watch_the_unwatched();
  std::shared_ptr<File> take_inherited(uint64_t identity);
  void note_recent(const RecentPiece& piece);
  uint64_t cost_of_lending(const File& file, std::span<const uint32_t> regions) const;
  void enter(Mapping& mapping, std::span<const uint32_t> regions);
  bool fits(const File& file, uint64_t bytes);
  void take(File& file, uint64_t bytes);
  void count(File& file, uint64_t bytes);
  void forget_ended_files();

  Descriptor faults_;
  const Descriptor inotify_;
  const Descriptor overdrafts_;
  const Closer closer_;
  const uint64_t limit_of_group_;
  const uint64_t most_page_tables_;  // For all tenants together.
  std::mutex mutex_;
  uint64_t most_bytes_ = 0;  // Likewise.
  uint64_t bytes_ = 0;
  uint64_t page_tables_ = 0;
  std::map<UserId, Share> shares_;
  std::map<uint64_t, Mapping> mappings_;  // By their first addresses.
  std::map<int, std::shared_ptr<File>> watched_;
  std::map<uint64_t, std::shared_ptr<File>> unwatched_;  // By identity.
  // By identity. An earlier daemon has filled them, and they have not been lent to this one.
  std::map<uint64_t, std::shared_ptr<File>> inherited_;
  RecordTable records_;
  RecordTable loans_;
  std::deque<RecentPiece> recent_;  // Those of the latest faults, oldest first. All of them count.
};

}  // namespace weft::clients
