#pragma once

#include <map>
#include <set>

#include "task.h"

namespace weft::pytorch {

// Receives that the library has not been given yet. They are matched in the order of their posting,
// as in MPI.
//
// A script may post a receive that it never needs. The library takes those as dormant receives, but
// only from a named rank, and each takes room there. So one that names no rank, is large, lies on a
// device or is one of very many waits here until the daemon knows of a send, or, if it names its
// rank, until the script asks for it. The library's rules hold here too:
//
// - None passes an earlier one whose send it could take away, or that shares its memory, unless
//   that one can take the shared bytes elsewhere.
// - None times out while one that it waits behind advances.
// - None that names its rank fails alone while its send could come: the next would get that.
//
// A thread apart looks for the sends. But a script that waits for a send of its own looks first,
// since in an exchange that ends only when the peer has done the same.
//
// The group's mutex guards it.
class Inbox {
 public:
  Inbox(Group& group, std::recursive_mutex& mutex) : group_(group), mutex_(mutex) {}

  void add(Call call, std::shared_ptr<Task> task);
  void note_end_of_receive() { changed_at_ = now(); }
  void ask_for(const Task& receive);

  // For a thread that is about to wait for the task. Call it without the mutex.
  void match_before(Task& awaited);

  // Launches the receives that `call` must follow, as they share memory. Of those that cannot be
  // launched yet, returns the last on each route.
  Tasks clear_the_way_for(const Call& call);

  // False once a search that began after `since` has found that no send is about to be received.
  bool expects_sends(Instant since, bool has_dormant);

 private:
  struct Receive {
    Call call;
    std::shared_ptr<Task> task;
    Tasks follows;
    Instant progress_at{};

    bool has_its_turn() const;
  };
  using Held = std::map<Task::Place, Receive>;

  struct Launched {
    std::weak_ptr<Task> task;
    bool has_met_send = false;
  };

  // inbox.cc: the order of receives.
  bool may_post(const Call& call);
  Held::iterator first_from(int sender, int tag);
  Held::iterator first_for_send_from(int sender, int tag);
  void pass_earlier_receives(Receive& receive);
  void add_to_index(Receive& receive);
  void remove_from_index(const Receive& receive);
  Tasks last_sharing_memory(const Call& call, bool (*meet)(const Buffers&, const Buffers&));
  void launch_those_asked_for();
  void launch(Held::iterator held, int sender, bool has_met_send);
  void launch(Receive receive, bool has_met_send);
  Receive take(Held::iterator held);
  void fail_if(const Error& failure, const std::function<bool(const Call&)>& is_affected);

  // inbox_search.cc: the search for their sends.
  void begin_search();
  void start_thread(Seconds pause);
  void shorten_pause(Seconds pause);
  void match_until_empty();
  bool search(const std::function<void()>& ask);
  void match_all();
  void match_quickly(Instant deadline);
  void match(int tag, Instant deadline);
  std::optional<int> first_tag_from(int64_t least);
  void forget_ended(int first_tag, int last_tag);
  std::shared_ptr<Task> first_woken_on(const Route& route);
  void check_for_senders();
  void check_timeouts();
  void fail_overdue();
  void fail_group(const Error& failure);

  Group& group_;
  std::recursive_mutex& mutex_;
  Held held_;
  std::map<std::pair<uintptr_t, uint64_t>, Receive*> by_address_;  // Of each hull, and by serial.
  size_t longest_hull_ = 0;
  std::map<Route, uint64_t> asked_until_;  // The last serial asked for, if that is still held.

  // The last of each tag and sender. The daemon may not have heard of it, and offer its send again.
  std::map<Route, Launched> launched_;
  std::set<int> advancing_tags_;  // Since the timeouts were last checked.
  uint64_t sends_met_ = 0;
  Instant changed_at_{};
  Instant found_nothing_at_{};
  Instant checked_at_{};

  std::condition_variable_any posted_;
  Seconds pause_{};
  bool has_thread_ = false;
  std::atomic<bool> is_draining_ = false;  // expects_sends() awaits another search.
  bool is_asking_ = false;                 // Only one thread may at a time.
  bool has_news_ = false;         // A receive has been posted since the script last waited.
  bool is_in_use_ = false;        // One has been posted during the thread's present pause.
  bool is_thread_needed_ = true;  // The script did not launch the last receive itself.
};

}  // namespace weft::pytorch
