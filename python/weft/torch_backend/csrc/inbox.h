#pragma once

#include <list>
#include <map>
#include <set>

#include "task.h"

namespace weft::pytorch {

// Receives that the library has not been given yet. They are matched in the order of their posting,
// as in MPI.
//
// Weft receives only from a named rank, and cannot take a receive back: leaving with one aborts the
// group. So each waits here until the daemon knows of a send, or, if it names its rank, until the
// script asks for it. None passes one from any rank with its tag, whose send it could take away. It
// loses nothing by that: any send that would have ended it ends the first instead.
//
// A thread apart looks for those sends. But a script that waits for a send of its own looks first,
// since in an exchange that ends only when the peer has done the same.
//
// The group's mutex guards it.
class Inbox {
 public:
  Inbox(Group& group, std::recursive_mutex& mutex) : group_(group), mutex_(mutex) {}

  void hold(Call call, std::shared_ptr<Task> task);
  void ask_for(const Task& receive);

  // For a thread that is about to wait for the task. Call it without the mutex.
  void match_before(Task& awaited);

  // Launches the receives that `call` must follow, as they share memory. Returns one that cannot
  // be.
  std::shared_ptr<Task> clear_the_way_for(const Call& call);

 private:
  struct Receive {
    Call call;
    std::shared_ptr<Task> task;
    bool is_asked_for = false;
  };

  void match_until_empty();
  bool is_empty();
  void shorten_pause(Seconds pause);
  bool match_all(Instant deadline);
  bool match(int tag, Instant deadline);
  bool launch_first(std::list<Receive>& receives, int sender);
  void launch_those_asked_for(std::list<Receive>& receives);
  void launch(const Receive& receive);
  void withdraw_overdue(std::list<Receive>& receives);

  Group& group_;
  std::recursive_mutex& mutex_;
  std::map<int, std::list<Receive>> by_tag_;
  // Tags and senders whose receives the daemon may not have heard of when it answers the present
  // question. It would offer their sends again.
  std::set<std::pair<int, int>> taken_;
  std::condition_variable_any posted_;
  Seconds pause_{};
  bool has_thread_ = false;
  bool is_asking_ = false;        // Only one thread may at a time.
  bool has_news_ = false;         // A receive has been posted since the script last waited.
  bool is_in_use_ = false;        // One has been posted during the thread's present pause.
  bool is_thread_needed_ = true;  // The script did not launch the last receive itself.
};

}  // namespace weft::pytorch
