#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/membership/group_vote.h"
#include "core/settings/timing.h"
#include "core/transport/request.h"

namespace weft {
class Transport;
}  // namespace weft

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
  Status call(GroupId group, int rank, const Call& call, Instant now);
  std::optional<Outcome> take_outcome() { return outcomes_.try_pop(); }

  // For a rank that an operation waits for. If it went before it joined the group, or its host has
  // forgotten all, nobody would miss it. So its host is asked to look for its process.
  void search_for(GroupId group, int rank, Duration unreachable_timeout, Instant now);

  // The driver does that, and has the rank depart if it has gone. It says whether it knows anything
  // of it. `was_here` if the service has seen that process leave another group.
  using LookForRank = std::function<bool(const GroupRank&, Incarnation, bool was_here)>;
  void on_search(LookForRank look) { look_for_rank_ = std::move(look); }

  // For a rank that no operation waits for, so this fails no group.
  void search_in_passing(GroupId group, int rank, Instant now);

  // For how long its host has answered searches that it does not know it, as after a reboot.
  Duration unknown_for(GroupId group, int rank) const;

  // Hosts whose ranks have left cannot vote. So they are asked whether they had passed this
  // barrier, and the open calls hear of a yes in their rounds.
  void watch_barrier(GroupId group, Sequence barrier);

  // A group's ranks keep these for the next daemon: see VoteRecord.
  void keep_wait(GroupId group, int subject, const Wait& wait);
  std::optional<Wait> wait_for(GroupId group, int subject, Instant now) const;

  // Asks another host to return a full packet, and says how many it has returned so far.
  uint32_t ping(HostId host, UserId user, Instant now);

  // The rest is for Host.
  void receive(const Packet& packet, Instant now);

  // Queues a few of the proposers' questions in the transport, if it has room. Says whether it did.
  bool ask(Instant now) { return (!asking_.empty() || !searches_due_.empty()) && ask_next(now); }

  Instant deadline() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  void expire(Instant now);

 private:
  struct Search {
    Duration patience = Duration::max();
    std::optional<Instant> needed_at;  // When an operation last waited, with that patience.
    Instant next_at = Instant::min();
    std::optional<Wait> unknown;  // Since its host last knew it.
  };

  struct Try {
    Member suspect = kNobody;
    std::optional<HostId> guess;
    Instant ended_at;
    bool counts_steps = false;
  };

  struct Entry {
    GroupVote vote;
    Decoder decoder;
    Instant timer_at = kNever;
    Instant next_path_check_at = Instant::min();
    bool is_asking = false;
    std::vector<int> missing_in_successor;  // Ranks of that group.
    std::map<int, Search> searches;         // By rank.
    Instant repeat_searches_at = kNever;
    std::optional<Sequence> barrier;
    std::optional<Try> failed_try;  // As of the last call.
  };

  // Groups with no rank left here.
  struct Deserted {
    std::deque<GroupId> by_age;
    int64_t ranks = 0;
  };

  Entry& entry_for(const Group& group);
  void forget(GroupId group);
  Entry& note_departure(const Group& group, int rank);
  const Try* first_try(const GroupVote& vote, const Call& call, Instant now) const;
  Member suspect_for(const GroupVote& vote, const Call& call, Instant now) const;
  Terms terms_for(const GroupVote& vote, const Call& call, Instant now) const;
  bool answer_for_parent(const Piece& piece, HostId from, Instant now);
  bool answer_for_ancestor(const Piece& piece, HostId from, Instant now);
  bool answer_for_lost_rank(const Piece& piece, HostId from, Instant now);
  void answer_for_successor(const Piece& piece, HostId from, Instant now);
  bool ask_next(Instant now);
  bool ask_in_turn(UserId user, std::deque<GroupId>& groups, Instant now);
  void send_from(const GroupVote& vote, Message message, HostId to, bool checks_path, Instant now);
  void send(const Heading& heading, const Message& message, HostId to, UserId user,
            bool checks_path, Instant now);
  void follow_up(Entry& entry, Instant now);
  Entry* fail_useless_groups(Entry& entry, Instant now);
  void schedule(Entry& entry);
  Entry* fail_successor(const GroupVote& parent, int departed_rank, Instant now);

  // In peer_checks.cc.
  Search* begin_search(GroupId group, int rank, Instant now);
  void search_for_unjoined(const GroupVote& vote, int member, Instant now);
  void repeat_searches(Entry& entry, Instant now);
  void send_searches(Instant now);
  bool is_unknown(GroupId group, const Message& search);
  void note_answer(const GroupRank& rank, HostId from, bool is_unknown, Instant now);
  void give_up(const Group& group, int rank, Duration waited, Instant now);
  void receive_check(const Piece& piece, HostId from, Instant now);

  const Settings& settings_;
  const Timing& timing_;
  const HostId self_;
  Transport& transport_;
  Encoder encoder_;

  std::map<GroupId, Entry> groups_;
  std::map<GroupId, GroupId> parent_of_;     // The values are in `groups_`, but the keys
  std::map<GroupId, GroupId> successor_of_;  // need not be.
  std::map<UserId, Deserted> deserted_;      // Apart, so that no user pushes out another's.
  std::set<std::pair<uint64_t, GroupId>> generations_;
  std::map<UserId, std::deque<GroupId>> asking_;  // Apart, so that none waits for another's room.
  std::set<std::pair<Instant, GroupId>> timers_;
  Ring<Outcome> outcomes_;

  LookForRank look_for_rank_;
  std::vector<GroupRank> searches_due_;
  std::map<HostId, uint32_t> pongs_;
  std::map<UserId, std::set<HostId>> pinged_;  // Since they were renewed.
  Instant pings_renewed_at_ = Instant::min();
};

}  // namespace weft::membership
