#include "io/disk/syncer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "io/disk/whole_io.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostFiles = 128;  // Under three times as many are open in all.
constexpr size_t kMostFolders = 128;
constexpr size_t kMostEntriesSearched = 1 << 16;

using Seconds = std::chrono::duration<double>;

// The window holds what the disk saves in the first, and shrinks if one call takes the second. Both
// are well within the default timeout.
constexpr Seconds kWindowTime = 1500ms;
constexpr Seconds kLongStep = 2s;
constexpr double kMostGrowth = 4;

Descriptor open_folder(const fs::path& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

void Syncer::Folders::add(ino_t inode, const std::shared_ptr<Descriptor>& folder) {
  if (open.contains(inode)) return;
  are_too_many |= open.size() == kMostFolders;
  if (!are_too_many) open[inode] = folder;
}

// A file is kept open until it is synced, and work that fails half way asks for no sync.
void Syncer::note_file(const std::shared_ptr<Descriptor>& file) {
  if (files_.size() >= kMostFiles) start(std::make_shared<std::promise<Status>>());
  std::unique_lock lock(mutex_);
  has_synced_.wait(lock, [this] { return files_in_batches_ < 2 * kMostFiles; });
  files_.try_emplace(file->get(), file);
}

void Syncer::note_folder(const std::shared_ptr<Descriptor>& folder) {
  struct stat facts {};
  folders_.are_too_many |= ::fstat(folder->get(), &facts) != 0;
  folders_.add(facts.st_ino, folder);
}

// The disk syncs one half of the window while the other is written.
void Syncer::admit(uint64_t bytes) {
  std::unique_lock lock(mutex_);
  if (bytes_written_ >= window_ / 2) {
    lock.unlock();
    start(std::make_shared<std::promise<Status>>());
    lock.lock();
  }
  has_synced_.wait(lock, [this] { return bytes_in_batches_ < window_; });
  if (bytes_written_ == 0) first_write_ = Clock::now();
  bytes_written_ += bytes;
}

void Syncer::start(std::shared_ptr<std::promise<Status>> outcome) {
  std::unique_lock lock(mutex_);
  const bool is_new = !next_;
  if (is_new) next_ = std::make_unique<Batch>();
  for (const auto& file : files_) files_in_batches_ += next_->files.insert(file).second;
  next_->folders.are_too_many |= folders_.are_too_many;
  for (const auto& [inode, folder] : folders_.open) next_->folders.add(inode, folder);
  if (next_->bytes == 0) next_->first_write = first_write_;
  next_->bytes += bytes_written_;
  bytes_in_batches_ += std::exchange(bytes_written_, 0);
  next_->outcomes.push_back(std::move(outcome));
  lock.unlock();
  files_.clear();
  folders_ = {};
  if (!is_new) return;
  worker_.run_once([this] { run_next(); });
}

void Syncer::run_next() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<Batch> batch = std::move(next_);
  lock.unlock();
  last_step_ = Clock::now();
  longest_step_ = {};
  if (health_) health_ = sync(*batch);
  if (owes_mark_) {
    constexpr int kFlags = O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC;
    owes_mark_ = !Descriptor(::open(mark_of_doubt().c_str(), kFlags, 0600)).is_open();
  }
  note_step();
  // Left to other threads, these would still be open while further files took their places.
  for (const auto& [number, file] : batch->files) {
    // Unlike use_count(), dropping a copy orders the close after other threads' last uses.
    if (std::shared_ptr(file).use_count() == 2) *file = Descriptor();
  }
  lock.lock();
  files_in_batches_ -= batch->files.size();
  bytes_in_batches_ -= batch->bytes;
  fit_window(*batch);
  lock.unlock();
  has_synced_.notify_one();
  for (const auto& outcome : batch->outcomes) outcome->set_value(health_);
}

void Syncer::note_step() {
  const auto before = std::exchange(last_step_, Clock::now());
  longest_step_ = std::max<Seconds>(longest_step_, last_step_ - before);
  ++steps_->of_syncs;
}

// The disk's rate is reckoned from the batch's first write, since an earlier sync may have done
// most of its work. That is too low when the writes came slowly, so only a long call shrinks the
// window. A small batch says little about a large one, so it grows by steps.
void Syncer::fit_window(const Batch& batch) {
  const Seconds age = last_step_ - batch.first_write;
  const double growth = kWindowTime / std::max(age, kWindowTime / kMostGrowth);
  const auto bytes = static_cast<uint64_t>(static_cast<double>(batch.bytes) * growth);
  const uint64_t fitting = std::clamp(bytes, kLeastWindow, kMostWindow);
  window_ = longest_step_ > kLongStep ? std::min(window_, fitting) : std::max(window_, fitting);
}

Status Syncer::sync(const Batch& batch) {
  if (is_first_ && ::access(mark_of_doubt().c_str(), F_OK) == 0) {
    return doubt_folders(
        {ErrorCode::kStorage, "a sync of a folder failed before this node restarted"});
  }
  // Only a hint, which lets the device work on all the files at once.
  for (const auto& [number, owner] : batch.files) {
    ::sync_file_range(number, 0, 0, SYNC_FILE_RANGE_WRITE);
    note_step();
  }
  for (const auto& [number, owner] : batch.files) {
    if (::fdatasync(number) != 0) {
      Error error = disk_error("sync", directory_);
      error.message += "; mend the disk, then restart this node";
      return error;
    }
    note_step();
  }
  const Status synced = sync_folders(batch.folders);
  return synced ? Status() : doubt_folders(synced.error());
}

Status Syncer::sync_folders(const Folders& folders) {
  const bool is_first = std::exchange(is_first_, false);
  if (folders.are_too_many) return sync_file_system();
  for (const auto& [inode, folder] : folders.open) {
    if (::fdatasync(folder->get()) != 0) return disk_error("sync", directory_);
    note_step();
  }
  return is_first ? sync_all_folders() : Status();
}

// An earlier incarnation of this node may have died between a rename and its sync. Files need no
// such care, since what is relied on in them is written again.
//
// Tenants can write here. They may make the search long, cut it short, or turn a folder into a link
// to a file system that cannot be synced, which is no fault of this disk.
Status Syncer::sync_all_folders() {
  std::vector<fs::path> folders = {directory_, directory_ / ".."};
  std::error_code error;
  fs::recursive_directory_iterator entry(directory_, fs::directory_options::skip_permission_denied,
                                         error);
  for (size_t searched = 0; !error && entry != fs::end(entry); entry.increment(error)) {
    if (folders.size() == kMostFolders || ++searched == kMostEntriesSearched) {
      return sync_file_system();
    }
    std::error_code vanished;
    if (entry->is_directory(vanished) && !entry->is_symlink(vanished)) folders.push_back(*entry);
  }
  if (error) return sync_file_system();
  for (const fs::path& path : folders) {
    const Descriptor folder = open_folder(path);
    if (folder.is_open() && ::fsync(folder.get()) != 0 && errno != EINVAL) {
      return disk_error("sync", directory_);
    }
    note_step();
  }
  return {};
}

Status Syncer::sync_file_system() const {
  const Descriptor root = open_folder(directory_);
  if (!root.is_open()) {
    ::sync();  // This needs no descriptor.
    return {};
  }
  return ::syncfs(root.get()) == 0 ? Status() : disk_error("sync", directory_);
}

// Entries that a folder has failed to save still read back, and cannot be written again as a file's
// bytes can. So no sync is believed for as long as the kernel may have them in memory. An empty
// file tells later incarnations. It needs no sync, since it means nothing after a reboot.
fs::path Syncer::mark_of_doubt() const {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return directory_ / ("sync-failed-" + boot);
}

Error Syncer::doubt_folders(const Error& cause) {
  owes_mark_ = true;
  return {cause.code,
          fmt::format("{}; mend the disk and reboot, or else mount it afresh, remove {} "
                      "and restart this node",
                      cause.message, mark_of_doubt().string())};
}

}  // namespace weft
