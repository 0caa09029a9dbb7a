#pragma once

#include <list>
#include <map>

#include "task.h"

namespace weft::pytorch {

// Receives from any rank. They are matched in the order of their posting, as in MPI.
//
// Weft receives only from a named rank, so each waits here until the daemon knows of a send. Later
// receives with its tag wait behind it, or they could take that send away. They lose nothing by
// that: any send that would have ended one of them ends the first instead.
//
// The group's mutex guards it.
class Inbox {
 public:
  Inbox(Group& group, std::recursive_mutex& mutex) : group_(group), mutex_(mutex) {}

  bool must_hold(const Call& call) const;
  void hold(Call call, std::shared_ptr<Task> task);

  // A receive that `call` must follow, as they share memory. The library does not know of it yet.
  std::shared_ptr<Task> find_in_the_way_of(const Call& call) const;

 private:
  struct Receive {
    Call call;
    std::shared_ptr<Task> task;
  };

  void match_until_empty();
  bool match(int tag);
  void launch_first(std::list<Receive>& receives, int sender);
  void withdraw_overdue(std::list<Receive>& receives);

  Group& group_;
  std::recursive_mutex& mutex_;
  std::map<int, std::list<Receive>> by_tag_;
  bool is_matching_ = false;
};

}  // namespace weft::pytorch
