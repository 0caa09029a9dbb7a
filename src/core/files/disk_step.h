#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "core/base/disk.h"

namespace weft {

// The one disk task that a state machine is waiting for, with the continuation to run when it
// finishes.
class DiskStep {
 public:
  DiskStep() = default;
  DiskStep(const DiskStep&) = delete;

  // `then(value, now)` returns a Status, and may await the next step. It is not called if the task
  // fails: advance() returns that error.
  template <typename Value, typename Then>
  void await(DiskTaskOf<Value> task, Then then) {
    WEFT_CHECK(!is_pending());
    deadline_ = task->deadline();
    last_progress_ = [task = task.get()](Instant now) { return task->last_progress(now); };
    poll_ = [this, task = std::shared_ptr(std::move(task)), then](Instant now) -> Status {
      std::optional<Result<Value>> outcome = task->poll(now);
      deadline_ = outcome ? kNever : task->deadline();
      if (!outcome) return {};
      return outcome->ok() ? then(std::move(**outcome), now) : Status(outcome->error());
    };
  }

  Status advance(Instant now) {
    if (!is_pending()) return {};
    Poll poll = std::exchange(poll_, nullptr);
    Status status = poll(now);
    if (is_pending() && !poll_) poll_ = std::move(poll);
    return status;
  }

  // The task may still run, but nothing hears how it ends.
  void drop() {
    poll_ = nullptr;
    deadline_ = kNever;
  }

  bool is_pending() const { return deadline_ != kNever; }
  Instant deadline() const { return deadline_; }
  Instant last_progress(Instant now) const {
    return is_pending() ? last_progress_(now) : kNoProgress;
  }

 private:
  using Poll = std::function<Status(Instant)>;

  Poll poll_;
  std::function<Instant(Instant)> last_progress_;  // Of the task that `poll_` owns.
  Instant deadline_ = kNever;
};

}  // namespace weft
