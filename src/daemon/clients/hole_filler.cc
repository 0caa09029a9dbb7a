#include "daemon/clients/hole_filler.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <utility>

#include "core/base/random.h"
#include "io/record_file.h"
#include "io/thread.h"

namespace weft::clients {
namespace {

// Holes are filled and counted in pieces of this size, which take about 0.1 ms.
constexpr uint64_t kPieceBytes = 256 << 10;

// Counted once for each memory that has had a hole filled. It bounds the watches of inotify that a
// tenant can make the daemon keep.
constexpr uint64_t kBytesBesidePieces = 4 << 20;

// More than all the daemon's threads can need at once: one instruction may touch four pages.
constexpr size_t kRecentPieces = 32;

uint64_t page_bytes() {
  return static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
}

uint64_t bytes_of_machine() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * page_bytes();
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
uint64_t most_resident_bytes() {
  constexpr int kPartOfMachine = 8;
  rlimit limit{};
  if (getrlimit(RLIMIT_RSS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) return limit.rlim_cur;
  return bytes_of_machine() / kPartOfMachine;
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

bool watch_for_holes(int faults, uffdio_range addresses) {
  uffdio_register request{.range = addresses, .mode = UFFDIO_REGISTER_MODE_MISSING};
  return ioctl(faults, UFFDIO_REGISTER, &request) == 0;
}

}  // namespace

// What has been filled for whom. Any thread may call it, but none that is about to touch a hole.
class HoleFiller::Ledger {
 public:
  // One file, which several clients may have lent.
  struct File : Standing {
    uint64_t identity = 0;
    UserId share = kOperator;
    int watch = -1;  // Without one its end goes unseen, and it counts for good.
    int mappings = 0;
    uint64_t bytes = 0;
    std::map<uint64_t, RecordTable::Row> pieces;  // By their offsets.
  };

  int ends() const { return inotify_.get(); }

  // Such a piece stays with its tenant when the daemon ends.
  struct FilledPiece {
    static constexpr RecordTable::Kind kKind = RecordTable::Kind::kFilledPiece;
    uint64_t memory = 0;  // Tells it from all other memory since the machine started.
    UserId share = kOperator;
    uint64_t offset = 0;
  };

  void keep_count_in(RecordTable records) {
    const std::lock_guard lock(mutex_);
    records_ = std::move(records);
    for (const auto& [row, piece] : records_.read<FilledPiece>()) {
      std::shared_ptr<File>& file = inherited_[piece.memory];
      if (file == nullptr) file = make_file(piece.memory, piece.share);
      if (file->pieces.emplace(piece.offset, row).second) {
        count(*file, cost_of_next_piece(*file));
      } else {
        records_.erase(row);
      }
    }
    for (const auto& [identity, file] : inherited_) shares_[file->share].inherited += file->bytes;
  }

  // Null while the share is overdrawn.
  std::shared_ptr<File> add_mapping(uint64_t base, int descriptor, UserId share) {
    const std::lock_guard lock(mutex_);
    forget_ended_files();
    if (shares_[share].overdrawn_files > 0) return nullptr;
    most_bytes_ = std::min(most_resident_bytes(), limit_of_group_) / 2;
    // Inherited memory may be gone unseen, so one overdraft of it must not bar its tenant for good.
    // But each daemon allows another, and those stop when they have added up to a second share.
    const uint64_t identity = identity_of(descriptor);
    if (shares_[share].inherited > most_bytes_ && !inherited_.contains(identity)) return nullptr;
    const int watch = inotify_add_watch(
        inotify_.get(), fmt::format("/proc/self/fd/{}", descriptor).c_str(), IN_DELETE_SELF);
    std::shared_ptr<File> file = watched_.contains(watch) ? watched_[watch] : nullptr;
    if (file != nullptr && file->is_overdrawn) return nullptr;
    if (file == nullptr) {
      file = take_inherited(identity);
      if (file == nullptr) file = make_file(identity, share);
      file->watch = watch;
      if (watch >= 0) watched_[watch] = file;
    }
    ++file->mappings;
    return mappings_[base] = file;
  }

  // Before it is unmapped, so that no address kept here is ever that of other memory.
  void remove_mapping(uint64_t base, File& file) {
    const std::lock_guard lock(mutex_);
    mappings_.erase(base);
    std::erase_if(recent_, [base](const RecentPiece& each) { return each.base == base; });
    if (--file.mappings > 0) return;
    if (file.bytes == 0 && watched_.erase(file.watch) > 0) {
      inotify_rm_watch(inotify_.get(), file.watch);
    }
  }

  struct Charge {
    uint64_t end_of_piece = 0;  // Zero if nothing is to be filled.
    bool overdraws = false;
  };
  // A tenant can punch a hole again faster than the thread that waits for it wakes, and so hold
  // that thread for good. So a piece that has a second fault is left to the kernel, which fills it
  // within the touching thread. It counts meanwhile, and is watched again once it is no longer
  // recent.
  Charge charge(int faults, uint64_t address) {
    const std::lock_guard lock(mutex_);
    const auto next = mappings_.upper_bound(address);
    if (next == mappings_.begin()) return {};
    const uint64_t base = std::prev(next)->first;
    if (address - base >= kClientMemoryBytes) return {};
    File& file = *std::prev(next)->second;
    const uint64_t piece = (address - base) / kPieceBytes * kPieceBytes;
    const uint64_t end = base + piece + kPieceBytes;
    const auto recent = std::ranges::find(recent_, base + piece, &RecentPiece::address);
    if (recent != recent_.end()) {
      uffdio_range addresses{base + piece, kPieceBytes};
      recent->is_unwatched = true;
      return {ioctl(faults, UFFDIO_UNREGISTER, &addresses) == 0 ? 0 : end};
    }
    note_recent(faults, {&file, base, piece});
    if (file.pieces.contains(piece)) return {end};
    file.pieces[piece] = records_.add(FilledPiece{file.identity, file.share, piece});
    return {end, !take(file, cost_of_next_piece(file))};
  }

  void note_ends() {
    const std::lock_guard lock(mutex_);
    forget_ended_files();
  }

 private:
  struct Share {
    uint64_t bytes = 0;
    uint64_t inherited = 0;  // Of those, in `inherited_`.
    int overdrawn_files = 0;
  };

  struct RecentPiece {
    const File* file = nullptr;
    uint64_t base = 0;
    uint64_t offset = 0;
    bool is_unwatched = false;

    uint64_t address() const { return base + offset; }
  };

  static std::shared_ptr<File> make_file(uint64_t identity, UserId share) {
    auto file = std::make_shared<File>();
    file->identity = identity;
    file->share = share;
    return file;
  }

  static uint64_t cost_of_next_piece(const File& file) {
    return kPieceBytes + (file.bytes == 0 ? kBytesBesidePieces : 0);
  }

  std::shared_ptr<File> take_inherited(uint64_t identity) {
    const auto entry = inherited_.extract(identity);
    if (!entry) return nullptr;
    shares_[entry.mapped()->share].inherited -= entry.mapped()->bytes;
    return entry.mapped();
  }

  void note_recent(int faults, const RecentPiece& piece) {
    recent_.push_back(piece);
    while (recent_.size() > kRecentPieces) {
      const RecentPiece& oldest = recent_.front();
      if (oldest.is_unwatched && !watch_for_holes(faults, {oldest.address(), kPieceBytes})) return;
      recent_.pop_front();
    }
  }

  // Returns false if the file has only now become overdrawn.
  bool take(File& file, uint64_t bytes) {
    Share& share = shares_[file.share];
    const bool fits = is_within_share(file.share, share.bytes,
                                      most_bytes_ - std::min(most_bytes_, bytes_), bytes);
    count(file, bytes);
    if (fits || file.is_overdrawn.exchange(true)) return true;
    ++share.overdrawn_files;
    return false;
  }

  void count(File& file, uint64_t bytes) {
    file.bytes += bytes;
    shares_[file.share].bytes += bytes;
    bytes_ += bytes;
  }

  void give_back(File& file, uint64_t bytes) {
    file.bytes -= bytes;
    shares_[file.share].bytes -= bytes;
    bytes_ -= bytes;
  }

  // Any event ends its watch, and none carries a name.
  void forget_ended_files() {
    for (inotify_event event{}; read(inotify_.get(), &event, sizeof event) > 0;) {
      const auto ended = watched_.extract(event.wd);
      if (!ended) continue;
      File& file = *ended.mapped();
      for (const auto& [offset, row] : std::exchange(file.pieces, {})) records_.erase(row);
      give_back(file, file.bytes);
      if (file.is_overdrawn) --shares_[file.share].overdrawn_files;
    }
  }

  const Descriptor inotify_{inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  const uint64_t limit_of_group_ = limit_of_control_group();
  std::mutex mutex_;
  uint64_t most_bytes_ = 0;  // For all tenants together.
  uint64_t bytes_ = 0;
  std::map<UserId, Share> shares_;
  std::map<uint64_t, std::shared_ptr<File>> mappings_;  // By their first addresses.
  std::map<int, std::shared_ptr<File>> watched_;
  // By identity. An earlier daemon has filled them, and they have not been lent to this one.
  std::map<uint64_t, std::shared_ptr<File>> inherited_;
  RecordTable records_;
  std::deque<RecentPiece> recent_;  // Those of the latest faults, oldest first. All of them count.
};

Result<std::unique_ptr<HoleFiller>> HoleFiller::start(EventLoop& loop,
                                                      std::function<void()> on_overdraft) {
  Descriptor faults = open_faults();
  if (!faults.is_open()) return system_error("cannot use userfaultfd");
  return std::unique_ptr<HoleFiller>(
      new HoleFiller(loop, std::move(faults), std::move(on_overdraft)));
}

HoleFiller::HoleFiller(EventLoop& loop, Descriptor faults, std::function<void()> on_overdraft)
    : faults_(std::move(faults)),
      stop_(eventfd(0, EFD_CLOEXEC)),
      alarm_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      alarm_watch_(loop, alarm_.get(),
                   [this, on_overdraft = std::move(on_overdraft)](uint32_t) {
                     eventfd_t rings = 0;
                     eventfd_read(alarm_.get(), &rings);
                     on_overdraft();
                   }),
      ledger_(std::make_shared<Ledger>()),
      thread_(start_without_signals([this] { run(); })) {}

// Closing `faults_` leaves holes to the kernel again, and wakes whoever waits for one.
HoleFiller::~HoleFiller() {
  eventfd_write(stop_.get(), 1);
  thread_.join();
}

// The kernel draws a new boot id each time that the machine starts, which frees all memory.
void HoleFiller::keep_count_in(const std::filesystem::path& path) {
  uint64_t boot_id = 0;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> std::hex >> boot_id;
  ledger_->keep_count_in(open_record_file(path, boot_id));
}

Error HoleFiller::overdraft(UserId user) {
  return {ErrorCode::kUnavailable,
          fmt::format("user {} has lent the daemon more memory that it had not allocated than its "
                      "share allows: end the process that did, and use the library that came with "
                      "this daemon",
                      user)};
}

Result<HoleFiller::Adopted> HoleFiller::adopt(std::shared_ptr<ClientMemory> memory, int descriptor,
                                              UserId share) {
  ClientMemory* const address = memory.get();
  const auto base = reinterpret_cast<uint64_t>(memory->base());
  if (!watch_for_holes(faults_.get(), {base, kClientMemoryBytes})) {
    return system_error("cannot watch for holes in the client's memory");
  }
  const std::shared_ptr<Ledger::File> file = ledger_->add_mapping(base, descriptor, share);
  if (file == nullptr) return overdraft(share);
  auto release = [ledger = ledger_, base, file, owner = std::move(memory)](ClientMemory*) {
    ledger->remove_mapping(base, *file);
  };
  return Adopted{{address, std::move(release)}, file};
}

void HoleFiller::run() {
  std::array<pollfd, 3> awaited{
      {{stop_.get(), POLLIN, 0}, {ledger_->ends(), POLLIN, 0}, {faults_.get(), POLLIN, 0}}};
  while (awaited[0].revents == 0) {
    if (poll(awaited.data(), awaited.size(), -1) < 0) continue;
    if (awaited[1].revents != 0) ledger_->note_ends();
    uffd_msg message{};
    if (read(faults_.get(), &message, sizeof message) > 0) fill(message.arg.pagefault.address);
  }
}

// The kernel stops at the first page that is no hole, so nothing is ever overwritten.
void HoleFiller::fill(uint64_t address) {
  const uint64_t page = address / page_bytes() * page_bytes();
  const Ledger::Charge charge = ledger_->charge(faults_.get(), page);
  if (charge.overdraws) eventfd_write(alarm_.get(), 1);
  uffdio_zeropage zeros{.range = {page, charge.end_of_piece - page}};
  if (charge.end_of_piece != 0 && ioctl(faults_.get(), UFFDIO_ZEROPAGE, &zeros) == 0) return;
  uffdio_range waiting{page, page_bytes()};
  ioctl(faults_.get(), UFFDIO_WAKE, &waiting);
}

}  // namespace weft::clients
