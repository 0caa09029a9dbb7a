#include "profiler_event.h"

#include <utility>

#include "interpreter.h"

namespace weft::pytorch {
namespace {

using torch::profiler::impl::ProfilerStateBase;

// To stop, a profiler first removes its callback. Only its subclasses may see that.
struct ProfilerState : ProfilerStateBase {
  static bool is_running(const ProfilerStateBase& state) {
    return state.*&ProfilerState::handle_ != 0;
  }
};

const ProfilerStateBase* profiler_of_this_thread() {
  const auto* const state = dynamic_cast<const ProfilerStateBase*>(
      c10::ThreadLocalDebugInfo::get(c10::DebugInfoKind::PROFILER_STATE));
  return state != nullptr && ProfilerState::is_running(*state) ? state : nullptr;
}

}  // namespace

ProfilerEvent::ProfilerEvent(std::function<void()> end)
    : end_(std::move(end)), profiler_(profiler_of_this_thread()) {}

void ProfilerEvent::end() {
  interpreter::with_gil([this] { end_if_running(); });
}

void ProfilerEvent::release() {
  interpreter::with_gil([this] {
    end_if_running();
    end_ = nullptr;
  });
}

void ProfilerEvent::end_if_running() {
  if (std::exchange(has_ended_, true)) return;
  if (profiler_ == nullptr || ProfilerState::is_running(*profiler_)) end_();
}

}  // namespace weft::pytorch
