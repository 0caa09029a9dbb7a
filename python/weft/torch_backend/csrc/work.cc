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

void Work::follow(std::shared_ptr<Task> task, Storages used) {
  task_ = std::move(task);
  used_ = std::move(used);
  if (!recordFunctionEndCallback_) return;
  // The event ends on time although nobody waits, and before anybody learns of the end.
  event_ = std::make_shared<ProfilerEvent>(std::exchange(recordFunctionEndCallback_, nullptr));
  task_->on_end([event = event_] { event->release(); });
}

bool Work::wait(std::chrono::milliseconds timeout) {
  const auto pause = c10::make_scope_exit(pause_if_exiting);
  interpreter::without_gil([&] { task_->await(timeout); });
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
  return true;
}

// Throws if it has failed, since a script that polls might ask nothing else.
bool Work::isCompleted() {
  if (!poll()) return false;
  task_->throw_if_failed();
  return true;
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
  complete_future(task_, [future, task = task_, results = results_, event = event_] {
    if (event) event->end();
    task->failure() ? future->setError(task->failure()) : future->markCompleted(results);
  });
  return future;
}

}  // namespace weft::pytorch
