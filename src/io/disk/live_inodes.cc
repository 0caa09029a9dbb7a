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
#include <utility>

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

LiveInodes::LiveInodes(fs::path notes)
    : most_watches_(read_most_watches()), most_pins_(count_most_pins()), notes_(std::move(notes)) {}

bool LiveInodes::has_room_for(UserId share) {
  read_events();
  const size_t taken = pinned_.size() + watches_.size();
  return is_within_share(share, shares_[share].files,
                         most_watches_ - std::min(most_watches_, taken));
}

void LiveInodes::pin(File file) {
  const uint64_t inode = file.inode;
  if (pinned_.contains(inode) || is_watched(inode)) return;
  Descriptor place(open(file.first_name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  // Its second name still counts it until it is removed.
  if (!open_inotify() || !place.is_open()) return;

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

// An earlier daemon's file has no pin. Its second name serves instead, though some kernels then
// report its end at once.
bool LiveInodes::unlink_and_watch(UserId tenant, const fs::path& second_name, uint64_t inode) {
  const bool is_pinned = pinned_.contains(inode);
  Descriptor place(is_pinned ? -1 : open(second_name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (unlink(second_name.c_str()) != 0) return false;
  is_pinned ? watch(inode) : start_watch({tenant, tenant, inode}, std::move(place));
  return true;
}

void LiveInodes::unpin_nameless() {
  for (auto next = pinned_.begin(); next != pinned_.end();) {
    const auto& [inode, pinned] = *next++;
    struct stat facts {};
    if (fstat(pinned.place.get(), &facts) == 0 && facts.st_nlink == 0) watch(inode);
  }
}

bool LiveInodes::open_inotify() {
  if (!inotify_.is_open()) inotify_ = Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  return inotify_.is_open();
}

void LiveInodes::watch(uint64_t inode) {
  const auto entry = pinned_.extract(inode);
  auto& [file, place] = entry.mapped();
  Share& share = shares_.at(file.share);
  --share.pins;
  --share.files;
  start_watch({file.tenant, file.share, inode, file.size}, std::move(place));
}

void LiveInodes::start_watch(Watched file, Descriptor place) {
  struct stat facts {};
  if (!open_inotify() || fstat(place.get(), &facts) != 0) return;
  const int number = inotify_add_watch(
      inotify_.get(), fmt::format("/proc/self/fd/{}", place.get()).c_str(), IN_DELETE_SELF);
  // An administrator may have given the file away. No tenant can do that.
  if (number < 0 || watches_.contains(number)) return;
  read_events();  // Its number may be that of a file whose end has not been read yet.
  // A file that has been removed grows no further.
  file.bytes = std::max<uint64_t>(facts.st_nlink > 0 ? file.bytes : 0, facts.st_blocks * 512);
  ++shares_[file.share].files;
  watches_[number] = file;
  watched_inodes_.insert(file.inode);
  watched_bytes_[file.tenant][file.inode] = file.bytes + kBytesBesideFile;
  // If that was the last reference, closing it frees the file, and the watch reports that at once.
  place = {};
  read_events();
  if (watches_.contains(number)) notes_.add(file);
}

std::map<UserId, std::unordered_set<uint64_t>> LiveInodes::list_missing() {
  read_events();
  std::map<UserId, std::unordered_set<uint64_t>> inodes;
  for (const auto& [inode, file] : missing_) inodes[file.tenant].insert(inode);
  return inodes;
}

void LiveInodes::note_found(uint64_t inode, Descriptor place) {
  read_events();
  const auto found = missing_.extract(inode);
  if (!found) return;
  notes_.remove(found.mapped());
  if (place.is_open()) start_watch(found.mapped(), std::move(place));
}

bool LiveInodes::is_watched(uint64_t inode) {
  read_events();
  return watched_inodes_.contains(inode);
}

uint64_t LiveInodes::bytes_watched(UserId tenant) {
  read_events();
  uint64_t sum = 0;
  for (const auto& [inode, file] : missing_) {
    if (file.tenant == tenant) sum += file.bytes + kBytesBesideFile;
  }
  if (sum > 0) least_bytes_used_ = std::min(least_bytes_used_, notes_.bytes_used());
  sum = std::min(sum, least_bytes_used_);
  for (const auto& [inode, bytes] : watched_bytes_[tenant]) sum += bytes;
  return sum;
}

void LiveInodes::list_watched(UserId tenant, std::unordered_set<uint64_t>& inodes) {
  for (const auto& [inode, bytes] : watched_bytes_[tenant]) inodes.insert(inode);
  for (const auto& [inode, file] : missing_) {
    if (file.tenant == tenant) inodes.insert(inode);
  }
}

// Any event ends its watch. None carries a name, so all have one size.
void LiveInodes::read_events() {
  if (!std::exchange(has_read_notes_, true)) {
    for (const Watched& file : notes_.read()) missing_[file.inode] = file;
  }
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
