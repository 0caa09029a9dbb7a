#pragma once

#include <c10/util/ApproximateClock.h>
#include <torch/csrc/profiler/orchestration/observer.h>

#include <functional>
#include <optional>

#include "threads.h"

namespace weft::pytorch {

// A call's event in torch.profiler. Stopping the profiler frees it, also before the call has ended.
class ProfilerEvent {
 public:
  // How much of the call's time went in waiting for peers, if that is known.
  using WaitForPeers = std::function<std::optional<Seconds>()>;

  // On the thread that began the event at `began`, by the profiler's clock. `end` keeps that
  // thread's profiler in memory.
  ProfilerEvent(std::function<void()> end, c10::time_t began, WaitForPeers wait_for_peers);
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
  void add_parts() const;

  std::function<void()> end_;
  const c10::time_t began_;
  const WaitForPeers wait_for_peers_;
  std::shared_ptr<c10::ThreadLocalDebugInfo> thread_state_ = c10::ThreadLocalDebugInfo::current();
  torch::profiler::impl::ProfilerStateBase* profiler_;  // Null if another observes the call.
  bool has_ended_ = false;
};

}  // namespace weft::pytorch
