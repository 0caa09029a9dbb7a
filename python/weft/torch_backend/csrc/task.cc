#include "task.h"

#include <c10/util/ScopeExit.h>

#include <utility>

#include "group.h"
#include "interpreter.h"
#include "spoilt_outputs.h"

namespace weft::pytorch {

Task::Task(std::shared_ptr<Group> group, const Call& call, uint64_t serial,
           const std::shared_ptr<Task>& earlier)
    : group_(std::move(group)),
      name_(call.name),
      place_(Route::of(call), serial),
      timeout_(call.timeout),
      outputs_(call.outputs),
      has_output_(call.is_written_by(group_->rank())),
      shape_(call.shape),
      earlier_(earlier),
      timed_from_(call.is_message() ? kNever : Instant()) {}

void Task::launch(const Call& call) {
  const std::shared_ptr<Group::Handles> handles = group_->handles();
  const weft_call view = call.view();
  weft_request* request = nullptr;
  const weft_status status =
      call.is_posted ? weft_post_receive(handles->group.get(), &view, &request)
                     : weft_start_polled(handles->group.get(), &view, call.inputs.accessor.get(),
                                         call.outputs.accessor.get(), call.is_awaited, &request);
  if (status != WEFT_OK) {
    const Error refusal(status, weft_last_error());
    if (status == WEFT_INVALID) throw refusal;
    return refuse(refusal);
  }
  if (has_output_) spoilt_outputs::note_launch(shared_from_this(), call.outputs);
  const std::lock_guard lock(mutex_);
  connection_ = handles->connection;
  reader_ = call.inputs.accessor;
  request_ = request;
  is_request_held_ = is_request_posted_ = was_dormant_ = call.is_posted;
  peer_ = call.rank;
  update_request();
  changed_.notify_all();
}

// The other ranks have started theirs, which would meet this rank's next call instead.
void Task::refuse(const Error& refusal) {
  group_->abort("it could not start an operation: " + refusal.message());
  finish(refusal);
}

void Task::finish(std::optional<Error> failure) {
  const std::shared_ptr<Task> self = shared_from_this();
  if (failure) {
    failure = explain(*failure);
    if (failure->receipts().empty()) failure->add_receipt(group_->receipt());
    // A script that closes a group ends its calls itself.
    if (has_output_ && !group_->is_closed()) spoilt_outputs::add(outputs_, *failure);
  }
  if (has_output_) spoilt_outputs::note_end(*this);
  Connection released;  // Only once the lock is, since that may disconnect.
  {
    const std::lock_guard lock(mutex_);
    if (failure) failure_ = std::make_exception_ptr(*failure);
    has_timed_out_ = failure && failure->status() == WEFT_TIMED_OUT;
    // The success of a barrier says only that the calls before it have succeeded.
    if (!failure && earlier_ && outputs_.list.empty()) failure_ = earlier_->failure();
    earlier_ = nullptr;
    released = std::move(connection_);
    request_ = nullptr;
    has_ended_ = true;
    if (!jobs_.empty() && !expects_notice_) run_apart([self] { self->run_jobs(); });
  }
  changed_.notify_all();
  group_->forget(*this);
}

Error Task::explain(const Error& failure) const {
  switch (failure.status()) {
    case WEFT_TIMED_OUT:  // With the word that scripts look for in other backends' errors.
      return failure.reworded(
          c10::str(name_, " has reached its timeout and failed: ", failure.message()));
    case WEFT_MISMATCH:
      return failure.reworded(c10::str(
          name_, " is not what another rank has called: ", failure.message(),
          shape_.empty() ? "" : "; in case of a mismatch of shapes, this rank's is ", shape_));
    default:
      return failure;
  }
}

void Task::await(Seconds limit) {
  const bool is_noted = group_->begin_wait();
  ++waiters_;
  const auto end = c10::make_scope_exit([&] {
    --waiters_;
    if (failure()) group_->note_call();
    if (is_noted) group_->end_noted_wait();
  });
  if (has_ended_) return throw_if_failed();
  group_->require_own_process();
  const bool is_limited = limit > Seconds();
  const Instant deadline = is_limited ? now() + limit : kNever;
  const bool lengthens = is_limited && !has_had_limit_.exchange(true);
  const Instant held_until = lengthens ? deadline - timeout_ : Instant();
  is_abandoned_ = false;
  has_outlasted_wait_ = false;
  try {
    for (;;) {
      hold_timeout(now() < held_until);
      group_->match_receives_before(*this);
      if (advance(slice_until(deadline))) break;
      if (now() >= deadline) {
        has_outlasted_wait_ = true;
        throw error(WEFT_PENDING, name_, " has not ended after ", limit.count(), " s, and goes on");
      }
      interpreter::run_signal_handlers();
    }
  } catch (...) {
    hold_timeout(false);
    abandon();
    throw;
  }
  throw_if_failed();
}

void Task::throw_if_failed() const {
  if (failure()) std::rethrow_exception(failure());
}

void Task::sign_for_failure() const {
  try {
    throw_if_failed();
  } catch (const Error& failure) {
    failure.sign_receipts();
  }
}

bool Task::advance(Seconds time) {
  std::unique_lock lock(mutex_);
  if (has_ended_) return true;
  if (const std::shared_ptr<Task> earlier = earlier_; earlier && !earlier->has_ended()) {
    lock.unlock();
    return earlier->advance(time) && advance({});
  }
  if (request_ == nullptr || is_in_wait_) {
    if (time > Seconds()) changed_.wait_for(lock, time);
    return has_ended_;
  }
  is_in_wait_ = true;
  lock.unlock();
  double for_peers = 0;
  const weft_status status = weft_wait_measured(request_, time.count(), &for_peers);
  if (status == WEFT_OK) wait_for_peers_ = Seconds(for_peers);
  if (status != WEFT_PENDING) {
    finish(status == WEFT_OK ? std::optional<Error>() : Error(status, weft_last_error()));
    return true;
  }
  lock.lock();
  is_in_wait_ = false;
  update_request();
  changed_.notify_all();
  return false;
}

void Task::hold_timeout(bool is_held) {
  due_waiter_ = std::thread::id();
  if (place_.first.kind == WEFT_RECEIVE && !is_launched()) group_->ask_for(*this);
  if (!is_message() || !ask(is_held)) return;
  for (const std::shared_ptr<Task>& earlier : group_->tasks_between({place_.first, 0}, place_)) {
    earlier->ask(is_held ? std::nullopt : std::optional(false));
  }
}

// Tells whether that was a change. Without `is_held`, the timeout stays as it is.
bool Task::ask(std::optional<bool> is_held) {
  const std::lock_guard lock(mutex_);
  const bool changes_hold = is_held && *is_held != (timed_from_ == kNever);
  if (std::exchange(is_asked_for_, true) && !changes_hold) return false;
  if (changes_hold) timed_from_ = *is_held ? kNever : now();
  update_request();
  return true;
}

bool Task::is_posted() {
  const std::lock_guard lock(mutex_);
  return is_request_posted_ && !is_asked_for_;
}

bool Task::is_dormant() {
  const std::lock_guard lock(mutex_);
  if (request_ == nullptr || is_asked_for_) return false;
  if (int answer = 0; was_dormant_ && !is_in_wait_) {
    was_dormant_ = weft_is_dormant(request_, &answer) == WEFT_OK && answer != 0;
  }
  return was_dormant_;
}

bool Task::is_timed() {
  const std::lock_guard lock(mutex_);
  return timed_from_ != kNever;
}

bool Task::is_overdue(Instant last_progress) {
  const std::lock_guard lock(mutex_);
  return now() - timeout_ > std::max(timed_from_, last_progress);
}

void Task::on_end(std::function<void()> job, bool is_urgent) {
  if (group_->is_inherited()) return;
  const std::lock_guard lock(mutex_);
  if (has_ended_) return run_apart(std::move(job));
  jobs_.insert(is_urgent ? jobs_.begin() : jobs_.end(), std::move(job));
  update_request();
}

void Task::update_request() {
  if (request_ == nullptr || is_in_wait_) return;
  if (is_request_held_ != (timed_from_ == kNever) || (is_request_posted_ && is_asked_for_)) {
    is_request_held_ = timed_from_ == kNever;
    is_request_posted_ = false;
    weft_hold_timeout(request_, is_request_held_);
  }
  if (!jobs_.empty() && !std::exchange(expects_notice_, true)) {
    auto* const self = new std::shared_ptr<Task>(shared_from_this());
    // Without a notice, the jobs' thread does the waiting.
    if (weft_notify(request_, on_notice, self) != WEFT_OK) on_notice(self, WEFT_PENDING, "");
  }
}

// On the library's thread, which must wait neither for the GIL nor for its own end. So not even the
// last reference to the task may be dropped here.
void Task::on_notice(void* context, weft_status, const char*) {
  const std::unique_ptr<std::shared_ptr<Task>> task(static_cast<std::shared_ptr<Task>*>(context));
  run_apart([self = std::move(*task)] { self->run_jobs(); });
}

void Task::run_jobs() {
  while (!advance(kSlice)) continue;
  std::unique_lock lock(mutex_);
  std::vector<std::function<void()>> jobs = std::move(jobs_);
  lock.unlock();
  for (size_t each = 1; each < jobs.size(); ++each) run_apart(std::move(jobs[each]));
  jobs.front()();
}

}  // namespace weft::pytorch
