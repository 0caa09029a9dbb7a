#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/node/host.h"
#include "daemon/clients/dependencies.h"
#include "daemon/clients/group_timers.h"
#include "daemon/clients/local_operation.h"
#include "daemon/clients/membership_table.h"
#include "daemon/clients/sender_watch.h"

namespace weft::clients {

// Ranks that wait for one another on this host hear of a failure elsewhere within this time.
inline constexpr Duration kGatheringCheckPeriod = 250ms;

// The daemon that clients are served by.
struct Daemon {
  Host& host;
  const Settings& settings;
  HostId self = 0;
  std::string device{};  // See Nic::device().
  Helpers::Rules helpers{};

  std::string name() const { return NodeId::host(self).name(); }
};

// A rank is lost if its client goes without a word. It goes unseen if this daemon never served it.
enum class Departure { kLeft, kLost, kUnseen };

// A group, as one host sees it: which of its ranks are here, and their unfinished operations.
class LocalGroup {
 public:
  LocalGroup(const Daemon& daemon, const MembershipTable& memberships, Planner& planner,
             Helpers& helpers, GroupId id, GroupId successor, UserId share, Roster roster)
      : daemon_(daemon),
        memberships_(memberships),
        planner_(planner),
        helpers_(helpers),
        id_(id),
        successor_(successor),
        share_(share),
        roster_(std::make_shared<const Roster>(std::move(roster))) {}

  GroupId id() const { return id_; }
  UserId share() const { return share_; }
  const Roster& roster() const { return *roster_; }
  membership::Group for_votes() const { return {id_, successor_, roster_, share_}; }

  // For operators. The latest name that any of its ranks here has given.
  const std::string& job() const { return job_; }
  void name_job(const std::string& name) {
    if (!name.empty()) job_ = name;
  }

  // Ranks. `rank` is one of this host's.
  void admit(int rank) { present_.insert(rank); }
  void depart(int rank, Departure how, Instant now);
  void note_departure_elsewhere(int rank) { senders_.note_departure(rank); }
  bool has_lost_ranks() const { return memberships_.find_gone({id_, 0}).has_value(); }
  bool has(int rank) const { return present_.contains(rank); }
  bool has_gone(int rank) const { return memberships_.has_gone({id_, rank}); }

  // Operations. `submit` has been validated against the roster. add() and complete() return when
  // expire() is next due.
  Instant add(const Submit& submit, Finish finish, Part part, Instant now);
  Instant complete(const Completion& completion, Instant now);
  void restore(const PastSuccesses& past, Instant now);

  // A receive that is only posted stays out of the transport, and so is neither timed nor failed
  // for its sender's sake, until its send is known or its rank needs it. wake() says the first, of
  // it and so of those before it, and review() looks for either. Both return as add() does.
  bool is_dormant(Sequence sequence) const;
  Instant wake(Sequence sequence, Instant now);
  Instant review(Sequence sequence, Instant now);

  // A rank whose send to `rank` no receive has met, or -1. Fails if none could send, having left or
  // been unreachable for that timeout. `asker` is told of unreachable hosts before then.
  Result<int> next_sender_to(int rank, const FindSender& question, Duration unreachable_timeout,
                             SlotTable& asker, Instant now);
  Result<int> next_tag_sent_to(int rank, int64_t least, Instant now);

  // For a send that its rank has yet to start. Returns whether its receive is known to have begun.
  // If it is announced, next_sender_to() names that rank on the receiver's host.
  Result<bool> offer_send(Sequence sequence, bool announces, Instant now);

  // As far as this host knows. If it does not, it asks the rank's own host, on behalf of `asker`.
  // A group that has failed gives its error in place of a no. A rank that its host has not known
  // for `patience`, as after a reboot, counts as having left.
  Result<bool> has_left(int rank, int asker, Duration patience, Instant now);

  // Tells every host. Operations that are running end when the transport has let go of them.
  void fail(const Error& error, Instant now);

  // Ends the receives of a rank that is leaving. That fails only those who send to it.
  void withdraw_receives(int rank, const Error& error, Instant now);

  // Takes over a failure that the transport has recorded, if any.
  void hear_of_failure(Instant now);

  // Starts operations whose turn has come, and fails the group if one has waited too long for a
  // local rank, a plan or room. Of many queues it looks at only some, and goes on when next called.
  GroupTimers::Look expire(Instant now);
  // The queues that it has already looked at must have another look by then.
  void look_again_by(Instant at) { sweep_.again_at = std::min(sweep_.again_at, at); }
  // A call with a timeout of its own has begun or ceased to wait in a client. expire() is then due.
  void note_mixed_timeouts() { has_mixed_timeouts_ = true; }

  // If `id`, or the first of its queue, waits for room behind work that advances.
  std::optional<RankService::WaitForRoom> wait_for_room(const OperationId& id, Instant now);

  // The operation of another queue that keeps this host's ranks from submitting `sequence`.
  struct Awaited {
    Sequence sequence = 0;
    Instant advanced_at;
  };
  std::optional<Awaited> dependency_of(Sequence sequence) const;
  void note_progress_before_receive(int rank, Sequence receive, Instant at);
  Dependencies& dependencies() { return dependencies_; }

  // One that others of its host wait for: here, or as another host has said.
  std::optional<int> late_rank_in(Sequence sequence) const;
  void note_late_rank(Sequence sequence, int rank, Instant now);

  bool has_ranks() const { return !present_.empty(); }
  bool has_operations() const { return !operations_.empty(); }

  // Operations that have not reached the transport yet, for an operator.
  void list_gatherings(std::vector<Gathering>& gatherings, Instant now) const;

 private:
  struct Entry {
    std::unique_ptr<LocalOperation> operation;
    Finish finish = Finish::kAlone;
    bool is_awaited = false;  // By another host, while it has no room here.
    Instant call_at{};
    std::map<HostId, std::pair<int, Instant>> late_ranks;  // Elsewhere, and as of when.
  };
  using Operations = std::map<Sequence, Entry>;

  Result<Instant> look_at(Operations::iterator each, bool is_first, Instant now);
  std::vector<int> ranks_missing_from(Sequence sequence) const;
  std::optional<Awaited> direct_dependency_of(Sequence sequence) const;
  std::optional<Instant> progress_ahead_in_clients(Sequence sequence, Instant now) const;
  Duration time_for_dependency(Sequence sequence) const;
  Instant follow_dependency(Sequence sequence, LocalOperation& operation, Instant now) const;
  LastProgress progress_before(Sequence sequence) const;
  bool stays_dormant(Operations::iterator entry, Instant now);
  Instant start_from(Sequence sequence, Instant now);
  Result<Instant> try_to_start(Operations::iterator entry, Instant now);
  Result<bool> take_room(Operations::iterator entry, bool is_first, Instant now);
  HostId peer_in(const Collective& collective) const;
  void search_on(HostId host, Sequence sequence, Instant now);
  bool awaits_opening(Sequence sequence) const;
  void watch_waiting_calls(Sequence sequence, Instant now);
  QueueDeadline deadline_of_queue(Sequence sequence, Instant now);
  Result<Instant> watch_wait_to_start(Operations::iterator first, Instant now);
  Result<Relief> settle_relief(LocalOperation& operation) const;
  Status check_nobody_left(const LocalOperation& operation) const;
  Status check_nobody_waits_elsewhere() const;
  std::vector<Sequence> sends_waiting_for(int receiver) const;
  Status check_a_sender_remains(int receiver, Duration unreachable_timeout, SlotTable& asker,
                                Instant now);
  void answer_offer(Sequence sequence, Instant now);
  void watch_senders(int receiver, Duration unreachable_timeout, Instant now);
  void ask_in_turn(int rank, int asker, Instant now);
  OperationId question_after(int rank, int asker) const;
  void tell_of_leaving(int rank, int peer);
  bool is_known_gone(int rank) const;
  void ask_after(int rank, int asker, Instant now);
  Operations::iterator conclude(Operations::iterator entry, const Status& status, Instant now);
  void log_if_changed(const Collective& collective, const Relief& relief);
  void log_if_changed(const Growth& ended);
  Error name_ranks(Error error) const;
  void record_failure(const Error& error, Instant now);

  const Daemon& daemon_;
  const MembershipTable& memberships_;
  Planner& planner_;
  Helpers& helpers_;
  GroupId id_;
  GroupId successor_;
  UserId share_;                          // That its packets count against.
  std::shared_ptr<const Roster> roster_;  // Shared with the planner's thread.
  std::string job_;
  std::set<int> present_;
  SenderWatch senders_{*roster_, daemon_.self, daemon_.host.liveness()};
  Operations operations_;
  struct {
    Sequence next = 0;
    Instant again_at = kNever;
  } sweep_;  // Of expire() over the operations.
  Dependencies dependencies_;
  // By queue, when the last ended of the operations that an earlier daemon had. After a restart
  // that can be before the next has been read again from its client.
  std::map<Sequence, Instant> resumed_ended_at_;
  bool has_watched_senders_ = false;
  int questions_left_ = 0;  // That has_left() may send until they are renewed.
  Instant questions_renewed_at_{};
  LruMap<int, int> unsent_questions_;  // The asker, by the rank that it asks after.
  std::optional<Duration> first_timeout_;
  bool has_mixed_timeouts_ = false;  // Otherwise the first of a queue always times out first.
  std::optional<Error> failure_;
  Relief logged_relief_;
  bool is_handing_over_ = false;  // As last logged.
};

}  // namespace weft::clients
