#include "io/disk/live_inodes.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/inotify.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPinnedPartOfDescriptors = 8;
constexpr size_t kMostPins = 1 << 16;

size_t read_most_watches() {
  size_t most = 8192;  // The least that a kernel allows by default.
  std::ifstream("/proc/sys/fs/inotify/max_user_watches") >> most;
  return most;
}

size_t count_most_pins() {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::min<size_t>(descriptors.rlim_cur / kPinnedPartOfDescriptors, kMostPins);
}

}  // namespace

LiveInodes::LiveInodes() : most_watches_(read_most_watches()), most_pins_(count_most_pins()) {}

bool LiveInodes::has_room_for(UserId share) {
  read_events();
  const size_t taken = pinned_.size() + watches_.size();
  return is_within_share(share, shares_[share].files,
                         most_watches_ - std::min(most_watches_, taken));
}

void LiveInodes::pin(File file) {
  const uint64_t inode = file.inode;
  if (pinned_.contains(inode) || is_watched(inode)) return;
  if (!inotify_.is_open()) inotify_ = Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  Descriptor place(open(file.first_name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  // Its second name still counts it until it is removed.
  if (!inotify_.is_open() || !place.is_open()) return;

  Share& share = shares_[file.share];
  const bool keeps_pin = may_stay_pinned(file, place);
  ++share.files;
  ++share.pins;
  if (!keeps_pin) unlink(file.second_name.c_str());
  pinned_.emplace(inode, Pinned{std::move(file), std::move(place)});
  if (!keeps_pin) watch(inode);
}

// Without its second name, a later daemon counts a file only if it is in its tenant's folder, and
// does not know that one which is still arriving had been admitted. So half of a share's pins are
// kept for files so large that no more of them fit in a share of the disk.
bool LiveInodes::may_stay_pinned(const File& file, const Descriptor& place) const {
  struct statvfs disk {};
  fstatvfs(place.get(), &disk);
  const bool is_large = file.size / 2 >= disk.f_blocks * disk.f_frsize / (most_pins_ + 1);
  const size_t own = shares_.at(file.share).pins;
  return is_within_share(file.share, is_large ? own : 3 * own,
                         most_pins_ - std::min(most_pins_, pinned_.size()));
}

bool LiveInodes::unlink_and_watch(const fs::path& second_name, uint64_t inode) {
  if (unlink(second_name.c_str()) != 0) return false;
  if (pinned_.contains(inode)) watch(inode);
  return true;
}

void LiveInodes::unpin_nameless() {
  for (auto next = pinned_.begin(); next != pinned_.end();) {
    const auto& [inode, pinned] = *next++;
    struct stat facts {};
    if (fstat(pinned.place.get(), &facts) == 0 && facts.st_nlink == 0) watch(inode);
  }
}

// If the pin was the last reference, closing it frees the file, and the watch reports that at once.
void LiveInodes::watch(uint64_t inode) {
  const auto entry = pinned_.extract(inode);
  const auto& [file, place] = entry.mapped();
  Share& share = shares_.at(file.share);
  --share.pins;
  struct stat facts {};
  const int number = inotify_add_watch(
      inotify_.get(), fmt::format("/proc/self/fd/{}", place.get()).c_str(), IN_DELETE_SELF);
  // An administrator may have given the file away. No tenant can do that.
  if (number < 0 || fstat(place.get(), &facts) != 0) {
    --share.files;
    return;
  }
  watches_[number] = {file.tenant, file.share, inode};
  watched_inodes_.insert(inode);
  // A file that has been removed grows no further.
  const uint64_t size = facts.st_nlink > 0 ? file.size : 0;
  watched_bytes_[file.tenant][inode] =
      std::max<uint64_t>(size, facts.st_blocks * 512) + kBytesBesideFile;
}

bool LiveInodes::is_watched(uint64_t inode) {
  read_events();
  return watched_inodes_.contains(inode);
}

uint64_t LiveInodes::bytes_watched(UserId tenant) {
  read_events();
  uint64_t sum = 0;
  for (const auto& [inode, bytes] : watched_bytes_[tenant]) sum += bytes;
  return sum;
}

void LiveInodes::list_watched(UserId tenant, std::unordered_set<uint64_t>& inodes) {
  for (const auto& [inode, bytes] : watched_bytes_[tenant]) inodes.insert(inode);
}

// Any event ends its watch. None carries a name, so all have one size.
void LiveInodes::read_events() {
  if (!inotify_.is_open()) return;
  alignas(inotify_event) std::array<char, 256 * sizeof(inotify_event)> events;
  bool has_lost_some = false;
  for (ssize_t bytes = 0; (bytes = read(inotify_.get(), events.data(), events.size())) > 0;) {
    for (ssize_t offset = 0; offset < bytes; offset += sizeof(inotify_event)) {
      const auto& event = *reinterpret_cast<const inotify_event*>(&events[offset]);
      has_lost_some |= (event.mask & IN_Q_OVERFLOW) != 0;
      if (const auto found = watches_.find(event.wd); found != watches_.end()) forget(found);
    }
  }
  if (has_lost_some) forget_lost_watches();
}

// The kernel's queue of events is short, but it lists the watches that remain.
void LiveInodes::forget_lost_watches() {
  constexpr std::string_view kPrefix = "inotify wd:";
  std::unordered_set<int> remaining;
  std::ifstream list(fmt::format("/proc/self/fdinfo/{}", inotify_.get()));
  for (std::string line; std::getline(list, line);) {
    if (line.starts_with(kPrefix)) {
      remaining.insert(std::strtol(&line[kPrefix.size()], nullptr, 16));
    }
  }
  for (auto next = watches_.begin(); next != watches_.end();) {
    next = remaining.contains(next->first) ? std::next(next) : forget(next);
  }
}

LiveInodes::Watches::iterator LiveInodes::forget(Watches::iterator watch) {
  const Watched& gone = watch->second;
  --shares_.at(gone.share).files;
  watched_inodes_.erase(gone.inode);
  watched_bytes_[gone.tenant].erase(gone.inode);
  return watches_.erase(watch);
}

}  // namespace weft
