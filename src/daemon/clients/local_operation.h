#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client_protocol/client_memory.h"
#include "core/collective/memory_storage.h"
#include "core/collective/rank_records.h"
#include "core/transport/request.h"
#include "daemon/clients/helpers.h"
#include "daemon/clients/plan_record.h"
#include "daemon/clients/planner.h"

namespace weft::clients {

// One rank's part of an operation, checked to lie inside its client's memory.
struct Part {
  Reply reply;
  int rank = 0;
  bool receives = false;
  std::string description;
  std::map<int, PairCounts> pair_counts;  // Its own, if the collective has any.
  RankMemory buffers;
  std::span<std::byte> workspace;
  Incarnation incarnation = 0;
  std::span<uint64_t> peers;
  pid_t process = 0;  // As for Helpers::place_for().
  Instant entered{};
};

// A late rank is given the whole timeout by its own host, which can name it. Other hosts can name
// only that host, so they wait longer. This also covers the transport's giving up early, by up to
// 4% or half a second.
constexpr Duration timeout_in_transport(Duration timeout) {
  return timeout + std::min<Duration>(timeout / 9, 1s);
}

// The error for a group whose rank has gone without a word.
Error rank_lost(int rank, HostId host);

// An operation on one host: gathers the local ranks' parts, and makes one Request of them.
class LocalOperation final : public Requesters {
 public:
  LocalOperation(const Collective& collective, const Roster& roster, HostId self, Duration timeout,
                 Weight weight);
  LocalOperation(const LocalOperation&) = delete;
  ~LocalOperation() override;

  // Keeps the part even if it does not fit, so that it hears of the failure with the others.
  Status add(Part part);

  // For the part just added. A rank's call is progress, but not its repetition to a new daemon.
  void note_arrival(const OperationId& id, const LastProgress& of_earlier, Instant now);

  // Its last progress is kept in every part's slot, since any may be the first to reach a new
  // daemon.
  const LastProgress& last_progress() const { return last_progress_; }
  void note_progress(const LastProgress& progress);
  void note_progress_before_receive(Instant at);

  // Whether it has been handed to the transport before, by this daemon or an earlier one.
  bool has_run() const;

  // See LocalGroup::is_dormant(). Its time counts from when it wakes.
  bool is_dormant() const { return is_dormant_; }
  bool is_posted() const;  // By its rank, which does not need it yet.
  void wake(Instant now);

  // An error if its timeout has run out over several restarts. This daemon may not last either.
  Status check_restarts(Instant now) const;

  // The local ranks whose parts are still to come.
  std::vector<int> missing_ranks() const;
  bool is_gathered() const { return missing_.empty(); }
  bool awaits_receive() const;
  bool has_send() const;  // Of a message: its sender is of this host, and has started it.
  bool has_part_of(int rank) const;

  // Whether every rank that has come was in it when it ran under this incarnation.
  bool has_only_parts_of(Incarnation incarnation) const;

  // Once none is missing, it is given a plan, which may not be ready yet. The relief is the one on
  // record if the operation has run before, and else that which `choose` gives.
  const Collective& collective() const { return collective_; }
  Result<Relief> settle_relief(const std::function<Relief()>& choose, ReliefAdvice advise);
  void set_plan(std::shared_ptr<PendingPlan> plan) { plan_ = std::move(plan); }
  const PendingPlan* plan() const { return plan_.get(); }

  // Before it is planned, and again when the plan is ready. Charges its schedule to its client's
  // budget, if the size is known, and returns false if it must wait for room. It then drops the
  // plan and remembers only the size, since a schedule that waited would take the very memory that
  // the budget bounds.
  enum class Claim {
    kBehind,   // An earlier operation of its queue is unfinished.
    kFirst,    // None is.
    kAwaited,  // None is, and another host has it too, or no other takes part.
  };
  Result<bool> take_room(Claim claim);

  // It is the first of its queue, has found no room, and its timeout runs.
  bool is_blocked() const { return blocked_by_ != nullptr; }

  // For one that has found no room: when those that have it last made progress.
  Instant progress_of_others() { return first_part().reply.account().budget->advanced_at; }

  // It has advanced in the transport, or ended.
  void tell_those_without_room(Instant at);

  // Once the ready plan has room. Resumes from whatever progress the workspace holds.
  Result<Request> start(OperationId id, const Settings& settings, Helpers& helpers);
  bool is_resumed() const { return is_resumed_; }  // An earlier daemon had a part of it.
  bool is_running() const { return storage_ != nullptr; }

  // Once the transport has let go of it. It then has no plan, and `greater` on record.
  void give_up_plan(const Relief& greater);

  Status check_waiting() const override;
  Status claim_success() override;
  void note_stream_stored() override;
  bool may_finish_streams() const override;
  bool puts_off_timeout(Instant now) override;
  Duration unreachable_timeout() const override;
  void note_wait_for_hosts(Duration time);
  void conclude(const Status& status);

  const std::string& description() const { return description_; }
  Duration timeout() const { return timeout_; }  // The shortest of its parts'.
  void limit_timeout(Duration timeout) { timeout_ = std::min(timeout_, timeout); }

  // Of the calls that wait behind it in its ranks' clients, the one with the shortest timeout.
  struct CallBehind {
    Duration timeout;
    Instant first_seen_at;
    auto operator<=>(const CallBehind&) const = default;
  };
  std::optional<CallBehind> find_call_behind(Instant now);

 private:
  struct Role {
    int rank = 0;
    bool receives = false;
    bool operator==(const Role&) const = default;
  };

  struct Workspace {
    std::span<uint64_t> progress;
    std::span<uint64_t> deliveries;
    std::span<std::byte> scratch;
    std::span<std::byte> for_helpers;
  };

  Error no_part_for(int rank) const;
  void keep_suspect(const std::optional<Suspect>& suspect);
  bool has_room(Claim claim);
  bool may_be_held() const;
  void set_blocked(bool is_blocked);
  void refund();
  Part& first_part();
  const Part* receive() const;  // Null if it has none here.
  PlanRecords plan_records();
  Status check_workspace(size_t bytes);
  Result<Workspace> open_workspace(const Schedule& schedule, const Settings& settings,
                                   uint64_t for_helpers);
  Helpers::Place place_for(const Helpers& helpers, const Settings& settings) const;
  Status finish_outputs();
  std::vector<RankMemory> rank_memories() const;
  Status identify_ranks(std::span<uint64_t> deliveries);
  Status read_rolls() const;

  Collective collective_;
  const Roster& roster_;
  HostId self_;
  Duration timeout_;
  Weight weight_;
  std::string description_;
  std::vector<Role> missing_;
  std::vector<Part> parts_;
  uint64_t owner_ = 0;  // Of the last progress in the parts' slots.
  LastProgress last_progress_;
  CallEntry entry_;
  std::optional<Suspect> suspect_;
  std::optional<HostId> logged_;  // The unreachable host that its ranks have been told of.
  bool is_dormant_ = false;
  bool is_resumed_ = false;
  bool has_restarted_again_ = false;
  bool has_lacked_room_ = false;
  bool has_overtaken_ = false;  // It took room without waiting, or overdrew, while others waited.
  ReliefAdvice advise_relief_;  // Null for a call that has only one plan.
  Relief relief_;
  std::shared_ptr<PendingPlan> plan_;
  std::unique_ptr<MemoryStorage> storage_;
  std::optional<Helpers::Hire> helpers_;  // After the storage, so that they leave it first.
  std::unique_ptr<Participants> participants_;
  std::atomic<int64_t> streams_unstored_ = 0;
  Instant copy_advanced_at_ = Instant::min();  // That of the receive, for which its sender waits.
  Budget* charged_ = nullptr;                  // Kept alive by one of the parts.
  Budget* blocked_by_ = nullptr;               // Likewise.
  std::optional<int64_t> ranges_;              // In its schedule, once it has had one.
};

}  // namespace weft::clients
