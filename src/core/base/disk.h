#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "core/base/digest.h"
#include "core/base/result.h"
#include "core/base/time.h"
#include "core/base/users.h"

namespace weft {

// The last progress of work that there is none of.
inline constexpr Instant kNoProgress = Instant::min();

// Work that a disk does while its node goes on. If the task is dropped, the work is either done in
// its turn or not at all, and the same goes for a node that dies.
template <typename Value>
class DiskTask {
 public:
  virtual ~DiskTask() = default;

  // When to poll next.
  virtual Instant deadline() const = 0;

  // Nothing until the work is over. Not to be called again after that.
  virtual std::optional<Result<Value>> poll(Instant now) = 0;

  // When the disk last got a piece of this work done, or of work that this waits behind; until
  // then, when the task began. Work that came later never counts. So this tells a disk that is
  // slow or busy from a call that hangs.
  virtual Instant last_progress(Instant now) = 0;
};

template <typename Value>
using DiskTaskOf = std::unique_ptr<DiskTask<Value>>;
using SyncTask = DiskTaskOf<std::monostate>;
using DigestTask = DiskTaskOf<Digest>;

// By the clock that a disk stamps its files with. It goes on across restarts, but may be set wrong.
using CalendarTime = std::chrono::sys_time<std::chrono::nanoseconds>;

struct FileFacts {
  uint64_t size = 0;
  uint64_t version = 0;   // Differs if the file was replaced or changed. Never 0.
  uint64_t inode = 0;     // No two files that exist at once share it. A rename keeps it.
  CalendarTime modified;  // When its bytes last changed.
  UserId owner = 0;
  uint64_t device = 0;  // Its file system's number, which a reboot may change.
};

// An open file. Anybody may hold it, drop it or ask for its digest, none of which waits. The other
// calls may block for any length of time, so they are only for a job: see Disk.
class File {
 public:
  virtual ~File() = default;

  // All of the bytes, or an error.
  virtual Status read(uint64_t offset, std::span<std::byte> bytes) = 0;
  virtual Status write(uint64_t offset, std::span<const std::byte> bytes) = 0;

  virtual Status resize(uint64_t size) = 0;
  virtual Result<FileFacts> facts() = 0;
  virtual DigestTask digest(Instant now) = 0;

  // Has the next sync cover what other programs have written to a file of the state directory.
  virtual void include_in_next_sync() {}

  // Whether every write by a program gives it a new version, however soon after the last.
  virtual bool stamps_every_write() { return true; }
};

// Gives the names of some more of a folder's files, in no order, and fewer than `most` only at the
// end. A file that comes or goes meanwhile may be left out. It may block, and is for jobs.
using Listing = std::function<std::vector<std::string>(size_t most)>;

// A node's state directory, as a job sees it. Every call may block.
//
// A change is visible at once and survives the death of the process. A power cut may undo any
// change, or any part of a write, unless a sync that began after it has succeeded. Only a rename
// is never half done. A write whose sync has failed may still read back, even in a later process,
// but no later sync covers it. So what is read is known to be durable only once it has been written
// again and synced.
//
// Names are relative, such as "received/step9/weights", and never lead out of the directory, not
// through symbolic links either. Folders come into being as they are needed.
class Directory {
 public:
  virtual ~Directory() = default;

  // For reading and writing. Makes an empty file if there is none.
  virtual Result<std::unique_ptr<File>> open(const std::string& name) = 0;

  // Fails if there is no such file.
  virtual Result<std::unique_ptr<File>> open_to_read(const std::string& name) = 0;

  // An error means that the disk cannot tell.
  virtual Result<bool> exists(const std::string& name) = 0;

  // Nothing unless a regular file has that name.
  virtual Result<std::optional<FileFacts>> look_up(const std::string& name) = 0;

  // Replaces any file called `to`.
  virtual Status rename(const std::string& from, const std::string& to) = 0;

  // The same, but leaves `to` as it was unless `from` has that version. A disk that other programs
  // reach may also watch what they do between the test and the rename.
  enum class Renamed { kNo, kUnwatched, kUnchanged };
  virtual Result<Renamed> rename_if_unchanged(const std::string& from, uint64_t version,
                                              const std::string& to);

  // Succeeds if there is no such file.
  virtual Status remove(const std::string& name) = 0;

  // The files directly inside a folder, sorted, without the folder's name.
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;

  // The same files, for a folder that may have too many to hold in memory. It ends early if the
  // folder cannot be read.
  virtual Listing browse(const std::string& folder);

  // For a file that is to grow to `size` and then move into a tenant's `folder`: lets that tenant
  // read it, and use the folder. Fails if the tenant would then have more than its share of the
  // disk. A disk that has no users does nothing.
  virtual Status assign(const std::string& /*name*/, UserId /*tenant*/,
                        const std::string& /*folder*/, uint64_t /*size*/) {
    return {};
  }

  // For a tenant's transfer that leaves a record, but no file that was assigned. With `may_refuse`
  // it fails if that tenant's records have taken its share of the disk.
  virtual Status charge_record(UserId /*tenant*/, bool /*may_refuse*/) { return {}; }
};

// Applications' files anywhere on the machine, as a job sees them. Every call may block.
class Sources {
 public:
  virtual ~Sources() = default;

  // For reading only. The error is kUnavailable if this node lacks the permission.
  virtual Result<std::unique_ptr<File>> open_source(const std::string& path) = 0;
};

// All that a node may ask of its disk once it runs. Nothing here waits, so a disk that is slow or
// stuck holds up only those who need it.
//
// Work is given as a job: a function that makes blocking calls and returns a Result. It runs later
// and on another thread, so it must own all that it uses: it captures values, never `this`.
// `bytes` is how much it moves, from which a simulated disk reckons its time.
class Disk {
 public:
  virtual ~Disk() = default;

  // Jobs on the state directory run one at a time, in the order in which they were given.
  template <typename Job>
  auto run(Instant now, Job job, uint64_t bytes = 0) {
    return typed<Directory>(std::move(job),
                            [&](auto erased) { return start(std::move(erased), bytes, now); });
  }

  // Jobs on sources run in any order, and one that hangs holds up no other.
  template <typename Job>
  auto run_on_sources(Instant now, Job job, uint64_t bytes = 0) {
    return typed<Sources>(std::move(job), [&](auto erased) {
      return start_on_sources(std::move(erased), bytes, now);
    });
  }

  // Makes the changes of all earlier jobs durable. Once one has failed, all do until the node
  // restarts: the kernel reports a lost write only once, and perhaps to the wrong task.
  virtual SyncTask sync(Instant now) = 0;

  virtual CalendarTime calendar_time(Instant now) = 0;

  // For the receipt of a delivery: later than any before it, even if the clock has been set back.
  // Only copies go by that order, so a disk that nobody copies need not keep it.
  virtual CalendarTime next_receipt_time(Instant now) { return calendar_time(now); }

  // Whether a source can change and keep its version, as with coarse time stamps.
  virtual bool may_hide_changes() const { return true; }

  // The exception, for a node that is starting and has no packets to serve yet: as run(), but waits
  // a moment for the job. Unless the disk is hung or very slow, the task is over at its first poll.
  template <typename Job>
  auto run_at_start(Instant now, Job job) {
    return typed<Directory>(std::move(job),
                            [&](auto erased) { return start_and_wait(std::move(erased), now); });
  }

 private:
  template <typename Value>
  class JobTask;

  virtual SyncTask start(std::function<void(Directory&)> job, uint64_t bytes, Instant now) = 0;
  virtual SyncTask start_and_wait(std::function<void(Directory&)> job, Instant now) = 0;
  virtual SyncTask start_on_sources(std::function<void(Sources&)> job, uint64_t bytes,
                                    Instant now) = 0;

  template <typename Value>
  static Value value_of(const Result<Value>&);

  // Holds a job's typed result, since `launch` takes only untyped functions.
  template <typename Place, typename Job, typename Launch>
  static auto typed(Job job, Launch launch) {
    using Value = decltype(value_of(job(std::declval<Place&>())));
    auto outcome = std::make_shared<std::optional<Result<Value>>>();
    SyncTask task =
        launch([outcome, job = std::move(job)](Place& place) { *outcome = job(place); });
    return DiskTaskOf<Value>(std::make_unique<JobTask<Value>>(std::move(task), outcome));
  }
};

template <typename Value>
class Disk::JobTask final : public DiskTask<Value> {
 public:
  JobTask(SyncTask task, std::shared_ptr<std::optional<Result<Value>>> outcome)
      : task_(std::move(task)), outcome_(std::move(outcome)) {}

  Instant deadline() const override { return task_->deadline(); }
  std::optional<Result<Value>> poll(Instant now) override {
    if (!task_->poll(now)) return std::nullopt;
    return std::move(*outcome_);
  }
  Instant last_progress(Instant now) override { return task_->last_progress(now); }

 private:
  SyncTask task_;
  std::shared_ptr<std::optional<Result<Value>>> outcome_;
};

// The outcome of a task if it is over, and then the task is let go. A null task has none.
template <typename Value>
std::optional<Result<Value>> take_outcome(DiskTaskOf<Value>& task, Instant now) {
  std::optional<Result<Value>> outcome = task ? task->poll(now) : std::nullopt;
  if (outcome) task.reset();
  return outcome;
}

// When to poll the first of some tasks, any of which may be null.
template <typename... Tasks>
Instant earliest_deadline(const Tasks&... tasks) {
  return std::min({(tasks ? tasks->deadline() : kNever)...});
}

// The last progress of any of some tasks, any of which may be null.
template <typename... Tasks>
Instant latest_progress(Instant now, const Tasks&... tasks) {
  return std::max({(tasks ? tasks->last_progress(now) : kNoProgress)...});
}

// Whether a name keeps to its directory: no empty part, no "." or "..", no control character.
bool is_contained_name(const std::string& name);

}  // namespace weft
