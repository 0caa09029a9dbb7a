#include "result_future.h"

#include <thread>

namespace weft::pytorch {
namespace {

constexpr Seconds kLeisure{0.02};

// Most calls are waited for at once, which completes their futures with no thread's help. This
// follows those that are left after a while.
class Stragglers {
 public:
  void add(std::shared_ptr<ResultFuture> future, std::shared_ptr<Task> task) {
    const std::lock_guard lock(mutex_);
    while (!latest_.empty() && latest_.back().first->is_complete()) latest_.pop_back();
    latest_.emplace_back(std::move(future), std::move(task));
    if (!std::exchange(has_thread_, true)) run_apart([this] { follow_until_none_come(); });
  }

 private:
  using Calls = std::vector<std::pair<std::shared_ptr<ResultFuture>, std::shared_ptr<Task>>>;

  void follow_until_none_come() {
    for (;;) {
      std::this_thread::sleep_for(kLeisure);
      std::unique_lock lock(mutex_);
      const Calls calls = std::exchange(latest_, {});
      has_thread_ = !calls.empty();
      if (!has_thread_) return;
      lock.unlock();
      for (const auto& [future, task] : calls) {
        if (!future->is_complete()) future->follow(task);
      }
    }
  }

  std::mutex mutex_;
  Calls latest_;
  bool has_thread_ = false;
};

}  // namespace

void ResultFuture::complete(const Task& task) {
  if (is_complete_.exchange(true)) return;
  using enum c10d::WorkResult;
  const c10d::WorkResult failure = task.has_timed_out() ? TIMEOUT : COMM_ERROR;
  future_->markCompleted(static_cast<int64_t>(task.failure() ? failure : SUCCESS));
}

void ResultFuture::follow(const std::shared_ptr<Task>& task) {
  task->on_end([self = shared_from_this(), task] { self->complete(*task); });
}

void ResultFuture::follow_at_leisure(const std::shared_ptr<Task>& task) {
  of_this_process<Stragglers>().add(shared_from_this(), task);
}

}  // namespace weft::pytorch
