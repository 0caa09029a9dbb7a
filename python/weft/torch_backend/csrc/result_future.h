#pragma once

#include <torch/csrc/distributed/c10d/Work.hpp>

#include "task.h"

namespace weft::pytorch {

// What Work::getFutureResult() gives. PyTorch's flight recorder learns from it that a call has
// completed, and asks for one for every call.
class ResultFuture : public std::enable_shared_from_this<ResultFuture> {
 public:
  const c10::intrusive_ptr<c10::ivalue::Future>& get() const { return future_; }

  // Once the task has ended. Whichever thread comes first runs the future's callbacks.
  void complete(const Task& task);
  bool is_complete() const { return is_complete_; }

  // Both have it completed although nobody waits. The first wakes two threads at the end. The
  // second does so only if the task lasts, and may be some 20 ms late.
  void follow(const std::shared_ptr<Task>& task);
  void follow_at_leisure(const std::shared_ptr<Task>& task);

 private:
  const c10::intrusive_ptr<c10::ivalue::Future> future_ =
      c10::make_intrusive<c10::ivalue::Future>(c10::IntType::get());
  std::atomic<bool> is_complete_ = false;
};

}  // namespace weft::pytorch
