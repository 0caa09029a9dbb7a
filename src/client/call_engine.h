#pragma once

#include <list>
#include <memory>
#include <string_view>
#include <vector>

#include "client/call_queues.h"
#include "client/requests.h"

namespace weft::clients {

// Takes a client's calls from their queues to their outcomes. It is passive: it has no thread,
// lock, clock or socket, and moves only when its driver calls it.
class CallEngine {
 public:
  // Up to here a copy takes less time than waking a thread for it, so advance() makes it itself.
  static constexpr uint64_t kLargestQuickCopy = 256 << 10;

  class Driver {
   public:
    virtual void launch(Operation& operation, Outgoing message) = 0;
    virtual void send(Outgoing message) = 0;

    // The call has counted, so its group cannot go on: a retry would meet the others' next call.
    virtual void abort_for(Operation& call, std::string_view what_failed, const Error& cause) = 0;

    // Takes them out of the list.
    virtual void tell(std::list<Notification>& notifications) = 0;

   protected:
    ~Driver() = default;
  };

  CallEngine(Arena& arena, Requests& requests, SpoiltOutputs& spoilt, const Welcome& fabric,
             Driver& driver)
      : arena_(arena), requests_(requests), spoilt_(spoilt), fabric_(fabric), driver_(driver) {}

  // After an error or an exception the call has not counted.
  Result<Operation*> start(const std::shared_ptr<Membership>& membership, Call call, Instant now);
  void hold_timeout(Operation& call, bool is_held, Instant now);
  bool is_dormant(const Operation& call) const;  // See weft_post_receive.
  void notify(Operation& call, Notification notification, Instant now);

  // Does all that is due, but for large copies. Whenever more may fall due that nobody waits for,
  // it sees to it that the doorbell rings with kCopyDue or kAnyConclusion. Returns false if it has
  // run out of memory, and must be called again.
  bool advance(Instant now);

  // While this holds, advance() must be called again and again. The doorbell rings as it begins to.
  bool awaits_devices() const { return queues_.awaits_devices(); }

  // Call it now and then. The daemon cannot time a call that it has not been given for want of
  // memory.
  void check_timeouts(Instant now);

  // The next check tells it of the calls that wait here.
  void note_new_daemon() { queues_.note_new_daemon(); }

  // A large copy, of this call or of any, that no other thread is making. The driver calls copy(),
  // for which it need not keep others out, and then finish_copy().
  Operation* take_copy(Operation* only);
  static Status copy(const Operation& call);
  void finish_copy(Operation& call, const Status& status);

  // One that no thread sees to, and that must not wait for an accessor which may be blocked.
  Operation* find_copy_for_stand_in() const;

  // A thread that waits for a call has a core, and sees to all its steps. No other is woken for
  // them. A call that is awaited has its caller for a waiter from the start.
  void add_waiter(Operation& call);
  void remove_waiter(Operation& call, Instant now);
  void stop_expecting_caller(Operation& call, Instant now);  // It has asked, and does not wait.

  // One waiter at a time can also attend to the calls that have none, as an exchange's receive has
  // while its send is awaited. It then calls advance() whenever the doorbell rings, and the
  // progress thread is not woken for that. Returns false if there is no need, or another does it.
  bool begin_attending();
  void end_attending(Instant now);

  // Ends the calls of a group that has failed, unless they have begun or must end after one that
  // has.
  void drop_waiting(const Membership& membership);
  std::vector<Operation*> unfinished_in(const Membership& membership) const;
  bool hurry_user_of(const Buffers& buffers, const Membership& membership) {
    return queues_.hurry_user_of(buffers, membership);
  }
  std::set<int> senders_awaited(const Membership& membership, uint32_t tag) const {
    return queues_.senders_awaited(membership, tag);
  }

  // For a rank that leaves. The driver repeats the first, and makes the copy that the second finds,
  // until there is none. After the third, the group's calls touch no ordinary memory again.
  void stop_calls(const Membership& membership);
  Operation* find_copy(const Membership* only) const;
  void deliver_to_ordinary_memory(const Membership& membership);

  // Decides every call without the daemon, which may yet wake, and keeps it from all their memory.
  // They then end as any others do, but the client can borrow no more.
  void take_back_all(const Error& error);

  // Likewise for one group, and the client goes on. If the daemon has decided any of those calls,
  // or has their buffers for others too, this returns false, and take_back_all() must follow.
  bool abandon_calls(const Membership& membership, const Error& error);
  bool has_calls() const { return !queues_.empty(); }
  bool has_calls_in(const Membership& membership) const { return queues_.has_calls_in(membership); }

 private:
  Status check_early(Operation& call);
  void enqueue(Operation& call, uint64_t number);
  void discard(Operation& call);
  Status lend(Operation& call);
  void begin(Operation& call, Instant now);
  void await_copy(Operation& call, Operation::Copy::Kind kind);
  void deliver_and_end(Operation& call);
  void drop_copy(Operation& call);
  bool needs_attention() const { return queues_.has_waiting() || unattended_ > 0; }
  void nudge(const Operation& call) const;
  Operation* next_quick_copy() const;
  void submit(Operation& call);
  bool collect();
  void release_input_if_copied(Operation& call);
  void release_buffers_of_failed(Operation& call);
  void review(Operation& call);
  void conclude(Operation& call);
  bool is_behind_a_collective(const Operation& call) const;
  void end(Operation& call, Status outcome);
  void publish(Operation& call, Status outcome);
  void watch(Operation& call);
  void watch_those_before(const Operation& collective);

  // call_engine_receives.cc
  void take_message(Operation& receive);
  bool withdraw_input(const Operation& call, const Buffers& taken);
  void put_off_write(Operation& receive);
  void end_overtaking(Operation& receive, bool has_written);
  void release_sender(const Operation& receive, OutputCopy copy);
  void wait_behind(Operation& earlier, Operation& receive);
  void wake_those_behind(Operation& call);
  void follow_user_of_output(Operation& receive);
  void pass_on_progress_ahead(const Operation& receive, Instant at);
  void pass_on_progress_to_receives();

  // call_engine_timeouts.cc
  void make_needed(Operation& posted, Instant now);
  void pass_on_timeouts(const Operation& call, Instant now);
  void pass_on_news(bool is_due, Instant now);
  void pass_on_ends_of_holds();
  void pass_on_waits_for_room(Instant now);
  void pass_on_end_of_wait_for_room(const Operation& call);

  Arena& arena_;
  Requests& requests_;
  SpoiltOutputs& spoilt_;
  const Welcome& fabric_;
  Driver& driver_;
  CallQueues queues_;
  std::vector<Operation*> copies_;  // All that have one due, or taken.
  size_t unattended_ = 0;           // Calls that are watched, and have no waiter.
  bool has_attendant_ = false;
  bool has_ended_holds_ = false;  // Since the last check of timeouts.
};

}  // namespace weft::clients
