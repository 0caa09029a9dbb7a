#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/base/ring.h"
#include "core/membership/agreement.h"
#include "core/membership/call.h"
#include "core/membership/silence_watch.h"
#include "core/membership/vote_record.h"

namespace weft::membership {

// Joins one group's Agreement to its ranks on this host: gathers their calls, keeps the vote in
// their memory, and gives each call its outcome.
//
// The host votes only while all its ranks are attached and none disowns another, and saves the vote
// in each before it answers. So after a restart any one of them knows all that was promised. It can
// do without newcomers that have been in no collective, since it never votes without its old ranks.
class GroupVote {
 public:
  GroupVote(Group group, HostId self, Ring<Outcome>& outcomes);

  const Group& group() const { return group_; }
  Heading heading() const { return {group_.id, roll_}; }
  const std::optional<SavedVote>& parent() const { return parent_; }
  std::optional<uint64_t> generation() const { return generation_; }
  bool has_ranks() const { return !ranks_.empty(); }
  bool has(int rank) const { return ranks_.contains(rank); }
  bool is_excluded() const;

  // As this host's ranks know. The first is 0 if they do not.
  Incarnation incarnation_of(int rank) const;
  bool has_met(int rank) const;  // It has had a part in an operation of this group.
  bool has_lost(Incarnation rank) const;
  bool is_fellow(Member from, uint64_t credential);  // See credentials.h.
  bool disowns(HostId host, uint64_t credential) const;

  // In the ranks' memory.
  void keep_wait(int subject, const Wait& wait);
  std::optional<Wait> wait_for(int subject, Instant now) const;

  void note_passed_barrier(Sequence barrier) { passed_barrier_ = barrier; }

  void attach(const LocalRank& rank);
  void detach(int rank);
  void note_joined_successor(Incarnation rank);

  // A rank that the successor expects, and that has gone without joining it. Each is named once.
  std::optional<int> take_deserter();
  const Successor* successor() const { return agreement_.successor(); }

  void call(int rank, const Call& call, Terms terms, Instant now);

  // As in Agreement, but the vote has been saved when they return.
  std::optional<Message> receive(Member from, uint64_t roll, const Message& message, Instant now);
  void hear_from_newcomer(HostId host, uint64_t roll, const Message& decided, Instant now);
  std::optional<Outgoing> transmit();
  Instant deadline() const { return std::min(agreement_.deadline(), next_round_at_); }
  void expire(Instant now);

 private:
  struct OpenCall {
    uint64_t held = 0;
    Terms terms;
    int64_t made_in = 0;  // A round.
    std::function<void(const Round&, Instant)> on_round;
  };

  struct Rank {
    LocalRank memory;
    uint64_t roll = 0;
    bool has_joined_successor = false;
    std::optional<OpenCall> call;
  };

  VoteRecord record_of(const Rank& rank) const { return {rank.memory.votes, *group_.roster}; }
  bool has_all_ranks() const { return ranks_.size() == group_.roster->ranks_of(self_).size(); }
  uint64_t roll_of(Rank& rank) const;  // 0 if it has read none.
  uint64_t name_of(const Rank& rank) const;
  std::optional<int> find_impostor();
  bool can_vote();
  int first_newcomer() const;
  bool can_stay_without_newcomers() const;
  Duration count_wait_for_newcomers(Instant now);
  bool has_waited_for_newcomers() const;
  void report_round(Instant now);
  void stand_by(const Vote& vote);
  void go_on_if_all_have_called(Instant now);
  bool has_run_out(const OpenCall& call) const;
  void settle();
  void end(int rank, Outcome::Verdict verdict, const std::string& reason = {});

  Group group_;
  Member self_;
  Ring<Outcome>& outcomes_;
  std::map<int, Rank> ranks_;
  std::set<int> departed_;
  std::set<int> deserters_;  // Those of them that had not joined the successor.
  uint64_t roll_ = 0;        // This host's credential, once it is known.
  bool is_voting_ = false;
  bool is_outdated_ = false;
  bool is_stranger_ = false;
  bool has_lost_a_newcomer_ = false;  // Before it joined.
  bool is_without_newcomers_ = false;
  std::optional<SavedVote> parent_;
  std::optional<uint64_t> generation_;
  std::optional<Sequence> passed_barrier_;

  Agreement agreement_;
  Vote saved_;                       // In every attached rank.
  std::optional<Outgoing> put_off_;  // The last question that got a "wait", and who asked it.
  std::optional<Outgoing> late_answer_;
  SilenceWatch silence_;
  std::optional<Member> to_check_;

  // Calls count rounds, not time, so that a daemon that was frozen asks before it gives up.
  Instant next_round_at_ = kNever;
  int64_t rounds_ = 0;
  int64_t last_round_with_quorum_ = 0;
};

}  // namespace weft::membership
