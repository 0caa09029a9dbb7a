#include "io/disk/held_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "core/base/time.h"
#include "io/descriptor.h"
#include "io/disk/tenant_access.h"
#include "io/disk/whole_io.h"
#include "io/thread.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Clock::duration kSweepPeriod = 1s;
constexpr int kRestAfterSweeping = 100;  // Times as long as the sweep took.
constexpr Clock::duration kLongestRest = 1min;
constexpr Clock::duration kMostRestSaved = 5s;

template <typename Visit>
void for_each_in(const fs::path& folder, Visit visit) {
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    visit(entry->path());
  }
}

// The kernel grants a write lease only on a file that nobody else has open or mapped.
bool is_in_use(const fs::path& link) {
  const Descriptor file(open(link.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  // An administrator may have given the file away. No tenant can do that.
  if (!file.is_open()) return errno != ENOENT && errno != EACCES;
  // Whoever breaks the lease would send us SIGIO, which is fatal. This signal is ignored.
  fcntl(file.get(), F_SETSIG, SIGURG);
  return fcntl(file.get(), F_SETLEASE, F_WRLCK) != 0 && errno == EAGAIN;
}

std::string link_name(uint64_t inode, uint64_t size) {
  return fmt::format("{}-{}", size, inode);
}

UserId tenant_named_by(const fs::path& links) {
  return static_cast<UserId>(std::strtoul(links.filename().c_str(), nullptr, 10));
}

uint64_t size_named_by(const fs::path& link) {
  return std::strtoull(link.filename().c_str(), nullptr, 10);
}

// In a copy of the state directory, a file that is resumed gets a second link, named for its new
// inode. Neither would ever be its last name. Returns whether this was the older one, and is gone.
bool remove_if_superseded(const fs::path& link, uint64_t inode) {
  const fs::path proper = link.parent_path() / link_name(inode, size_named_by(link));
  std::error_code missing;
  return proper != link && fs::equivalent(link, proper, missing) && unlink(link.c_str()) == 0;
}

// Whether a link still leads to the file that it is named for.
bool leads_to_its_file(const fs::path& link) {
  struct stat facts {};
  return stat(link.c_str(), &facts) == 0 &&
         link.filename() == link_name(facts.st_ino, size_named_by(link));
}

// In a copy of the state directory, a new file can have the inode that another's link is named for.
void vacate(const fs::path& link) {
  std::error_code reported_later;
  if (!fs::is_regular_file(fs::symlink_status(link, reported_later))) {
    unlink(link.c_str());
    return;
  }
  fs::path spare = link;
  while (fs::exists(spare, reported_later)) spare += "+";
  rename(link.c_str(), spare.c_str());
}

}  // namespace

HeldFiles::HeldFiles(fs::path folder, fs::path delivered)
    : folder_(std::move(folder)),
      delivered_(std::move(delivered)),
      retired_(folder_.parent_path() / "retired"),
      inodes_(folder_.parent_path() / "unlinked") {
  if (access(folder_.c_str(), F_OK) == 0) start_sweeping();
}

HeldFiles::~HeldFiles() {
  if (!sweeper_.joinable()) return;
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  changed_.notify_one();
  sweeper_.join();
  inodes_.read_events();
}

fs::path HeldFiles::link_of(UserId tenant, uint64_t inode, uint64_t size) const {
  return folder_ / std::to_string(tenant) / link_name(inode, size);
}

bool HeldFiles::has(UserId tenant, uint64_t inode, uint64_t size) {
  const std::lock_guard lock(freeing_);
  inodes_.note_found(inode);
  if (inodes_.is_watched(inode)) return true;
  // In a copy of the state directory, the names no longer match the inodes.
  return leads_to_its_file(link_of(tenant, inode, size));
}

Status HeldFiles::add(UserId tenant, UserId share, uint64_t inode, uint64_t size,
                      const fs::path& file) {
  const fs::path name = link_of(tenant, inode, size);
  std::error_code reported_below;
  fs::create_directories(name.parent_path(), reported_below);
  const std::lock_guard lock(freeing_);
  if (!inodes_.has_room_for(share)) {
    return Error{ErrorCode::kStorage,
                 fmt::format("user {} has more files here than the daemon can keep count of; "
                             "remove some, or raise fs.inotify.max_user_watches",
                             tenant)};
  }
  vacate(name);
  if (symlink(file.lexically_relative(name.parent_path()).c_str(), name.c_str()) != 0) {
    return disk_error("make a link to", file);
  }
  inodes_.pin({tenant, share, inode, size, file, name});
  start_sweeping();
  // A job often removes one checkpoint to make room for the next.
  has_new_file_ = true;
  changed_.notify_one();
  return {};
}

void HeldFiles::resume(UserId tenant, UserId share, uint64_t inode, uint64_t size,
                       const fs::path& file) {
  const std::lock_guard lock(freeing_);
  inodes_.pin({tenant, share, inode, size, file, link_of(tenant, inode, size)});
}

Status HeldFiles::note_whole(UserId tenant, uint64_t inode, uint64_t size, const fs::path& file) {
  const fs::path name = link_of(tenant, inode, size);
  const std::lock_guard lock(freeing_);
  struct stat facts {};
  if (lstat(name.c_str(), &facts) != 0 || !S_ISLNK(facts.st_mode)) return {};
  unlink(name.c_str());
  return link(file.c_str(), name.c_str()) == 0 ? Status() : disk_error("make a link to", file);
}

std::vector<UserId> HeldFiles::tenants() const {
  std::vector<UserId> ids;
  for_each_in(folder_, [&](const fs::path& links) { ids.push_back(tenant_named_by(links)); });
  return ids;
}

void HeldFiles::list_unlinked(UserId tenant, std::unordered_set<uint64_t>& inodes) {
  const std::lock_guard lock(freeing_);
  inodes_.list_watched(tenant, inodes);
}

uint64_t HeldFiles::count(UserId tenant) {
  const uint64_t linked = sweep(folder_ / std::to_string(tenant));
  const std::lock_guard lock(freeing_);
  return linked + inodes_.bytes_watched(tenant);
}

uint64_t HeldFiles::sweep(const fs::path& links) {
  uint64_t bytes = 0;
  bool has_lost_partial_file = false;
  for_each_in(links, [&](const fs::path& link) {
    // Even a look at a link would, if it ended after the removal, be taken for the file's end.
    const std::lock_guard lock(freeing_);
    struct stat facts {};
    if (lstat(link.c_str(), &facts) != 0) return;
    if (S_ISLNK(facts.st_mode)) {
      if (leads_to_its_file(link)) {
        bytes += size_named_by(link) + kBytesBesideFile;
      } else {
        has_lost_partial_file |= unlink(link.c_str()) == 0;
      }
      return;
    }
    if (remove_if_superseded(link, facts.st_ino)) return;
    if (facts.st_nlink == 1 && free_if_unused(link)) return;
    // A file that has been removed grows no further.
    const uint64_t size = facts.st_nlink > 1 ? size_named_by(link) : 0;
    bytes += std::max<uint64_t>(size, facts.st_blocks * 512) + kBytesBesideFile;
  });
  const std::lock_guard lock(freeing_);
  if (has_lost_partial_file) inodes_.unpin_nameless();
  return bytes;
}

// Returns whether the link is gone. The file must never be emptied to free its blocks: a lease
// overlooks a container into which it is mounted, and an open() that has only looked its name up.
bool HeldFiles::free_if_unused(const fs::path& link) {
  if (is_in_use(link)) return false;
  struct stat facts {};
  if (lstat(link.c_str(), &facts) != 0) return errno == ENOENT;
  if (facts.st_nlink != 1) return false;
  retired_.add(facts.st_ino);
  return inodes_.unlink_and_watch(tenant_named_by(link.parent_path()), link, facts.st_ino);
}

// A file is examined again through its descriptor, since the tenant can put another in its place.
void HeldFiles::find_missing() {
  std::unique_lock lock(freeing_);
  const auto missing = inodes_.list_missing();
  lock.unlock();
  struct stat own {};
  stat(folder_.c_str(), &own);
  for (const auto& [tenant, inodes] : missing) {
    walk_tenants_folder(delivered_ / std::to_string(tenant),
                        [&, &inodes = inodes](const fs::path& path, struct stat facts) {
                          if (!inodes.contains(facts.st_ino)) return;
                          Descriptor place(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
                          if (fstat(place.get(), &facts) != 0 || facts.st_dev != own.st_dev) return;
                          if (!S_ISREG(facts.st_mode) || facts.st_uid != geteuid()) place = {};
                          const std::lock_guard freeing(freeing_);
                          inodes_.note_found(facts.st_ino, std::move(place));
                        });
  }
}

// If the system has no thread to give, the next file makes another attempt.
void HeldFiles::start_sweeping() {
  if (sweeper_.joinable()) return;
  try {
    sweeper_ = start_without_signals([this] { sweep_until_stopped(); });
  } catch (const std::system_error&) {
    return;
  }
}

void HeldFiles::sweep_until_stopped() {
  find_missing();
  Clock::time_point rested;
  std::unique_lock lock(mutex_);
  while (!changed_.wait_until(lock, rested, [this] { return is_stopping_; })) {
    changed_.wait_for(lock, kSweepPeriod, [this] { return is_stopping_ || has_new_file_; });
    if (is_stopping_) return;
    has_new_file_ = false;
    lock.unlock();
    const Clock::time_point start = Clock::now();
    for_each_in(folder_, [this](const fs::path& links) { sweep(links); });
    {
      const std::lock_guard freeing(freeing_);
      inodes_.unpin_nameless();
      inodes_.read_events();
    }
    rested = std::max(rested, start - kMostRestSaved) +
             std::min(kRestAfterSweeping * (Clock::now() - start), kLongestRest);
    lock.lock();
  }
}

}  // namespace weft
