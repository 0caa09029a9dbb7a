#include "client/at_exit.h"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <set>

namespace weft::clients {
namespace {

struct Actions {
  std::mutex mutex;
  std::set<const std::function<void()>*> due;
};

// Never destroyed, since other threads may go on while the process exits.
Actions* const actions = [] {
  auto* const made = new Actions;
  pthread_atfork([] { actions->mutex.lock(); }, [] { actions->mutex.unlock(); },
                 [] {
                   actions->due.clear();
                   actions->mutex.unlock();
                 });
  return made;
}();

std::atomic<pid_t> failed_process = 0;  // Not a child of fork().

// Later than the application's own exit handlers and static destructors, which may yet use Weft.
[[gnu::destructor]] void run_actions() {
  const std::lock_guard lock(actions->mutex);
  for (const auto* action : actions->due) (*action)();
  // Only a handler learns the status. One that is added now runs after all destructors, and glibc
  // lets it call exit() again.
  const auto fail = [](int status, void*) {
    if (static_cast<uint8_t>(status) == 0) std::exit(EXIT_FAILURE);
  };
  if (failed_process == getpid()) on_exit(fail, nullptr);
}

}  // namespace

void fail_at_exit() {
  failed_process = getpid();
}

AtExit::AtExit(std::function<void()> action) : action_(std::move(action)) {
  const std::lock_guard lock(actions->mutex);
  actions->due.insert(&action_);
}

AtExit::~AtExit() {
  const std::lock_guard lock(actions->mutex);
  actions->due.erase(&action_);
}

}  // namespace weft::clients
