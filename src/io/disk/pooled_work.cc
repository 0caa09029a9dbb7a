#include "io/disk/pooled_work.h"

#include <algorithm>
#include <deque>
#include <mutex>

namespace weft {
namespace {

// The order in which the steps of all jobs have begun and ended.
class StepLog {
 public:
  uint64_t begin() { return ++begun_; }

  void end(uint64_t step) {
    const std::lock_guard lock(mutex_);
    // Whoever counts a step that began after this one counts this one too, which is newer news.
    while (!endings_.empty() && endings_.back().step > step) endings_.pop_back();
    endings_.push_back({step, ++ended_});
    if (endings_.size() > kMostEndings) endings_.pop_front();
  }

  // Which ending was the last of a step that began no later than `step`. 0 if that was long ago.
  uint64_t last_ending_up_to(uint64_t step) {
    const std::lock_guard lock(mutex_);
    const auto later = std::ranges::upper_bound(endings_, step, {}, &Ending::step);
    return later == endings_.begin() ? 0 : std::prev(later)->number;
  }

 private:
  static constexpr size_t kMostEndings = 4096;

  struct Ending {
    uint64_t step;
    uint64_t number;
  };

  std::atomic<uint64_t> begun_ = 0;
  std::mutex mutex_;
  uint64_t ended_ = 0;
  std::deque<Ending> endings_;  // Both fields grow from each to the next.
};

// Never destroyed, because a job may still use it while the process exits.
StepLog& step_log() {
  static auto* const log = new StepLog();
  return *log;
}

thread_local PooledWork* work_of_this_thread = nullptr;

}  // namespace

PooledWork::Turn::Turn(PooledWork& work) {
  work_of_this_thread = &work;
  work.step_ = step_log().begin();
}

PooledWork::Turn::~Turn() {
  step_log().end(work_of_this_thread->step_.exchange(kWaiting));
  work_of_this_thread = nullptr;
}

void PooledWork::note_step() {
  if (work_of_this_thread == nullptr) return;
  step_log().end(work_of_this_thread->step_.exchange(step_log().begin()));
}

uint64_t PooledWork::progress() const {
  return step_log().last_ending_up_to(step_);
}

}  // namespace weft
