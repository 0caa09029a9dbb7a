#include "io/disk/syncer.h"

#include <fcntl.h>

#include "io/disk/whole_io.h"

namespace weft {

namespace fs = std::filesystem;

void Syncer::start(std::shared_ptr<std::promise<Status>> outcome) {
  const std::lock_guard lock(mutex_);
  if (!next_) {
    next_ = std::make_unique<Batch>();
    worker_.add([this] {
      run_next();
      return true;
    });
  }
  next_->descriptors.insert(files_.begin(), files_.end());
  for (const auto& [name, folder] : folders_) next_->descriptors.try_emplace(folder->get(), folder);
  files_.clear();
  folders_.clear();
  next_->outcomes.push_back(std::move(outcome));
}

void Syncer::run_next() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<Batch> batch = std::move(next_);
  lock.unlock();
  if (health_) health_ = sync(*batch);
  for (const auto& outcome : batch->outcomes) outcome->set_value(health_);
}

Status Syncer::sync(const Batch& batch) {
  // Only a hint, which lets the device work on all the files at once.
  for (const auto& [number, owner] : batch.descriptors) {
    ::sync_file_range(number, 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  for (const auto& [number, owner] : batch.descriptors) {
    if (::fdatasync(number) == 0) continue;
    Error error = disk_error("sync", directory_);
    error.message += "; mend the disk, then restart this node";
    return error;
  }
  return std::exchange(is_first_, false) ? sync_all_folders() : Status();
}

// An earlier incarnation of this node may have died between a rename and its sync. Files need no
// such care, since opening one counts as changing it.
Status Syncer::sync_all_folders() const {
  std::vector<fs::path> folders = {directory_, directory_ / ".."};
  std::error_code error;
  fs::recursive_directory_iterator entry(directory_, fs::directory_options::skip_permission_denied,
                                         error);
  for (; !error && entry != fs::end(entry); entry.increment(error)) {
    std::error_code vanished;
    if (entry->is_directory(vanished) && !entry->is_symlink(vanished)) folders.push_back(*entry);
  }
  for (const fs::path& path : folders) {
    const Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (folder.is_open() && ::fsync(folder.get()) != 0) return disk_error("sync", path);
  }
  return {};
}

}  // namespace weft
