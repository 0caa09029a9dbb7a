#pragma once

#include "profiler_event.h"
#include "tensors.h"

namespace weft::pytorch {

// A task, as PyTorch sees it.
class Work final : public c10d::Work {
 public:
  // Made before the task, so that the profiler's event covers that whole. `title` is "weft:NAME".
  Work(int rank, c10d::OpType type, const char* title, const Tensors& inputs, Tensors results);
  ~Work() override;

  // `used` are kept for as long as the task may touch them.
  void follow(std::shared_ptr<Task> task, Storages used);

  bool wait(std::chrono::milliseconds timeout = kNoTimeout) override;
  bool isCompleted() override;
  bool isSuccess() const override { return !poll() || !task_->failure(); }
  std::exception_ptr exception() const override;
  int sourceRank() const override;
  Tensors result() override;
  c10::intrusive_ptr<c10::ivalue::Future> getFuture() override;

 private:
  bool poll() const;  // Tells whether it has ended.

  std::shared_ptr<Task> task_;
  std::shared_ptr<ProfilerEvent> event_;
  Tensors results_;
  Storages used_;
};

}  // namespace weft::pytorch
