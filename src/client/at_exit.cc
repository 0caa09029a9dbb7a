#include "client/at_exit.h"

#include <pthread.h>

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

// Later than the application's own exit handlers and static destructors, which may yet use Weft.
[[gnu::destructor]] void run_actions() {
  const std::lock_guard lock(actions->mutex);
  for (const auto* action : actions->due) (*action)();
}

}  // namespace

AtExit::AtExit(std::function<void()> action) : action_(std::move(action)) {
  const std::lock_guard lock(actions->mutex);
  actions->due.insert(&action_);
}

AtExit::~AtExit() {
  const std::lock_guard lock(actions->mutex);
  actions->due.erase(&action_);
}

}  // namespace weft::clients
