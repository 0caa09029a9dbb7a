#include "daemon/clients/memory_ledger.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/userfaultfd.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "core/base/random.h"
#include "daemon/clients/lasting_watches.h"

namespace weft::clients {
namespace {

using MemoryFile = MemoryLedger::File;

// Holes are filled and counted in pieces of this size, which take about 0.1 ms.
constexpr uint64_t kPieceBytes = 256 << 10;

// Counted once for each memory that has had a hole filled. It bounds the watches of inotify that a
// tenant can make the daemon keep.
constexpr uint64_t kBytesBesidePieces = 4 << 20;

// More than all the daemon's threads can need at once: one instruction may touch four pages.
constexpr size_t kRecentPieces = 32;

// Such a piece stays with its tenant when the daemon ends.
struct FilledPiece {
  static constexpr RecordTable::Kind kKind = RecordTable::Kind::kFilledPiece;
  uint64_t memory = 0;  // Tells it from all other memory since the machine started.
  UserId share = kOperator;
  uint64_t offset = 0;
};

// These have a table of their own.
struct LentRegion {
  static constexpr RecordTable::Kind kKind = RecordTable::Kind::kFilledPiece;
  int watch = -1;
  UserId share = kOperator;
  uint32_t region = 0;
};

uint64_t bytes_of_machine() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
}

uint64_t limit_of_control_group() {
  uint64_t least = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    for (std::string group = line.substr(3) + "/"; !group.empty();) {
      group.resize(group.rfind('/'));
      uint64_t limit = 0;
      if (std::ifstream("/sys/fs/cgroup" + group + "/memory.max") >> limit) {
        least = std::min(least, limit);
      }
    }
  }
  return least;
}

// The kernel does not enforce `ulimit -m`, which leaves it to say how large the daemon may grow.
// Where honest loans count too, they need more than a small part of the machine.
uint64_t most_resident_bytes(bool counts_only_holes) {
  constexpr int kPartOfMachine = 8;
  rlimit limit{};
  if (getrlimit(RLIMIT_RSS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) return limit.rlim_cur;
  return bytes_of_machine() / (counts_only_holes ? kPartOfMachine : 1);
}

// One tenant's share of these maps the machine's whole memory four times.
uint64_t count_most_page_tables(uint64_t limit_of_group) {
  constexpr uint64_t kTableBytes = 4096;
  return std::min(bytes_of_machine() / 64, limit_of_group / 4) / kTableBytes;
}

// The library wanders over its first GiB however little it holds. The places for clients bound
// that.
uint64_t count_page_tables(std::span<const uint32_t> regions) {
  constexpr uint32_t kFreeRegions = (1 << 30) / MemoryLedger::kRegionBytes;
  return std::ranges::count_if(regions, [](uint32_t region) { return region >= kFreeRegions; });
}

// The numbers of inodes may wrap round, so its time of birth is part of it.
uint64_t identity_of(int descriptor) {
  struct statx facts {};
  statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts);
  return mix(facts.stx_ino, mix(facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec)) | 1;
}

// Without privilege, only faults in user mode can be had. A system call that meets a hole then
// fails with EFAULT. Before Linux 5.11 there is no such flag, and usually no need of it.
Descriptor open_faults() {
  for (const int mode : {UFFD_USER_MODE_ONLY, 0}) {
    Descriptor faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | mode)));
    uffdio_api api{.api = UFFD_API};
    if (faults.is_open() && ioctl(faults.get(), UFFDIO_API, &api) == 0) return faults;
  }
  return {};
}

std::shared_ptr<MemoryFile> make_file(uint64_t identity, UserId share) {
  auto file = std::make_shared<MemoryFile>();
  file->identity = identity;
  file->share = share;
  return file;
}

uint64_t cost_of(const MemoryFile& file, uint64_t more_bytes) {
  return more_bytes + (file.bytes == 0 && more_bytes > 0 ? kBytesBesidePieces : 0);
}

}  // namespace

MemoryLedger::MemoryLedger()
    : faults_(open_faults()),
      inotify_(take_lasting_watches()),
      overdrafts_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      limit_of_group_(limit_of_control_group()),
      most_page_tables_(count_most_page_tables(limit_of_group_)) {}

void MemoryLedger::keep_count_in(RecordTable records) {
  const std::lock_guard lock(mutex_);
  records_ = std::move(records);
  for (const auto& [row, piece] : records_.read<FilledPiece>()) {
    std::shared_ptr<MemoryFile>& file = inherited_[piece.memory];
    if (file == nullptr) file = make_file(piece.memory, piece.share);
    if (file->pieces.emplace(piece.offset, row).second) {
      count(*file, cost_of(*file, kPieceBytes));
    } else {
      records_.erase(row);
    }
  }
  for (const auto& [identity, file] : inherited_) shares_[file->share].inherited += file->bytes;
}

void MemoryLedger::keep_loans_in(RecordTable records) {
  const std::lock_guard lock(mutex_);
  loans_ = std::move(records);
  const std::set<int> watches = list_watches(inotify_);
  for (const auto& [row, loan] : loans_.read<LentRegion>()) {
    if (!watches.contains(loan.watch)) {
      loans_.erase(row);
      continue;
    }
    std::shared_ptr<MemoryFile>& file = watched_[loan.watch];
    if (file == nullptr) file = make_file(0, loan.share);
    file->watch = loan.watch;
    file->presumed_filled.set(loan.region);
    file->loans.push_back(row);
    count(*file, cost_of(*file, kRegionBytes));
  }
}

bool MemoryLedger::can_see_holes() {
  return open_faults().is_open();
}

Error MemoryLedger::overdraft(UserId share) const {
  if (!faults_.is_open()) {
    return {
        ErrorCode::kUnavailable,
        fmt::format("user {} may lend the daemon no more memory. All that it has lent counts "
                    "against its share, since the daemon may not use userfaultfd: allow it that "
                    "call, raise its limits on memory, or end some of this user's processes",
                    share)};
  }
  return {ErrorCode::kUnavailable,
          fmt::format("user {} has lent the daemon more memory that it had not allocated than its "
                      "share allows: end the process that did, and use the library that came with "
                      "this daemon",
                      share)};
}

bool MemoryLedger::watch_for_holes(uint64_t address, uint64_t bytes) const {
  uffdio_register request{.range = {address, bytes}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  return ioctl(faults(), UFFDIO_REGISTER, &request) == 0;
}

Result<std::shared_ptr<MemoryFile>> MemoryLedger::add_mapping(uint64_t base, int descriptor,
                                                              UserId share) {
  if (faults_.is_open() && !watch_for_holes(base, kClientMemoryBytes)) {
    return system_error("cannot watch for holes in the client's memory");
  }
  const std::lock_guard lock(mutex_);
  watch_the_unwatched();
  forget_ended_files();
  if (shares_[share].overdrawn_files > 0) return overdraft(share);
  most_bytes_ = std::min(most_resident_bytes(faults_.is_open()), limit_of_group_) / 2;
  // Inherited memory may be gone unseen, so one overdraft of it must not bar its tenant for good.
  // But each daemon allows another, and those stop when they have added up to a second share.
  const uint64_t identity = identity_of(descriptor);
  if (shares_[share].inherited > most_bytes_ && !inherited_.contains(identity)) {
    return overdraft(share);
  }
  const int watch = unwatched_.contains(identity) ? -1 : watch_for_end(descriptor);
  std::shared_ptr<MemoryFile> file = watched_.contains(watch)        ? watched_[watch]
                                     : unwatched_.contains(identity) ? unwatched_[identity]
                                                                     : nullptr;
  if (file != nullptr && file->is_overdrawn) return overdraft(share);
  if (file == nullptr) {
    file = take_inherited(identity);
    if (file == nullptr) file = make_file(identity, share);
    file->watch = watch;
    if (watch >= 0) {
      watched_[watch] = file;
    } else if (inotify_.is_open()) {
      file->unwatched = closer_.share(Descriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)));
      unwatched_[identity] = file;
    }
  }
  ++file->mappings;
  mappings_[base] = {file, share};
  return file;
}

int MemoryLedger::watch_for_end(int descriptor) const {
  return inotify_add_watch(inotify_.get(), fmt::format("/proc/self/fd/{}", descriptor).c_str(),
                           IN_DELETE_SELF);
}

// The daemon's user may have run out of watches, for a while.
void MemoryLedger::watch_the_unwatched() {
  for (auto next = unwatched_.begin(); next != unwatched_.end(); next = unwatched_.erase(next)) {
    MemoryFile& file = *next->second;
    file.watch = watch_for_end(file.unwatched->get());
    if (file.watch < 0 && errno == ENOSPC) return;
    file.unwatched = nullptr;
    if (file.watch >= 0) watched_[file.watch] = next->second;
  }
}

void MemoryLedger::remove_mapping(uint64_t base) {
  const std::lock_guard lock(mutex_);
  const Mapping gone = std::move(mappings_.extract(base).mapped());
  shares_[gone.share].page_tables -= gone.page_tables;
  page_tables_ -= gone.page_tables;
  MemoryFile& file = *gone.file;
  std::erase_if(recent_, [base](const RecentPiece& each) { return each.base == base; });
  if (--file.mappings > 0 || file.bytes > 0) return;
  if (watched_.erase(file.watch) > 0) inotify_rm_watch(inotify_.get(), file.watch);
  if (std::exchange(file.unwatched, nullptr) != nullptr) unwatched_.erase(file.identity);
}

Status MemoryLedger::lend_within_share(uint64_t base, std::span<const uint32_t> regions) {
  const std::lock_guard lock(mutex_);
  Mapping& mapping = mappings_.at(base);
  if (!fits(*mapping.file, cost_of_lending(*mapping.file, regions))) {
    return overdraft(mapping.file->share);
  }
  const uint64_t tables = count_page_tables(regions);
  if (tables > 0 &&
      !is_within_share(mapping.share, shares_[mapping.share].page_tables,
                       most_page_tables_ - std::min(most_page_tables_, page_tables_), tables)) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("user {} has lent the daemon more addresses than its share of page "
                             "tables can map: end some of its processes",
                             mapping.share)};
  }
  enter(mapping, regions);
  return {};
}

void MemoryLedger::lend(uint64_t base, std::span<const uint32_t> regions) {
  const std::lock_guard lock(mutex_);
  enter(mappings_.at(base), regions);
}

uint64_t MemoryLedger::cost_of_lending(const MemoryFile& file,
                                       std::span<const uint32_t> regions) const {
  if (faults_.is_open()) return 0;
  const auto is_new = [&](uint32_t region) { return !file.presumed_filled[region]; };
  return cost_of(file, std::ranges::count_if(regions, is_new) * kRegionBytes);
}

void MemoryLedger::enter(Mapping& mapping, std::span<const uint32_t> regions) {
  const uint64_t tables = count_page_tables(regions);
  mapping.page_tables += tables;
  shares_[mapping.share].page_tables += tables;
  page_tables_ += tables;
  if (faults_.is_open()) return;
  MemoryFile& file = *mapping.file;
  take(file, cost_of_lending(file, regions));
  for (const uint32_t region : regions) {
    if (file.presumed_filled[region]) continue;
    file.presumed_filled.set(region);
    file.loans.push_back(loans_.add(LentRegion{file.watch, file.share, region}));
  }
}

// A tenant can punch a hole again faster than the thread that waits for it wakes, and so hold
// that thread for good. So a piece that has a second fault is left to the kernel, which fills it
// within the touching thread. It counts meanwhile, and is watched again once it is no longer
// recent.
uint64_t MemoryLedger::charge(uint64_t address) {
  const std::lock_guard lock(mutex_);
  const auto next = mappings_.upper_bound(address);
  if (next == mappings_.begin()) return 0;
  const uint64_t base = std::prev(next)->first;
  if (address - base >= kClientMemoryBytes) return 0;
  MemoryFile& file = *std::prev(next)->second.file;
  const uint64_t piece = (address - base) / kPieceBytes * kPieceBytes;
  const uint64_t end = base + piece + kPieceBytes;
  const auto recent = std::ranges::find(recent_, base + piece, &RecentPiece::address);
  if (recent != recent_.end()) {
    uffdio_range addresses{base + piece, kPieceBytes};
    recent->is_unwatched = true;
    return ioctl(faults(), UFFDIO_UNREGISTER, &addresses) == 0 ? 0 : end;
  }
  note_recent({base, piece});
  if (file.pieces.contains(piece)) return end;
  file.pieces[piece] = records_.add(FilledPiece{file.identity, file.share, piece});
  take(file, cost_of(file, kPieceBytes));
  return end;
}

void MemoryLedger::note_ends() {
  const std::lock_guard lock(mutex_);
  forget_ended_files();
}

std::shared_ptr<MemoryFile> MemoryLedger::take_inherited(uint64_t identity) {
  const auto entry = inherited_.extract(identity);
  if (!entry) return nullptr;
  shares_[entry.mapped()->share].inherited -= entry.mapped()->bytes;
  return entry.mapped();
}

void MemoryLedger::note_recent(const RecentPiece& piece) {
  recent_.push_back(piece);
  while (recent_.size() > kRecentPieces) {
    const RecentPiece& oldest = recent_.front();
    if (oldest.is_unwatched && !watch_for_holes(oldest.address(), kPieceBytes)) return;
    recent_.pop_front();
  }
}

bool MemoryLedger::fits(const MemoryFile& file, uint64_t bytes) {
  return bytes == 0 || is_within_share(file.share, shares_[file.share].bytes,
                                       most_bytes_ - std::min(most_bytes_, bytes_), bytes);
}

void MemoryLedger::take(MemoryFile& file, uint64_t bytes) {
  const bool is_within = fits(file, bytes);
  count(file, bytes);
  if (is_within || file.is_overdrawn.exchange(true)) return;
  ++shares_[file.share].overdrawn_files;
  eventfd_write(overdrafts(), 1);
}

void MemoryLedger::count(MemoryFile& file, uint64_t bytes) {
  file.bytes += bytes;
  shares_[file.share].bytes += bytes;
  bytes_ += bytes;
}

// Any event ends its watch, and none carries a name.
void MemoryLedger::forget_ended_files() {
  for (inotify_event event{}; read(inotify_.get(), &event, sizeof event) > 0;) {
    const auto ended = watched_.extract(event.wd);
    if (!ended) continue;
    MemoryFile& file = *ended.mapped();
    for (const auto& [offset, row] : std::exchange(file.pieces, {})) records_.erase(row);
    for (const RecordTable::Row row : std::exchange(file.loans, {})) loans_.erase(row);
    shares_[file.share].bytes -= file.bytes;
    bytes_ -= std::exchange(file.bytes, 0);
    if (file.is_overdrawn) --shares_[file.share].overdrawn_files;
  }
}

}  // namespace weft::clients
