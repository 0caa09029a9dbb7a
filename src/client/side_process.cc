#include "client/side_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstddef>
#include <future>

#include "client/open_descriptors.h"
#include "io/thread.h"

extern "C" [[gnu::weak]] void thread_sanitizer() asm("__tsan_init");

namespace weft::clients {
namespace {

struct Child {
  Descriptors descriptors = Descriptors::kShared;
  bool dies_with_parent = true;
  std::function<void()> job;
  std::promise<void> started;
  const pid_t parent = getpid();
  // No std::atomic: under ASan even a call of its members may use thread-local storage.
  bool is_parent_idle = false;
  std::shared_ptr<ProcessEnd> end = std::make_shared<ProcessEnd>();
  alignas(std::max_align_t) std::array<std::byte, 256 << 10> stack;
};

// Not inlined: ASan takes room for its variables from thread-local storage as a function begins.
[[gnu::noinline]] void run_job(const Child& child) {
  if (child.descriptors == Descriptors::kNone) leave_applications_descriptors();
  child.job();
}

int run_child(void* argument) {
  const Child& child = *static_cast<Child*>(argument);
  if (child.dies_with_parent) prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "weft-source");
  while (!__atomic_load_n(&child.is_parent_idle, __ATOMIC_ACQUIRE) && getppid() == child.parent) {
    sched_yield();
  }
  run_job(child);
  return 0;
}

// The child uses the thread-local storage of its parent, so that is a thread which only waits.
void be_parent_of(Child& child) {
  const bool may_clone = !has_thread_sanitizer();  // It takes every clone() for a fork().
  std::byte* const top = child.stack.data() + child.stack.size();
  const pid_t id = may_clone ? clone(run_child, top, CLONE_VM | CLONE_FILES, &child) : -1;
  child.started.set_value();
  __atomic_store_n(&child.is_parent_idle, true, __ATOMIC_RELEASE);
  if (id < 0) child.job();  // A sandbox may allow only threads.
  if (id > 0) TEMP_FAILURE_RETRY(waitpid(id, nullptr, __WALL));
  child.job = nullptr;
  child.end->announce();
}

// Returns once the child exists, so that it does its job even if the application exits at once.
std::shared_ptr<ProcessEnd> start(Descriptors descriptors, bool dies_with_parent,
                                  std::function<void()> job) {
  const std::shared_ptr<Child> child = std::make_unique_for_overwrite<Child>();
  child->descriptors = descriptors;
  child->dies_with_parent = dies_with_parent;
  child->job = std::move(job);
  const std::future<void> started = child->started.get_future();
  start_without_signals([child] { be_parent_of(*child); }).detach();
  started.wait();
  return child->end;
}

}  // namespace

// Kernels before 5.9 lack close_range(), and so do the filters of some sandboxes. unshare() copies
// all descriptors, and to close a copy releases none of the application's locks. A file's closing
// can hang, so those come last, when no pipe or socket is held any more.
bool leave_applications_descriptors() {
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0) return true;
  const auto close_unless_file = [](int number) {
    struct statx facts {};
    const bool is_known =
        statx(number, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &facts) == 0;
    if (is_known && !S_ISREG(facts.stx_mode)) close(number);
  };
  return visit_descriptors([](int) {}) && unshare(CLONE_FILES) == 0 &&
         visit_descriptors(close_unless_file) &&
         visit_descriptors([](int number) { close(number); });
}

bool has_thread_sanitizer() {
  return &thread_sanitizer != nullptr;
}

void ProcessEnd::announce() {
  const std::lock_guard lock(mutex_);
  has_come_ = true;
  announced_.notify_all();
}

bool ProcessEnd::wait(Duration at_most) {
  std::unique_lock lock(mutex_);
  const auto pause = std::chrono::ceil<std::chrono::microseconds>(at_most);
  return announced_.wait_for(lock, pause, [this] { return has_come_; });
}

std::shared_ptr<ProcessEnd> run_in_side_process(Descriptors descriptors,
                                                std::function<void()> job) {
  try {
    return start(descriptors, /*dies_with_parent=*/true, std::move(job));
  } catch (const std::system_error&) {
    return {};
  }
}

void leave_to_side_process(std::function<void()> job) {
  start(Descriptors::kShared, /*dies_with_parent=*/false, std::move(job));
}

}  // namespace weft::clients
