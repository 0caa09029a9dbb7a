#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "core/base/disk.h"
#include "io/descriptor.h"
#include "io/worker.h"

namespace weft {

// Syncs whatever has changed. All who ask while one sync runs share the next.
class Syncer {
 public:
  explicit Syncer(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // A file that was written to, or a folder whose entries changed.
  void note_file(const std::shared_ptr<Descriptor>& file);
  void note_folder(const std::shared_ptr<Descriptor>& folder);

  void start(std::shared_ptr<std::promise<Status>> outcome);

 private:
  // Senders' names decide how many folders change, so only a few are kept open. With more, the
  // whole file system is synced. They are known by inode, since a consumer may move one away.
  struct Folders {
    std::map<ino_t, std::shared_ptr<Descriptor>> open;
    bool are_too_many = false;

    void add(ino_t inode, const std::shared_ptr<Descriptor>& folder);
  };

  struct Batch {
    std::map<int, std::shared_ptr<Descriptor>> files;
    Folders folders;
    std::vector<std::shared_ptr<std::promise<Status>>> outcomes;
  };

  void run_next();
  Status sync(const Batch& batch);
  Status sync_all_folders() const;
  Status sync_file_system() const;
  Error failure() const;

  const std::filesystem::path directory_;

  // Only for the thread that changes the directory.
  std::map<int, std::shared_ptr<Descriptor>> files_;
  Folders folders_;

  std::mutex mutex_;
  std::unique_ptr<Batch> next_;

  // The worker's alone.
  bool is_first_ = true;
  Status health_;

  Worker worker_;  // Last, so that it stops first.
};

}  // namespace weft
