#include "exit.h"

#include <exception>
#include <thread>

#include "callbacks.h"
#include "interpreter.h"

namespace weft::pytorch {
namespace {

constexpr Seconds kLongestWaitForThreads{0.5};
constexpr Seconds kPauseAtExit{2};

struct Exit {
  std::atomic<bool> has_begun = false;
  std::atomic<int> running_threads = 0;
  std::atomic<std::terminate_handler> earlier_handler = std::abort;
};

class CountedThread {
 public:
  CountedThread() { ++exit_.running_threads; }
  CountedThread(const CountedThread&) = delete;
  CountedThread& operator=(const CountedThread&) = delete;
  ~CountedThread() { --exit_.running_threads; }

 private:
  Exit& exit_ = of_this_process<Exit>();
};

// The exit waits for callbacks, so those must go on.
bool may_be_daemon_thread() {
  return interpreter::is_secondary_thread() && !is_in_callback();
}

// For a thread that Python has begun to unwind, from wherever it was in PyTorch.
[[noreturn]] void park_or_terminate() {
  while (interpreter::is_finalizing() && gettid() != getpid() && !std::current_exception()) pause();
  of_this_process<Exit>().earlier_handler.load()();
  std::abort();
}

}  // namespace

void note_calling_thread() {
  if (!may_be_daemon_thread()) return;
  thread_local const CountedThread kCounted;
}

void pause_if_exiting() {
  note_calling_thread();
  if (!is_exiting() || !may_be_daemon_thread()) return;
  interpreter::without_gil([] {
    --of_this_process<Exit>().running_threads;
    std::this_thread::sleep_for(kPauseAtExit);
    while (interpreter::is_finalizing()) std::this_thread::sleep_for(kPauseAtExit);
    ++of_this_process<Exit>().running_threads;
  });
}

void begin_exit() {
  Exit& exit = of_this_process<Exit>();
  exit.has_begun = true;
  const std::terminate_handler earlier = std::set_terminate(park_or_terminate);
  if (earlier != park_or_terminate) exit.earlier_handler = earlier;
}

bool is_exiting() {
  return of_this_process<Exit>().has_begun;
}

void await_other_threads() {
  const Instant deadline = now() + kLongestWaitForThreads;
  while (of_this_process<Exit>().running_threads > 0 && now() < deadline) {
    std::this_thread::sleep_for(kSlice);
  }
}

}  // namespace weft::pytorch
