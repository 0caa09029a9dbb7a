#include "group.h"

#include <torch/csrc/autograd/graph_task.h>

#include <future>
#include <list>
#include <thread>
#include <utility>

#include "exit.h"
#include "interruptible.h"
#include "spoilt_outputs.h"

namespace weft::pytorch {
namespace {

// The library holds no shorter one.
constexpr Seconds kShortestTimeoutOfMessages{1};

constexpr Seconds kLongestWaitForMessages{10};
constexpr Seconds kLongestWaitForLastCallbacks{10};
constexpr Seconds kGlance{0.001};

constexpr const char* kDestroyed = "the process group has been destroyed";

class Registry {
 public:
  std::shared_ptr<Group> add(std::shared_ptr<Group> group) {
    const std::lock_guard lock(mutex_);
    std::erase_if(groups_, [](const auto& each) { return each.expired(); });
    groups_.push_front(group);
    return group;
  }

  // The latest first, so that whoever hears that this rank has left the first has heard it of all.
  std::vector<std::shared_ptr<Group>> list() {
    const std::lock_guard lock(mutex_);
    std::vector<std::shared_ptr<Group>> alive;
    for (const auto& each : groups_) {
      if (auto group = each.lock()) alive.push_back(std::move(group));
    }
    return alive;
  }

  std::atomic<uint64_t> callbacks_ended = 0;

 private:
  std::mutex mutex_;
  std::list<std::weak_ptr<Group>> groups_;
};

// A step also makes calls from callbacks, and from autograd's threads.
bool works_for(std::thread::id steps_thread) {
  return std::this_thread::get_id() == steps_thread || is_running_apart() ||
         torch::autograd::get_current_graph_task_id() != -1;
}

// The collectives that any of the process's groups start meanwhile.
class Recording {
 public:
  struct Entry {
    std::shared_ptr<Task> task;
    // Another thread is blocked in it or has made it for itself, as one that writes a checkpoint
    // does. If the recording thread needs its result, it has waited for that.
    bool is_left_to_its_thread = false;
  };
  using Entries = std::vector<Entry>;

  void add(const std::shared_ptr<Task>& collective, bool is_blocking) {
    const std::lock_guard lock(mutex_);
    if (!entries_) return;
    const bool is_blocked_elsewhere = is_blocking && std::this_thread::get_id() != thread_;
    entries_->push_back({collective, is_blocked_elsewhere || !works_for(thread_)});
  }

  Entries replace(std::optional<Entries> next) {
    const std::lock_guard lock(mutex_);
    thread_ = std::this_thread::get_id();
    return std::exchange(entries_, std::move(next)).value_or(Entries());
  }

 private:
  std::mutex mutex_;
  std::thread::id thread_;
  std::optional<Entries> entries_;
};

struct NotedCalls {
  std::atomic<std::thread::id> thread;
  std::atomic<uint64_t> period = 0;
};

std::vector<int> hosts_of(const weft_group* group) {
  std::vector<int> hosts;
  for (int rank = 0; rank < weft_group_size(group); ++rank) {
    hosts.push_back(weft_group_host(group, rank));
  }
  return hosts;
}

std::shared_ptr<Group> adopt(std::shared_ptr<Group::Handles> handles, Timeouts timeouts) {
  return of_this_process<Registry>().add(std::make_shared<Group>(std::move(handles), timeouts));
}

std::shared_ptr<Group::Handles> handles_of(const Connection& connection, weft_group* group) {
  return std::make_shared<Group::Handles>(Group::Handles{connection, {group, weft_group_destroy}});
}

std::shared_ptr<Group> adopt(const Connection& connection, weft_group* group, Timeouts timeouts) {
  return adopt(handles_of(connection, group), timeouts);
}

// If the library timed a join out, it would give a frozen daemon up for the connection's other
// groups too. So it is given their timeout.
std::shared_ptr<Group::Handles> create(const Connection& connection, const weft_group_id& id,
                                       int rank, const std::vector<int>& hosts, Seconds timeout) {
  const Seconds longer = std::max(timeout, timeout_of(connection));
  const auto join = [=] {
    weft_group* group = nullptr;
    check(weft_group_create(connection.get(), &id, rank, static_cast<int>(hosts.size()),
                            hosts.data(), longer.count(), &group));
    return handles_of(connection, group);
  };
  return interruptibly(join, longer > timeout ? timeout : Seconds::max());
}

// Those of this thread.
bool are_calls_noted() {
  const NotedCalls& noted = of_this_process<NotedCalls>();
  return noted.period != 0 && works_for(noted.thread);
}

// For a wait inside a call, which cannot go on if the task fails.
bool advance_in_call(Task& task) {
  task.hold_timeout(false);
  const bool has_ended = task.advance(kSlice);
  has_ended ? task.throw_if_failed() : interpreter::raise_keyboard_interrupt();
  return has_ended;
}

}  // namespace

Group::Group(std::shared_ptr<Handles> handles, Timeouts timeouts)
    : rank_(weft_group_rank(handles->group.get())),
      hosts_(hosts_of(handles->group.get())),
      unreachable_timeout_(timeouts.for_unreachable_host),
      handles_(std::move(handles)) {
  set_timeout(timeouts.without_progress);
  check(weft_group_set_unreachable_timeout(handles_->group.get(), unreachable_timeout_.count()));
}

std::shared_ptr<Group> Group::join(const Connection& connection, const std::string& socket,
                                   const weft_group_id& id, int rank, const std::vector<int>& hosts,
                                   Timeouts timeouts) {
  const Seconds timeout = timeouts.without_progress;
  const Instant began = now();
  try {
    return adopt(create(connection, id, rank, hosts, timeout), timeouts);
  } catch (const Error& failure) {
    if (failure.status() != WEFT_UNAVAILABLE || now() - began >= timeout) throw;
  }
  return adopt(create(connect_unshared(socket, timeouts), id, rank, hosts, timeout), timeouts);
}

std::shared_ptr<Group> Group::subset(const std::vector<int>& ranks, Seconds timeout) {
  const auto join = [whole = handles(), ranks] {
    weft_group* group = nullptr;
    check(weft_group_subset(whole->group.get(), ranks.data(), static_cast<int>(ranks.size()),
                            &group));
    return handles_of(whole->connection, group);
  };
  return adopt(interruptibly(join), {timeout, unreachable_timeout_});
}

std::pair<std::shared_ptr<Group>, uint64_t> Group::vote_on_survivors(uint64_t held, Seconds grace) {
  const std::shared_ptr<Handles> own = handles();
  uint64_t least_held = 0;
  std::shared_ptr<Group> survivors;
  hold_vote([&] {
    weft_group* smaller = nullptr;
    check(weft_group_shrink(own->group.get(), held, grace.count(), &least_held, &smaller));
    survivors = adopt(own->connection, smaller, timeouts());
  });
  return {survivors, least_held};
}

// The library changes the group in place, so the successor takes this one's handles.
std::shared_ptr<Group> Group::admit(const std::vector<weft_ticket>& tickets) {
  const std::shared_ptr<Handles> own = handles();
  hold_vote([&] { check(weft_group_admit(own->group.get(), tickets.data(), tickets.size())); });
  close();
  return adopt(own, timeouts());
}

void Group::hold_vote(const std::function<void()>& vote) {
  const std::shared_ptr<Handles> own = handles();  // A signal's handler may close the group.
  std::future<void> outcome = std::async(std::launch::async, vote);
  try {
    while (outcome.wait_for(kSlice) != std::future_status::ready) {
      interpreter::run_signal_handlers();
    }
  } catch (...) {
    weft_group_abort(own->group.get(), "it was interrupted");  // Or `outcome` would wait on.
    throw;
  }
  outcome.get();
}

std::string Group::invitation() {
  const std::shared_ptr<Handles> own = handles();
  std::string bytes(weft_group_invitation_bytes(own->group.get()), '\0');
  check(weft_group_invitation(own->group.get(), bytes.data(), bytes.size()));
  return bytes;
}

std::shared_ptr<Group> Group::accept(const Connection& connection, const std::string& invitation,
                                     Timeouts timeouts) {
  const auto join = [connection, invitation] {
    weft_group* group = nullptr;
    check(weft_group_accept(connection.get(), invitation.data(), invitation.size(), &group));
    return handles_of(connection, group);
  };
  return adopt(interruptibly(join), timeouts);
}

// It is not in the registry, since it must last for as long as this group.
std::shared_ptr<Group> Group::twin(const weft_group_id& id) {
  if (twin_) return twin_;
  const auto joined = std::make_shared<Group>(
      create(handles()->connection, id, rank_, hosts_, timeout()), timeouts());
  const std::lock_guard lock(mutex_);
  handles();  // It may have been closed meanwhile.
  return twin_ = joined;
}

std::shared_ptr<Task> Group::start(Call call) {
  require_own_process();
  note_calling_thread();
  const bool reads = call.is_read_by(rank_);
  if (reads) spoilt_outputs::look_for_failures_outside(*this);
  // Held throughout, so that tasks are numbered in the order in which the library has them.
  std::unique_lock lock(mutex_);
  // A receive may be needed before an earlier one's send is made, so it waits in the inbox instead.
  while (call.kind != WEFT_RECEIVE) {
    const Tasks in_the_way = inbox_.clear_the_way_for(call);
    if (in_the_way.empty()) break;
    lock.unlock();
    wait_before_call([&] { advance_in_call(*in_the_way.front()); });
    lock.lock();
  }
  const std::shared_ptr<Task> earlier = call.is_message() ? nullptr : last_promise_.lock();
  const bool is_blocking = call.is_awaited;
  if (earlier && !earlier->has_ended()) call.is_awaited = false;
  std::shared_ptr<Task> task = make_task(call, earlier);
  if (!handles_ && is_exiting()) {
    // Not thrown, so that a daemon thread goes on to its wait, and pauses there.
    task->finish(Error(WEFT_ABORTED, kDestroyed));
  } else if (call.kind == WEFT_RECEIVE) {
    handles();  // It may have been closed.
    inbox_.add(std::move(call), task);
  } else if (const std::optional<Error> refusal =
                 reads ? spoilt_outputs::refusal_to_read(call.inputs, *this) : std::nullopt) {
    task->refuse(*refusal);
  } else {
    task->launch(call);
  }
  // Not before now: one that is refused never ends.
  if (!task->is_message()) of_this_process<Recording>().add(task, is_blocking);
  if (!task->has_ended()) unfinished_[task->place()] = task;
  return task;
}

void Group::ask_for(const Task& receive) {
  const std::lock_guard lock(mutex_);
  inbox_.ask_for(receive);
}

void Group::await_writers_of(const Buffers& memory) {
  require_own_process();
  for (const std::shared_ptr<Task>& task : unfinished()) {
    if (!task->writes(memory)) continue;
    while (!advance_in_call(*task)) continue;
  }
  spoilt_outputs::look_for_failures_outside(*this);
  if (const auto refusal = spoilt_outputs::refusal_to_read(memory, *this)) throw Error(*refusal);
}

void Group::begin_recording() {
  of_this_process<Recording>().replace(Recording::Entries());
}

void Group::end_recording(bool awaits) {
  for (const auto& [task, is_left] : of_this_process<Recording>().replace(std::nullopt)) {
    while (awaits && !is_left && !advance_in_call(*task)) continue;
    if (task->advance({})) task->throw_if_failed();
  }
}

void Group::begin_noting_calls() {
  of_this_process<NotedCalls>().thread = std::this_thread::get_id();
  ++of_this_process<NotedCalls>().period;
}

bool Group::has_noted_call() const {
  return noted_waits_ > 0 || called_in_period_ == of_this_process<NotedCalls>().period;
}

bool Group::begin_wait() {
  const bool is_noted = are_calls_noted();
  if (is_noted) ++noted_waits_;
  return is_noted;
}

void Group::note_call() {
  if (are_calls_noted()) called_in_period_ = of_this_process<NotedCalls>().period.load();
}

void Group::wait_before_call(const std::function<void()>& wait) {
  try {
    wait();
  } catch (const std::exception& interruption) {
    abort(std::string("a call was cut short by ") + interruption.what());
    throw;
  }
}

std::shared_ptr<Task> Group::promise(Call call) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Task> task = make_task(call, nullptr);
  if (!task->is_message()) of_this_process<Recording>().add(task, call.is_awaited);
  last_promise_ = task;
  return unfinished_[task->place()] = task;
}

std::shared_ptr<Task> Group::make_task(Call& call, const std::shared_ptr<Task>& earlier) {
  note_call();
  if (call.timeout <= Seconds()) call.timeout = timeout_;
  if (call.is_message()) call.timeout = std::max(call.timeout, kShortestTimeoutOfMessages);
  return std::make_shared<Task>(shared_from_this(), call, ++tasks_made_, earlier);
}

bool Group::drain(Instant began, Instant deadline) {
  Instant callbacks_until = now() + timeout();
  const Instant messages_until = began + kLongestWaitForMessages;
  const auto is_needed = [&](const std::shared_ptr<Task>& task) {
    return !task->is_message() || (task->is_launched() && !task->is_dormant() &&
                                   !task->has_outlasted_wait() && now() < messages_until);
  };
  const auto is_given_up = [](const std::shared_ptr<Task>& task) {
    // To stop waiting for one message says nothing of the other work.
    const bool was_only_tried = task->is_message() && task->has_outlasted_wait();
    return task->is_abandoned() && !task->advance({}) && !was_only_tried;
  };
  while (now() < deadline) {
    std::unique_lock lock(mutex_);
    const bool has_callbacks = std::ranges::any_of(with_callbacks_, &Task::has_ended);
    const Tasks tasks = unfinished();
    const bool has_dormant = std::ranges::any_of(tasks, &Task::is_dormant);
    const bool expects_sends = now() < messages_until && inbox_.expects_sends(began, has_dormant);
    lock.unlock();
    if (std::ranges::any_of(tasks, is_given_up)) return false;
    if (std::ranges::none_of(tasks, is_needed)) {
      if (!expects_sends && (!has_callbacks || now() > callbacks_until)) return !has_callbacks;
      std::this_thread::sleep_for(kGlance);
    }
    for (const std::shared_ptr<Task>& task : tasks) {
      if (!is_needed(task)) continue;
      callbacks_until = now() + timeout();
      if (!task->advance(slice_until(deadline))) break;
    }
    interpreter::run_signal_handlers();
  }
  return false;
}

void Group::drain_callbacks(Instant began, Instant deadline) {
  Registry& registry = of_this_process<Registry>();
  std::vector<std::shared_ptr<Group>> groups = registry.list();
  for (uint64_t ended = UINT64_MAX; ended != registry.callbacks_ended;) {
    ended = registry.callbacks_ended;
    std::erase_if(groups, [&](const std::shared_ptr<Group>& group) {
      return group->has_futures() && !group->drain(began, deadline);
    });
  }
}

void Group::expect_callbacks(const Task& task) {
  const std::lock_guard lock(mutex_);
  with_callbacks_.insert(&task);
}

void Group::note_end_of_callbacks(const Task& task) {
  const std::lock_guard lock(mutex_);
  ++of_this_process<Registry>().callbacks_ended;
  with_callbacks_.extract(&task);
}

bool Group::has_futures() {
  const std::lock_guard lock(mutex_);
  return !with_callbacks_.empty();
}

bool Group::is_idle() {
  return std::ranges::all_of(unfinished(), &Task::has_ended);
}

Tasks Group::awaited() {
  Tasks tasks = unfinished();
  std::erase_if(tasks, [](const auto& task) {
    return !(task->is_timed() || task->has_waiter()) || task->advance({});
  });
  return tasks;
}

void Group::abort(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  if (handles_) weft_group_abort(handles_->group.get(), reason.c_str());
  if (twin_) twin_->abort(reason);
}

void Group::close() {
  spoilt_outputs::look_for_failures_in(*this);
  is_closed_ = true;
  // A script that is recovering from one failure need not ask each of its groups for the same.
  if (receipt_->is_any_signed_since()) receipt_->sign();
  std::shared_ptr<Handles> released;  // Only once the lock is, since that may disconnect.
  const std::lock_guard lock(mutex_);
  if (twin_) twin_->close();
  released = std::move(handles_);
}

void Group::close_all(const std::optional<std::string>& error, Seconds patience) {
  const Instant began = now();
  const std::vector<std::shared_ptr<Group>> groups = of_this_process<Registry>().list();
  begin_exit();
  drain_callbacks(began, began + patience);
  for (const std::shared_ptr<Group>& group : groups) {
    if (error) group->abort(*error);
    group->drain(began, began + patience);
    group->close();
  }
  prepare_connections_for_exit();
  // A thread that is inside PyTorch when the interpreter ends takes the process down.
  const Instant deadline = now() + kLongestWaitForLastCallbacks;
  for (const std::shared_ptr<Group>& group : groups) group->await_end_of_work(deadline);
  await_other_threads();
  await_jobs(deadline);
}

void Group::await_end_of_work(Instant deadline) {
  while (now() < deadline) {
    const Tasks tasks = unfinished();
    if (tasks.empty() && !has_futures()) return;
    for (const std::shared_ptr<Task>& task : tasks) task->advance({});
    std::this_thread::sleep_for(kGlance);
  }
}

std::shared_ptr<Group::Handles> Group::handles() {
  require_own_process();
  const std::lock_guard lock(mutex_);
  if (!handles_) throw Error(WEFT_ABORTED, kDestroyed);
  return handles_;
}

Connection Group::connection() {
  require_own_process();
  const std::lock_guard lock(mutex_);
  return handles_ ? handles_->connection : nullptr;
}

bool Group::has_left(int rank) {
  int answer = 0;
  weft_group_has_left(handles()->group.get(), rank, &answer);
  return answer != 0;
}

void Group::throw_if_failed() {
  int unused = 0;
  const weft_status status = weft_group_has_left(handles()->group.get(), rank_, &unused);
  if (status == WEFT_OK) return;
  Error failure(status, weft_last_error());
  failure.add_receipt(receipt_);
  throw Error(failure);
}

void Group::require_own_process() const {
  require(!is_inherited(), "a process group does not survive fork(): form another in the child");
}

Tasks Group::tasks_between(const Task::Place& first, const Task::Place& end) {
  const std::lock_guard lock(mutex_);
  Tasks tasks;
  std::for_each(unfinished_.lower_bound(first), unfinished_.lower_bound(end),
                [&](const auto& each) { tasks.push_back(each.second); });
  return tasks;
}

Tasks Group::unfinished() {
  const std::lock_guard lock(mutex_);
  Tasks tasks;
  for (const auto& [place, task] : unfinished_) tasks.push_back(task);
  return tasks;
}

void Group::forget(const Task& task) {
  const std::lock_guard lock(mutex_);
  unfinished_.erase(task.place());
  if (task.place().first.kind == WEFT_RECEIVE) inbox_.note_end_of_receive();
}

void Group::set_timeout(Seconds timeout) {
  check(weft_group_set_timeout(handles()->group.get(), timeout.count()));
  timeout_ = timeout;
}

}  // namespace weft::pytorch
