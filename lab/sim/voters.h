#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/node/host.h"
#include "lab/sim/node_clock.h"
#include "lab/sim/node_group.h"

namespace weft::sim {

// A group that may shrink, as all of its hosts know it.
struct VotingGroup {
  std::shared_ptr<const Task> vote;  // Has the group's id and roster, and names its Endings.
  GroupId successor = 0;
  std::vector<uint64_t> peers;  // All ranks would have the same roll here, so they share one.

  // With the roll read, unless it is to be inherited.
  static std::shared_ptr<VotingGroup> make(Task vote, bool has_parent);
};

// What one host's ranks ask of its membership service. Like Applications, they outlive the daemon.
//
// They report by Endings: with a successor if they stay, with an error if they are out of the
// group, and with neither when they hear that it has failed.
class Voters {
 public:
  Voters(HostId self, const NodeClock& clock, std::vector<Ending>& endings)
      : self_(self), clock_(clock), endings_(endings) {}

  void join(std::shared_ptr<VotingGroup> group);
  void move_on(GroupId parent, std::shared_ptr<VotingGroup> successor);
  void leave(GroupId group);
  bool are_in(GroupId group) const {
    return groups_.contains(group) && !groups_.at(group).has_left;
  }
  void shrink(GroupId group, uint64_t held);

  // Tells the daemon all that it has not been told since it started, and takes its outcomes.
  void submit_to(Host& host, Instant now);
  void take_outcomes(Host& host, Instant now);

  void hear_of_failure(GroupId group, Instant now);

  // As in Applications.
  void daemon_died();
  void lose_memory(Instant now);
  Instant give_up(Instant away_since, Instant now);

 private:
  struct Member {
    std::shared_ptr<VotingGroup> group;
    std::map<int, std::vector<uint64_t>> votes;  // By rank.
    std::optional<uint64_t> held;                // While they wait for an outcome.
    bool is_attached = false;
    bool has_called = false;
    bool has_left = false;

    membership::LocalRank rank(int number);
  };

  void drop_out(Member& member, Error error, Instant now);

  HostId self_;
  const NodeClock& clock_;
  std::vector<Ending>& endings_;
  std::map<GroupId, Member> groups_;
};

}  // namespace weft::sim
