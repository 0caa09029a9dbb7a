#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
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

// Counts the calls on a state directory that have returned, which is all that shows that its disk
// works.
struct DiskSteps {
  std::atomic<uint64_t> of_jobs = 0;
  std::atomic<uint64_t> of_syncs = 0;
};

// Syncs whatever has changed. All who ask while one sync runs share the next.
//
// The kernel takes in gigabytes at once, and a sync of those would look like one that hangs. So
// writes wait while more is unsynced than the disk has lately saved in a second or two.
class Syncer {
 public:
  explicit Syncer(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // A file that was written to, or a folder whose entries changed. The first may wait for the
  // disk, so that files which await a sync do not use up the process's descriptors.
  void note_file(const std::shared_ptr<Descriptor>& file);
  void note_folder(const std::shared_ptr<Descriptor>& folder);

  // To be called before each write. It may wait for the disk.
  void admit(uint64_t bytes);

  const std::shared_ptr<DiskSteps>& steps() const { return steps_; }

  void start(std::shared_ptr<std::promise<Status>> outcome);

 private:
  using Clock = std::chrono::steady_clock;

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
    uint64_t bytes = 0;
    Clock::time_point first_write;
    std::vector<std::shared_ptr<std::promise<Status>>> outcomes;
  };

  void run_next();
  Status sync(const Batch& batch);
  void note_step();
  void fit_window(const Batch& batch);
  Status sync_folders(const Folders& folders);
  Status sync_all_folders();
  Status sync_file_system() const;
  std::filesystem::path mark_of_doubt() const;
  Error doubt_folders(const Error& cause);

  static constexpr uint64_t kLeastWindow = 2 << 20;
  static constexpr uint64_t kMostWindow = 128 << 20;

  const std::filesystem::path directory_;
  const std::shared_ptr<DiskSteps> steps_ = std::make_shared<DiskSteps>();

  // Only for the thread that changes the directory.
  std::map<int, std::shared_ptr<Descriptor>> files_;
  Folders folders_;
  uint64_t bytes_written_ = 0;     // Since the last start().
  Clock::time_point first_write_;  // Of those.

  std::mutex mutex_;
  std::unique_ptr<Batch> next_;
  std::condition_variable has_synced_;
  size_t files_in_batches_ = 0;
  uint64_t bytes_in_batches_ = 0;
  uint64_t window_ = kLeastWindow;  // While the batches hold this much, writes wait.

  // The worker's alone.
  bool is_first_ = true;
  bool owes_mark_ = false;
  Status health_;
  Clock::time_point last_step_;
  std::chrono::duration<double> longest_step_{};  // Of the batch in hand.

  Worker worker_;  // Last, so that it stops first.
};

}  // namespace weft
