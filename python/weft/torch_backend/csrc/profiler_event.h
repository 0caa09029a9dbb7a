#pragma once

#include <torch/csrc/profiler/orchestration/observer.h>

#include <functional>

namespace weft::pytorch {

// A call's event in torch.profiler. Stopping the profiler frees it, also before the call has ended.
class ProfilerEvent {
 public:
  // On the thread that has just begun the event. `end` keeps that thread's profiler in memory.
  explicit ProfilerEvent(std::function<void()> end);
  ProfilerEvent(const ProfilerEvent&) = delete;
  ProfilerEvent& operator=(const ProfilerEvent&) = delete;
  ~ProfilerEvent();

  // For a thread that is about to stop its profiler, so that no other ends an event meanwhile.
  static void end_all();

  // Ends it, unless that has been done or the profiler has stopped.
  void end();

  // The same, and lets go of it. That would end it too, in any profiler that the thread has, so
  // this must be called last, on a thread that has none.
  void release();

 private:
  void end_if_running();

  std::function<void()> end_;
  const torch::profiler::impl::ProfilerStateBase* profiler_;  // Null if another observes the call.
  bool has_ended_ = false;
};

}  // namespace weft::pytorch
