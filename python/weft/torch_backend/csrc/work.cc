#include "work.h"

#include <c10/util/ScopeExit.h>

#include "callbacks.h"
#include "devices.h"
#include "exit.h"
#include "interpreter.h"

namespace weft::pytorch {

Work::Work(int rank, c10d::OpType type, const char* title, const Tensors& inputs, Tensors results)
    : c10d::Work(rank, type, title, inputs), results_(std::move(results)) {}

Work::~Work() {
  if (task_) task_->keep_until_end(std::move(used_));
}

void Work::follow(std::shared_ptr<Task> task, Storages used, bool is_the_whole) {
  task_ = std::move(task);
  used_ = std::move(used);
  if (!recordFunctionEndCallback_) return;
  // The event ends on time although nobody waits, and before anybody learns of the end.
  const auto waited = [is_the_whole, weak = std::weak_ptr(task_)] {
    const std::shared_ptr<Task> ended = is_the_whole ? weak.lock() : nullptr;
    return ended ? ended->wait_for_peers() : std::nullopt;
  };
  event_ = std::make_shared<ProfilerEvent>(std::exchange(recordFunctionEndCallback_, nullptr),
                                           began_, waited);
  task_->on_end([event = event_] { event->release(); });
}

bool Work::wait(std::chrono::milliseconds timeout) {
  const auto pause = c10::make_scope_exit(pause_if_exiting);
  interpreter::without_gil([&] {
    const auto tell = c10::make_scope_exit([&] {
      if (task_->has_ended()) outcome_->complete(*task_);
    });
    task_->await(timeout);
  });
  if (event_) event_->end();
  synchronize();
  return true;
}

bool Work::poll() const {
  pause_if_exiting();
  if (!task_->has_ended()) {
    task_->group().require_own_process();
    task_->hold_timeout(false);
    if (!task_->advance({})) return false;
  }
  if (task_->failure()) task_->group().note_call();
  if (event_) event_->end();
  outcome_->complete(*task_);
  return true;
}

// Throws if it has failed, since a script that polls might ask nothing else.
bool Work::isCompleted() {
  if (!poll()) return false;
  task_->throw_if_failed();
  return true;
}

bool Work::isSuccess() const {
  if (!poll()) return true;
  task_->sign_for_failure();
  return !task_->failure();
}

std::exception_ptr Work::exception() const {
  return poll() ? interpreter::for_caller(task_->failure()) : nullptr;
}

int Work::sourceRank() const {
  require(task_->place().first.kind == WEFT_RECEIVE, "only a receive has a source rank");
  interpreter::without_gil([&] { task_->await(); });
  return task_->peer();
}

Tensors Work::result() {
  wait();
  return results_;
}

c10::intrusive_ptr<c10::ivalue::Future> Work::getFuture() {
  // Given devices, a future orders its waiters' streams after what its callbacks have queued.
  auto future =
      c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors(), devices_of(results_));
  complete_future(
      task_, [future, task = task_, results = results_, event = event_, outcome = outcome_] {
        if (event) event->end();
        outcome->complete(*task);
        task->failure() ? future->setError(task->failure()) : future->markCompleted(results);
      });
  return future;
}

// As with Gloo, the flight recorder hears of a message only once the script has asked how that
// went. Thousands may be posted, and the end of each would wake two threads.
c10::intrusive_ptr<c10::ivalue::Future> Work::getFutureResult() {
  const bool is_for_recorder = is_recorder_asking_.exchange(false);
  if (task_->has_ended()) {
    outcome_->complete(*task_);
  } else if (!is_for_recorder) {
    task_->group().require_own_process();
    task_->hold_timeout(false);
    outcome_->follow(task_);
  } else if (!task_->is_message()) {
    outcome_->follow_at_leisure(task_);
  }
  return outcome_->get();
}

}  // namespace weft::pytorch
