#include "profiler_event.h"

#include <mutex>
#include <set>
#include <utility>

#include "interpreter.h"
#include "threads.h"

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

struct OpenEvents {
  std::mutex mutex;
  std::set<ProfilerEvent*> events;
};

}  // namespace

ProfilerEvent::ProfilerEvent(std::function<void()> end)
    : end_(std::move(end)), profiler_(profiler_of_this_thread()) {
  auto& [mutex, events] = of_this_process<OpenEvents>();
  const std::lock_guard lock(mutex);
  events.insert(this);
}

ProfilerEvent::~ProfilerEvent() {
  auto& [mutex, events] = of_this_process<OpenEvents>();
  const std::lock_guard lock(mutex);
  events.erase(this);
}

void ProfilerEvent::end_all() {
  const ProfilerStateBase* const own = profiler_of_this_thread();
  auto& [mutex, events] = of_this_process<OpenEvents>();
  const std::lock_guard lock(mutex);
  for (ProfilerEvent* event : events) {
    if (event->profiler_ == own) event->end_if_running();
  }
}

void ProfilerEvent::end() {
  const std::lock_guard lock(of_this_process<OpenEvents>().mutex);
  end_if_running();
}

void ProfilerEvent::release() {
  end();
  interpreter::with_gil([this] { end_ = nullptr; });  // The profiler may hold Python's objects.
}

void ProfilerEvent::end_if_running() {
  if (std::exchange(has_ended_, true)) return;
  if (profiler_ == nullptr || ProfilerState::is_running(*profiler_)) end_();
}

}  // namespace weft::pytorch
