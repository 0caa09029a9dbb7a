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

  // On another connection to `socket`, if this one takes no more groups.
  static std::shared_ptr<Group> join(const Connection& connection, const std::string& socket,
                                     const weft_group_id& id, int rank,
                                     const std::vector<int>& hosts, Timeouts timeouts);
  std::shared_ptr<Group> subset(const std::vector<int>& ranks, Seconds timeout);

  // A second group of the same ranks, for calls whose order among this one's would differ between
  // ranks. Only the first `id` is used, and one thread calls this at a time.
  std::shared_ptr<Group> twin(const weft_group_id& id);

  // Its successor, as from weft_group_shrink and weft_group_admit. Signals can interrupt the vote.
  std::pair<std::shared_ptr<Group>, uint64_t> vote_on_survivors(uint64_t held, Seconds grace);
  std::shared_ptr<Group> admit(const std::vector<weft_ticket>& tickets);
  std::string invitation();

  // On the connection that has drawn the ticket.
  static std::shared_ptr<Group> accept(const Connection& connection, const std::string& invitation,
                                       Timeouts timeouts);

  Group(std::shared_ptr<Handles> handles, Timeouts timeouts);

  // Throws only if nothing has been started. Any other failure is the task's.
  std::shared_ptr<Task> start(Call call);

  void ask_for(const Task& receive);
  void match_receives_before(Task& awaited) { inbox_.match_before(awaited); }

  // For memory that the backend reads itself, so that the library cannot put that in order.
  // Throws if it is spoilt.
  void await_writers_of(const Buffers& memory);

  // The second throws the failure of any collective, of any group, that has begun since the first.
  // Unless it `awaits` them, it passes over those that are unfinished.
  static void begin_recording();
  static void end_recording(bool awaits);

  // Whether, since the first, a call has been made here by its thread, by autograd or by a
  // callback. So it has if they have learnt of an older one's failure, and while they wait for one.
  static void begin_noting_calls();
  void note_call();
  bool has_noted_call() const;
  // Tells whether the wait is noted.
  bool begin_wait();
  void end_noted_wait() { --noted_waits_; }

  // Aborts the group if `wait` throws. The other ranks have started their part of the call, which
  // would meet this rank's next one instead.
  void wait_before_call(const std::function<void()>& wait);

  // A collective's task that its maker will finish. Later collectives end only after it.
  std::shared_ptr<Task> promise(Call call);

  // Waits for what other ranks may still need of this one. Returns false if the script has given
  // any of it up, or if the time runs out.
  bool drain(Instant began, Instant deadline);
  // Drains all groups of this process that have futures, whose callbacks may go on in any other.
  static void drain_callbacks(Instant began, Instant deadline);
  void abort(const std::string& reason);
  bool is_idle();
  // The unfinished ones, without messages that have only been posted.
  Tasks awaited();
  // Aborts what is unfinished.
  void close();

  // Closes all groups of this process, as it exits. Their work gets `patience` first.
  static void close_all(const std::optional<std::string>& error, Seconds patience);

  // Callbacks may start more work, so drain() waits for them too.
  void expect_callbacks(const Task& task);
  void note_end_of_callbacks(const Task& task);

  // Throws once the group is closed.
  std::shared_ptr<Handles> handles();
  Connection connection();  // Null once the group is closed.
  bool has_left(int rank);  // Also if the group has failed.
  void throw_if_failed();
  bool is_closed() const { return is_closed_; }
  // For its failure as a whole.
  const std::shared_ptr<Receipt>& receipt() const { return receipt_; }
  bool is_inherited() const { return process_ != getpid(); }
  void require_own_process() const;

  Tasks tasks_between(const Task::Place& first, const Task::Place& end);
  void forget(const Task& task);

  int rank() const { return rank_; }
  int size() const { return static_cast<int>(hosts_.size()); }
  const std::vector<int>& hosts() const { return hosts_; }
  Seconds timeout() const { return timeout_; }
  Timeouts timeouts() const { return {timeout_, unreachable_timeout_}; }
  void set_timeout(Seconds timeout);

 private:
  void hold_vote(const std::function<void()>& vote);
  std::shared_ptr<Task> make_task(Call& call, const std::shared_ptr<Task>& earlier);
  Tasks unfinished();
  bool has_futures();
  void await_end_of_work(Instant deadline);

  const pid_t process_ = getpid();
  const int rank_;
  const std::vector<int> hosts_;
  const Seconds unreachable_timeout_;
  const std::shared_ptr<Receipt> receipt_ = std::make_shared<Receipt>();
  std::atomic<bool> is_closed_ = false;
  std::atomic<Seconds> timeout_;
  std::atomic<uint64_t> called_in_period_ = UINT64_MAX;
  std::atomic<int> noted_waits_ = 0;

  std::recursive_mutex mutex_;  // Taken before any task's.
  std::shared_ptr<Handles> handles_;
  std::shared_ptr<Group> twin_;
  std::map<Task::Place, std::shared_ptr<Task>> unfinished_;
  std::weak_ptr<Task> last_promise_;
  std::multiset<const Task*> with_callbacks_;
  uint64_t tasks_made_ = 0;
  Inbox inbox_{*this, mutex_};
};

}  // namespace weft::pytorch
