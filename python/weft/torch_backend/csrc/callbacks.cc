#include "callbacks.h"

#include <utility>

#include "group.h"
#include "interpreter.h"

namespace weft::pytorch {
namespace {

// Those of one future.
class Callbacks {
 public:
  explicit Callbacks(const std::shared_ptr<Task>& task)
      : timeout_(task->timeout()), latest_(task) {}

  void note_start_of(const std::shared_ptr<Task>& collective) {
    const std::lock_guard lock(mutex_);
    latest_ = collective;
    last_progress_ = now();
  }

  void end() {
    const std::lock_guard lock(mutex_);
    have_ended_ = true;
    ended_.notify_all();
  }

  // The time of their collectives does not count, since those have timeouts of their own.
  void await(bool may_time_out) {
    if (process_ != getpid()) return;
    std::unique_lock lock(mutex_);
    last_progress_ = now();
    while (!ended_.wait_for(lock, kSlice, [&] { return have_ended_; })) {
      if (const auto latest = latest_.lock(); latest && !latest->has_ended()) {
        last_progress_ = now();
      }
      if (may_time_out && now() > last_progress_ + timeout_) {
        throw error(WEFT_TIMED_OUT, "the callbacks of an earlier collective have run for ",
                    timeout_.count(), " s, which is its timeout: they must not wait for anything ",
                    "that the script does later");
      }
      lock.unlock();
      interpreter::raise_keyboard_interrupt();
      lock.lock();
    }
  }

 private:
  const pid_t process_ = getpid();
  const Seconds timeout_;
  std::mutex mutex_;
  std::condition_variable ended_;
  bool have_ended_ = false;
  Instant last_progress_;
  std::weak_ptr<Task> latest_;  // The future's own collective, or the last that they have started.
};

thread_local std::shared_ptr<Callbacks> callbacks_awaited;  // Of this thread's last future.
thread_local Callbacks* callbacks_running = nullptr;

void await_callbacks(bool may_time_out = true) {
  if (!callbacks_awaited) return;
  interpreter::without_gil([&] { callbacks_awaited->await(may_time_out); });
  callbacks_awaited = nullptr;
}

}  // namespace

void complete_future(const std::shared_ptr<Task>& task, std::function<void()> complete) {
  // A message may wait for what this thread does next, so nothing must wait for it.
  const bool is_ordered = !task->is_message() && interpreter::callbacks_may_start_collectives();
  if (is_ordered) await_callbacks();
  if (task->has_ended()) return complete();

  task->group().require_own_process();
  task->hold_timeout(false);
  const auto callbacks = std::make_shared<Callbacks>(task);
  if (is_ordered) callbacks_awaited = callbacks;
  task->group().count_callbacks(+1);
  task->on_end([task, callbacks, complete = std::move(complete)] {
    callbacks_running = callbacks.get();
    complete();
    await_callbacks(false);  // Those of any future that they have taken count as theirs.
    callbacks_running = nullptr;
    callbacks->end();
    task->group().count_callbacks(-1);
  });
}

std::shared_ptr<Task> start_in_turn(Group& group, Call call) {
  if (call.is_message()) return group.start(std::move(call));
  try {
    await_callbacks();
  } catch (const std::exception& interruption) {
    // The other ranks have started theirs, which would meet this rank's next call instead.
    group.abort(std::string("it raised ") + interruption.what());
    throw;
  }
  std::shared_ptr<Task> task = group.start(std::move(call));
  if (callbacks_running != nullptr) callbacks_running->note_start_of(task);
  return task;
}

bool is_in_callback() {
  return callbacks_running != nullptr;
}

}  // namespace weft::pytorch
