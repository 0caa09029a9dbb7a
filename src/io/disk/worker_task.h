#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <future>
#include <utility>

#include "core/base/disk.h"

namespace weft {

// Waits for a worker by polling, more rarely the longer it takes. That adds a quarter to the wait
// at most, and spares the event loop and both drivers a second way of waking a node.
template <typename Value>
class WorkerTask final : public DiskTask<Value> {
 public:
  // `interest` is let go with the task, which tells a long job that it may stop. `progress` gives
  // a number that grows whenever the work gets nearer to its end.
  WorkerTask(std::shared_future<Result<Value>> outcome, Instant now, std::shared_ptr<void> interest,
             std::function<uint64_t()> progress)
      : outcome_(std::move(outcome)),
        interest_(std::move(interest)),
        progress_(std::move(progress)),
        progress_seen_(progress_()),
        last_progress_(now),
        start_(now),
        next_look_(now + kShortestWait) {}

  Instant deadline() const override { return next_look_; }

  std::optional<Result<Value>> poll(Instant now) override {
    if (outcome_.wait_for(0s) == std::future_status::ready) return outcome_.get();
    next_look_ = now + std::clamp((now - start_) / 4, kShortestWait, kLongestWait);
    return std::nullopt;
  }

  Instant last_progress(Instant now) override {
    if (const uint64_t progress = progress_(); progress > progress_seen_) {
      progress_seen_ = progress;
      last_progress_ = now;
    }
    return last_progress_;
  }

 private:
  static constexpr Duration kShortestWait = 50us;
  static constexpr Duration kLongestWait = 10ms;

  std::shared_future<Result<Value>> outcome_;
  std::shared_ptr<void> interest_;
  std::function<uint64_t()> progress_;
  uint64_t progress_seen_;
  Instant last_progress_;
  Instant start_;
  Instant next_look_;
};

}  // namespace weft
