#pragma once

#include <torch/csrc/distributed/c10d/Work.hpp>

#include "task.h"

namespace weft::pytorch {

// What Work::getFutureResult() gives. PyTorch's flight recorder learns from it that a call has
// completed, and asks for one for every call.
class ResultFuture {
 public:
  const c10::intrusive_ptr<c10::ivalue::Future>& get() const { return future_; }

  // Once the task has ended. Whichever thread comes first runs the future's callbacks.
  void complete(const Task& task) {
    if (is_complete_.exchange(true)) return;
    using enum c10d::WorkResult;
    const c10d::WorkResult failure = task.has_timed_out() ? TIMEOUT : COMM_ERROR;
    future_->markCompleted(static_cast<int64_t>(task.failure() ? failure : SUCCESS));
  }

 private:
  const c10::intrusive_ptr<c10::ivalue::Future> future_ =
      c10::make_intrusive<c10::ivalue::Future>(c10::IntType::get());
  std::atomic<bool> is_complete_ = false;
};

}  // namespace weft::pytorch
