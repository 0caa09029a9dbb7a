#pragma once

#include <condition_variable>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>

#include "call.h"
#include "connection.h"
#include "error.h"

namespace weft::pytorch {

class Group;
class Task;

using Tasks = std::vector<std::shared_ptr<Task>>;

// The outcome of a call. Unlike a weft_request, any number of threads may ask for it, and again.
//
// A message may be posted long before it is needed, so its timeout is held until the script asks
// how it went, or how a later one on its route did.
class Task : public std::enable_shared_from_this<Task> {
 public:
  using Place = std::pair<Route, uint64_t>;

  // It ends only after `earlier`, which may be null.
  Task(std::shared_ptr<Group> group, const Call& call, uint64_t serial,
       const std::shared_ptr<Task>& earlier);

  // Whoever has made the task calls one of these three.
  void launch(const Call& call);
  void refuse(const Error& refusal);
  // A failure is taken for the whole group's, unless it comes with a receipt.
  void finish(std::optional<Error> failure);

  // The script's own wait, which signals can interrupt. Throws the failure. A `limit` of zero is
  // none, and the first other one lengthens a message's timeout.
  void await(Seconds limit = {});

  // Sleeps for at most `time`, and tells whether it has ended. This is not the script's asking.
  bool advance(Seconds time);

  void hold_timeout(bool is_held);

  // `job` will run on a thread apart, whether or not anybody waits. An urgent one does not wait
  // for that thread to be woken.
  void on_end(std::function<void()> job, bool is_urgent = false);

  // For what the call reads or writes.
  template <typename Memory>
  void keep_until_end(Memory memory) {
    if (!has_ended()) on_end([kept = std::move(memory)] {});
  }

  // The script has given up waiting, so destroying the group need not wait either.
  void abandon() { is_abandoned_ = true; }
  // So it has if the thread that is to wait next does something else, as after an interrupt.
  void expect_wait() { due_waiter_ = std::this_thread::get_id(); }
  bool is_abandoned() const { return is_abandoned_ || due_waiter_ == std::this_thread::get_id(); }
  // The script's last wait ended at its own limit, and not by an interrupt.
  bool has_outlasted_wait() const { return has_outlasted_wait_; }

  bool has_ended() const { return has_ended_; }
  std::exception_ptr failure() const { return has_ended_ ? failure_ : nullptr; }
  bool has_timed_out() const { return has_ended_ && has_timed_out_; }
  void throw_if_failed() const;
  void sign_for_failure() const;  // The script learns of it without being given the error.

  // Nothing unless it has succeeded in the library.
  std::optional<Seconds> wait_for_peers() const {
    return has_ended_ ? wait_for_peers_ : std::nullopt;
  }

  bool is_launched() const { return peer_ != kAnyRank; }
  bool is_dormant();  // See weft_post_receive.
  bool is_posted();   // So it was launched, and the script has not asked for it.
  bool is_timed();
  bool has_waiter() const { return waiters_ > 0; }
  // For one that is not launched: the library times the others.
  bool is_overdue(Instant last_progress);
  bool writes(const Buffers& memory) const { return overlap(outputs_, memory); }
  bool is_message() const { return place_.first != Route{}; }
  int peer() const { return peer_; }
  const Place& place() const { return place_; }
  Seconds timeout() const { return timeout_; }
  Group& group() const { return *group_; }

 private:
  bool ask(std::optional<bool> is_held);
  void update_request();
  void run_jobs();
  Error explain(const Error& failure) const;
  static void on_notice(void* context, weft_status, const char*);

  const std::shared_ptr<Group> group_;
  const char* const name_;
  const Place place_;
  const Seconds timeout_;
  const Buffers outputs_;
  const bool has_output_;
  const std::string shape_;
  std::atomic<int> peer_ = kAnyRank;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> is_abandoned_ = false;
  std::atomic<bool> has_outlasted_wait_ = false;
  std::atomic<std::thread::id> due_waiter_;
  std::atomic<bool> has_had_limit_ = false;
  std::atomic<int> waiters_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::exception_ptr failure_;
  bool has_timed_out_ = false;
  std::optional<Seconds> wait_for_peers_;
  std::shared_ptr<Task> earlier_;
  Connection connection_;
  std::shared_ptr<const weft_polled_accessor> reader_;
  weft_request* request_ = nullptr;
  // A thread is in weft_wait, which may release the request at any moment. No other may touch it,
  // so that thread passes their wishes on when it comes out.
  bool is_in_wait_ = false;
  Instant timed_from_;  // kNever while the timeout is held.
  bool is_asked_for_ = false;
  bool is_request_held_ = false;
  bool is_request_posted_ = false;
  bool was_dormant_ = false;  // When the library was last asked.
  bool expects_notice_ = false;
  std::vector<std::function<void()>> jobs_;
};

}  // namespace weft::pytorch
