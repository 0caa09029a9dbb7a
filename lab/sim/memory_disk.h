#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/base/disk.h"
#include "core/base/random.h"
#include "core/base/rate.h"
#include "core/base/ring.h"
#include "lab/sim/contents.h"

namespace weft {

// A disk for simulated time and for tests, which loses and reorders as much as the interface
// allows. It survives restarts of its node. Each job holds its own deadline, so nothing has to
// advance the disk's time.
//
// Tests may also use it as a Directory, at any time, as another process could.
class MemoryDisk final : public Disk, public Directory, public Sources {
 public:
  struct Timing {
    Duration sync = 200us;
    Rate digest = Rate::from_bits_per_second(160e9);
    Duration access = 2us;  // For each job, and then its bytes at the following rate.
    Rate transfer = Rate::from_bits_per_second(3200e9);
  };
  using Snapshot = std::map<std::string, Contents>;

  // A rename is shown twice: just before readers see it, and just before it becomes durable.
  struct Renaming {
    const std::string& to;
    const Contents& contents;
    const Contents* replaced;  // Null if the name is free.
    bool is_durable;
  };

  MemoryDisk() = default;
  explicit MemoryDisk(Timing timing) : timing_(timing) {}

  Result<std::unique_ptr<File>> open(const std::string& name) override;
  Result<std::unique_ptr<File>> open_to_read(const std::string& name) override;
  Result<std::unique_ptr<File>> open_source(const std::string& path) override;
  Result<bool> exists(const std::string& name) override;
  Result<std::optional<FileFacts>> look_up(const std::string& name) override;
  bool may_hide_changes() const override { return may_hide_changes_; }
  void distrust_versions() { may_hide_changes_ = true; }
  CalendarTime calendar_time(Instant now) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& name) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  SyncTask sync(Instant now) override;

  // For the jobs that are given from now on.
  void set_timing(Timing timing) { timing_ = timing; }

  // No job that is given from now on, nor any hashing, gets anywhere before `until`.
  void hang_directory(Instant until) { directory_busy_until_ = directory_hung_until_ = until; }
  void hang_sources(Instant until) { sources_hung_until_ = until; }

  // Makes or changes an application's file. No fault of the state directory touches it.
  void put_source(const std::string& path, Contents contents);

  // What a reader would see now, and what is certain to survive a power cut. Null if no such file.
  const Contents* find(const std::string& name) const;
  const Contents* find_durable(const std::string& name) const;

  std::vector<std::string> paths_under(const std::string& prefix) const;

  void watch_renames(std::function<void(const Renaming&)> watcher) {
    watcher_ = std::move(watcher);
  }

  // Shows all work as it is given: how long from now it begins, and when it ends.
  void watch_work(std::function<void(Duration begins, Duration ends)> watcher) {
    work_watcher_ = std::move(watcher);
  }

  // What somebody else does in the state directory, at any time. Each is durable at once, together
  // with all earlier changes. A file that is open stays so when it loses its name.
  void create_from_outside(const std::string& name, Contents contents);
  void overwrite_from_outside(const std::string& name, Contents contents);
  void remove_from_outside(const std::string& name);

  // Sets a file's time back, as `touch` can. As on a real disk, that gives it a new version.
  void age(const std::string& name, std::chrono::hours time);

  // These four are for when the node is dead: it must hold no file and no task.
  void
  fail_writeback();  // As after a failed sync: unsynced writes read back, and no sync saves them.
  void cut_power(Random& random);  // Each unsynced change is kept, lost or torn.
  void restore(const Snapshot& snapshot);
  void wipe() { restore({}); }

  Snapshot snapshot() const;

  // Writes fail once the files' sizes would add up to more.
  void set_capacity(uint64_t bytes) { capacity_ = bytes; }

 private:
  class OpenFile;
  class Sync;
  class Task;
  class SlowDigest;

  // When some work is done, of which a disk shows each piece as progress.
  struct Span {
    Instant begins;
    Instant ends;
    uint64_t bytes = 0;

    Instant last_progress(Instant now) const;
  };

  struct Job {
    Instant done;
    std::function<void()> work;  // Null once it has run.
  };

  struct Inode {
    Contents visible;
    Contents durable;
    uint64_t version = 0;
    uint64_t number = version;
    CalendarTime modified;

    FileFacts facts() const { return {visible.size(), version, number, modified}; }
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  struct Change {
    enum Kind : uint8_t { kWrite, kResize, kMove } kind = kWrite;
    std::shared_ptr<Inode> inode;
    uint64_t offset = 0;  // Or the new size.
    Contents::Piece piece;
    std::string from;  // Empty when a file is made.
    std::string to;    // Empty when it is removed.
  };

  SyncTask start(std::function<void(Directory&)> job, uint64_t bytes, Instant now) override;
  SyncTask start_and_wait(std::function<void(Directory&)> job, Instant now) override;
  SyncTask start_on_sources(std::function<void(Sources&)> job, uint64_t bytes,
                            Instant now) override;
  SyncTask enqueue(Job job, Instant now);
  Instant last_progress_of_directory(Instant now);
  void show_work(Instant begins, Instant ends, Instant now) const;
  void run_jobs(Instant now);

  static void move(Names& names, const Change& change);
  void move_visibly(std::shared_ptr<Inode> inode, std::string from, std::string to);
  void make_durable(const Change& change);
  void settle(uint64_t changes);
  void settle_all() { settle(settled_changes_ + unsynced_.size()); }
  Status make_room(const Inode& inode, uint64_t size) const;

  Timing timing_;
  uint64_t capacity_ = std::numeric_limits<uint64_t>::max();
  uint64_t last_version_ = 0;
  CalendarTime calendar_;  // The latest time that the disk was told, and a tick for each change.
  Names visible_;
  Names durable_;
  Names sources_;
  Ring<Change> unsynced_;
  uint64_t settled_changes_ = 0;
  std::function<void(const Renaming&)> watcher_;

  Ring<std::weak_ptr<Job>> jobs_;  // On the state directory. Each belongs to its task.
  uint64_t jobs_given_ = 0;
  Ring<Span> spans_;  // Of those jobs, whether or not their tasks have been dropped.
  std::function<void(Duration, Duration)> work_watcher_;
  Instant directory_worked_at_ = kNoProgress;
  Instant directory_busy_until_;
  Instant directory_hung_until_;
  Instant sources_hung_until_;
  bool may_hide_changes_ = false;
};

}  // namespace weft
