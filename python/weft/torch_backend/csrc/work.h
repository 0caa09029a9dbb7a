#pragma once

#include "profiler_event.h"
#include "result_future.h"
#include "tensors.h"

namespace weft::pytorch {

// A task, as PyTorch sees it.
class Work final : public c10d::Work {
 public:
  // Made before the task, so that the profiler's event covers that whole. `title` is "weft:NAME".
  Work(int rank, c10d::OpType type, const char* title, const Tensors& inputs, Tensors results);
  ~Work() override;

  // `used` are kept for as long as the task may touch them. The task is not the whole call if
  // others were started for it too.
  void follow(std::shared_ptr<Task> task, Storages used, bool is_the_whole);

  bool wait(std::chrono::milliseconds timeout = kNoTimeout) override;
  bool isCompleted() override;
  bool isSuccess() const override;
  std::exception_ptr exception() const override;
  int sourceRank() const override;
  Tensors result() override;
  c10::intrusive_ptr<c10::ivalue::Future> getFuture() override;
  c10::intrusive_ptr<c10::ivalue::Future> getFutureResult() override;
  // NOLINTNEXTLINE(modernize-use-override): older versions of PyTorch lack it.
  bool hasFutureResult() const { return is_recorder_asking_ = true; }

 private:
  bool poll() const;  // Tells whether it has ended.

  const c10::time_t began_ = recordFunctionEndCallback_ ? c10::getTime() : 0;
  std::shared_ptr<Task> task_;
  std::shared_ptr<ProfilerEvent> event_;
  const std::shared_ptr<ResultFuture> outcome_ = std::make_shared<ResultFuture>();
  // Only the flight recorder asks whether there is such a future, and it then takes it.
  mutable std::atomic<bool> is_recorder_asking_ = false;
  Tensors results_;
  Storages used_;
};

}  // namespace weft::pytorch
