#include "callbacks.h"

#include <map>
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
  const Seconds timeout_;
  std::mutex mutex_;
  std::condition_variable ended_;
  bool have_ended_ = false;
  Instant last_progress_;
  std::weak_ptr<Task> latest_;  // The future's own collective, or the last that they have started.
};

// Threads know them by number, since exit handlers outlast what a thread_local destructs.
class UnfinishedCallbacks {
 public:
  uint64_t add(std::shared_ptr<Callbacks> callbacks) {
    static constinit std::atomic<uint64_t> last_number = 0;  // It goes on in a forked child.
    const std::lock_guard lock(mutex_);
    return by_number_.emplace(++last_number, std::move(callbacks)).first->first;
  }

  void remove(uint64_t number) {
    const std::lock_guard lock(mutex_);
    by_number_.erase(number);
  }

  std::shared_ptr<Callbacks> find(uint64_t number) {
    const std::lock_guard lock(mutex_);
    const auto found = by_number_.find(number);
    return found != by_number_.end() ? found->second : nullptr;
  }

 private:
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<Callbacks>> by_number_;
};

thread_local uint64_t callbacks_awaited = 0;  // Of this thread's last future.
thread_local Callbacks* callbacks_running = nullptr;

void await_callbacks(bool may_time_out = true) {
  if (callbacks_awaited == 0) return;
  if (const auto callbacks = of_this_process<UnfinishedCallbacks>().find(callbacks_awaited)) {
    interpreter::without_gil([&] { callbacks->await(may_time_out); });
  }
  callbacks_awaited = 0;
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
  const uint64_t number = of_this_process<UnfinishedCallbacks>().add(callbacks);
  if (is_ordered) callbacks_awaited = number;
  task->group().expect_callbacks(*task);
  auto job = [task, callbacks, number, complete = std::move(complete)] {
    callbacks_running = callbacks.get();
    complete();
    await_callbacks(false);  // Those of any future that they have taken count as theirs.
    callbacks_running = nullptr;
    callbacks->end();
    of_this_process<UnfinishedCallbacks>().remove(number);
    task->group().note_end_of_callbacks(*task);
  };
  task->on_end(std::move(job), /*is_urgent=*/true);
}

void await_turn(Group& group, const Buffers& read) {
  group.wait_before_call([&] {
    await_callbacks();
    if (!read.list.empty()) interpreter::without_gil([&] { group.await_writers_of(read); });
  });
}

std::shared_ptr<Task> start_in_turn(Group& group, Call call) {
  if (call.is_message()) return group.start(std::move(call));
  await_turn(group, {});
  std::shared_ptr<Task> task = group.start(std::move(call));
  if (callbacks_running != nullptr) callbacks_running->note_start_of(task);
  return task;
}

bool is_in_callback() {
  return callbacks_running != nullptr;
}

}  // namespace weft::pytorch
