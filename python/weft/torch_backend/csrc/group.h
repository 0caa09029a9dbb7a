#pragma once

#include "inbox.h"

namespace weft::pytorch {

// A Weft group, and its unfinished tasks. Any thread may close it while others use it.
class Group : public std::enable_shared_from_this<Group> {
 public:
  struct Handles {
    Connection connection;
    std::unique_ptr<weft_group, decltype(&weft_group_destroy)> group;
  };

  static std::shared_ptr<Group> join(const Connection& connection, const weft_group_id& id,
                                     int rank, std::vector<int> hosts, Seconds timeout);
  std::shared_ptr<Group> subset(const std::vector<int>& ranks, Seconds timeout);

  // A second group of the same ranks, for calls whose order among this one's would differ between
  // ranks. Only the first `id` is used, and one thread calls this at a time.
  std::shared_ptr<Group> twin(const weft_group_id& id);

  Group(const Connection& connection, weft_group* group, std::vector<int> hosts, Seconds timeout);

  // Throws only if nothing has been started. Any other failure is the task's.
  std::shared_ptr<Task> start(Call call);

  void ask_for(const Task& receive);

  // A task that its maker will finish.
  std::shared_ptr<Task> promise(Call call);

  // Waits for what other ranks may still need of this one, unless the script has given any of it
  // up.
  void drain(Instant began, Instant deadline);
  void abort(const std::string& reason);
  // Aborts what is unfinished.
  void close();

  // Closes all groups of this process, as it exits. Without an `error`, their work may first go on.
  static void close_all(const std::optional<std::string>& error, Seconds patience);

  // Callbacks may start more work, so drain() waits for them too.
  void count_callbacks(int change) { callbacks_due_ += change; }

  // Throws once the group is closed.
  std::shared_ptr<Handles> handles();
  void throw_if_failed();
  bool is_inherited() const { return process_ != getpid(); }
  void require_own_process() const;

  std::vector<std::shared_ptr<Task>> tasks_between(const Task::Place& first,
                                                   const Task::Place& end);
  void forget(const Task& task);

  int rank() const { return rank_; }
  int size() const { return static_cast<int>(hosts_.size()); }
  Seconds timeout() const { return timeout_; }
  void set_timeout(Seconds timeout);

 private:
  std::shared_ptr<Task> make_task(Call& call);
  std::vector<std::shared_ptr<Task>> unfinished();
  void await_end_of_work(Instant deadline);

  const pid_t process_ = getpid();
  const int rank_;
  const std::vector<int> hosts_;
  std::atomic<Seconds> timeout_;
  std::atomic<int> callbacks_due_ = 0;

  std::recursive_mutex mutex_;  // Taken before any task's.
  std::shared_ptr<Handles> handles_;
  std::shared_ptr<Group> twin_;
  std::map<Task::Place, std::shared_ptr<Task>> unfinished_;
  uint64_t tasks_made_ = 0;
  Inbox inbox_{*this, mutex_};
};

}  // namespace weft::pytorch
