#include "client/copiers.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <latch>
#include <memory>
#include <new>

namespace weft::clients {
namespace {

// More threads than this would only wait for the memory.
constexpr size_t kMostThreads = 8;

// A smaller share is copied before a helper could have woken.
constexpr size_t kLeastBytesForEach = 2 << 20;

// A helper may come to it when all is over and the task has gone, and then finds nothing to take.
struct Batch {
  Batch(size_t count, const Copiers::Task& task)
      : count(count), task(task), unfinished(static_cast<ptrdiff_t>(count)) {}

  void work() {
    for (size_t index = next++; index < count; index = next++) {
      if (!has_failed && !task(index)) has_failed = true;
      unfinished.count_down();
    }
  }

  const size_t count;
  const Copiers::Task& task;
  std::atomic<size_t> next = 0;
  std::atomic<bool> has_failed = false;
  std::latch unfinished;
};

}  // namespace

Copiers::Team Copiers::team_for_one_of(size_t ranks) {
  cpu_set_t cores;
  const size_t usable = sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
  return {this, std::clamp<size_t>(usable / ranks, 1, kMostThreads) - 1};
}

bool Copiers::Team::run(size_t count, size_t bytes, const Task& task) const {
  const size_t threads = std::min({helpers + 1, count, bytes / kLeastBytesForEach});
  if (threads <= 1) {
    for (size_t index = 0; index < count; ++index) {
      if (!task(index)) return false;
    }
    return true;
  }
  const auto batch = std::make_shared<Batch>(count, task);
  try {
    const std::lock_guard lock(copiers->mutex_);
    for (size_t helper = 0; helper < threads - 1; ++helper) {
      if (helper == copiers->workers_.size()) copiers->workers_.emplace_back(true);
      copiers->workers_[helper].run_once([batch] { batch->work(); });
    }
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): fewer threads do the work.
  }
  batch->work();
  batch->unfinished.wait();
  return !batch->has_failed;
}

}  // namespace weft::clients
