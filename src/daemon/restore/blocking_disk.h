#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "core/base/disk.h"
#include "io/clock.h"

namespace weft {

// For a daemon that is starting, on a thread without an event loop. It tells of each piece of work
// that is done, so that transfers which wait for it do not take the disk for hung.
class BlockingDisk {
 public:
  BlockingDisk(std::unique_ptr<Disk> disk, std::function<void()> note_progress)
      : disk_(std::move(disk)), note_progress_(std::move(note_progress)) {}

  template <typename Job>
  auto run(Job job) {
    return finish(disk_->run(clock_now(), std::move(job)));
  }

  Status sync() { return finish(disk_->sync(clock_now())); }

  Result<Digest> digest(const std::string& path) {
    const Result<std::unique_ptr<File>> file =
        run([path](Directory& directory) { return directory.open_to_read(path); });
    return file ? finish((*file)->digest(clock_now())) : file.error();
  }

  const std::function<void()>& note_progress() const { return note_progress_; }

 private:
  template <typename Value>
  Result<Value> finish(DiskTaskOf<Value> task) {
    for (Instant progress = kNoProgress;; sleep_until(clock_now() + 50us)) {
      const Instant latest = task->last_progress(clock_now());
      if (std::exchange(progress, latest) != latest) note_progress_();
      if (std::optional<Result<Value>> outcome = task->poll(clock_now())) {
        return std::move(*outcome);
      }
    }
  }

  std::unique_ptr<Disk> disk_;
  std::function<void()> note_progress_;
};

}  // namespace weft
