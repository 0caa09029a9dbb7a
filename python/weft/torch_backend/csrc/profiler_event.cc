#include "profiler_event.h"

#include <torch/csrc/autograd/profiler_kineto.h>

#include <mutex>
#include <set>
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

ProfilerStateBase* profiler_of_this_thread() {
  auto* const state = dynamic_cast<ProfilerStateBase*>(
      c10::ThreadLocalDebugInfo::get(c10::DebugInfoKind::PROFILER_STATE));
  return state != nullptr && ProfilerState::is_running(*state) ? state : nullptr;
}

struct OpenEvents {
  std::mutex mutex;
  std::set<ProfilerEvent*> events;
};

}  // namespace

ProfilerEvent::ProfilerEvent(std::function<void()> end, c10::time_t began,
                             WaitForPeers wait_for_peers)
    : end_(std::move(end)),
      began_(began),
      wait_for_peers_(std::move(wait_for_peers)),
      profiler_(profiler_of_this_thread()) {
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
  // The profiler may hold Python's objects.
  interpreter::with_gil([this] {
    end_ = nullptr;
    thread_state_ = nullptr;
  });
}

void ProfilerEvent::end_if_running() {
  if (std::exchange(has_ended_, true)) return;
  if (profiler_ != nullptr && !ProfilerState::is_running(*profiler_)) return;
  end_();
  add_parts();
}

// Only the sum of the waiting is known, and most of it comes first. PyTorch takes such events after
// the fact only in a Kineto profiler of one thread.
void ProfilerEvent::add_parts() const {
  const std::optional<Seconds> waited = wait_for_peers_();
  if (!waited || profiler_ == nullptr ||
      profiler_->profilerType() != torch::profiler::impl::ActiveProfilerType::KINETO) {
    return;
  }
  const c10::DebugInfoGuard as_its_thread(thread_state_);
  const auto add = [](const char* name, int64_t from_us, int64_t to_us) {
    torch::autograd::profiler::reportBackendEventToActiveKinetoProfiler(
        from_us, to_us, /*debug_handle=*/-1, at::RecordScope::USER_SCOPE, name, "weft");
  };
  const int64_t began = began_ / 1000;
  const int64_t ended = c10::getTime() / 1000;
  const int64_t met = std::min(began + static_cast<int64_t>(1e6 * waited->count()), ended);
  try {
    add("weft:waiting_for_peers", began, met);
    add("weft:transfer", met, ended);
  } catch (const c10::Error&) {
    return;  // PyTorch refuses them while a profiler of all threads runs too.
  }
}

}  // namespace weft::pytorch
