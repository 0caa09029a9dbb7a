#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/membership/group_vote.h"
#include "core/transport/transport.h"

namespace weft::membership {

// A host's part in choosing the successors of all its groups. It needs no controller.
//
// The driver says which ranks are here and passes on their calls. This answers the other hosts,
// keeps the votes in the ranks' memory, and fails the groups that a decision has made useless.
class Service {
 public:
  Service(const Settings& settings, const Timing& timing, HostId self, Transport& transport);

  // A rank has joined the group, or is back after a restart of the daemon. Until all of the host's
  // ranks have called, the host answers "wait".
  void attach(const Group& group, const LocalRank& rank);

  // It has left or died, perhaps while the daemon was down, and its memory is not touched again.
  // Its open call gets no outcome. From now on the host answers "gone", or with the decision.
  void detach(const Group& group, int rank, Instant now);

  // An attached rank wants to go on. Without newcomers this fails the group, if nothing else has.
  // Unless it is refused, one outcome follows. It is repeated to a daemon that has restarted.
  Status call(GroupId group, int rank, Call call, Instant now);
  std::optional<Outcome> take_outcome() { return outcomes_.try_pop(); }

  // The rest is for Host.
  void receive(const Packet& packet, Instant now);

  // Queues a few of the proposers' questions in the transport, if it has room. Says whether it did.
  bool ask(Instant now) { return !asking_.empty() && ask_next(now); }

  Instant deadline() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  void expire(Instant now);

 private:
  struct Entry {
    GroupVote vote;
    Decoder decoder;
    Instant timer_at = kNever;
    Instant next_path_check_at = Instant::min();
    bool is_asking = false;
    std::vector<int> missing_in_successor;  // Ranks of that group.
  };

  // Groups with no rank left here.
  struct Deserted {
    std::deque<GroupId> by_age;
    int64_t ranks = 0;
  };

  Entry& entry_for(const Group& group);
  void forget(GroupId group);
  void note_departure(const Group& group, int rank, Instant now);
  Terms terms_for(const Group& group, Call call) const;
  bool answer_for_parent(const Piece& piece, HostId from, Instant now);
  bool answer_for_ancestor(const Piece& piece, HostId from, Instant now);
  bool answer_for_lost_rank(const Piece& piece, HostId from, Instant now);
  void answer_for_successor(const Piece& piece, HostId from, Instant now);
  bool ask_next(Instant now);
  void send(const Heading& heading, const Message& message, HostId to, UserId user,
            bool checks_path, Instant now);
  void follow_up(Entry& entry, Instant now);
  void fail_successor(const GroupVote& parent, int departed_rank, Instant now);

  const Settings& settings_;
  const Timing& timing_;
  const HostId self_;
  Transport& transport_;
  Encoder encoder_;

  std::map<GroupId, Entry> groups_;
  std::map<GroupId, GroupId> parent_of_;     // The values are in `groups_`, but the keys
  std::map<GroupId, GroupId> successor_of_;  // need not be.
  std::map<UserId, Deserted> deserted_;      // Apart, so that no user pushes out another's.
  std::set<std::pair<uint64_t, GroupId>> descendants_;  // By the digest of each ancestor.
  std::deque<GroupId> asking_;
  std::set<std::pair<Instant, GroupId>> timers_;
  Ring<Outcome> outcomes_;
};

}  // namespace weft::membership
