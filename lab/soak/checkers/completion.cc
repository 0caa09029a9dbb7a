#include <algorithm>
#include <map>
#include <regex>
#include <set>
#include <tuple>

#include "lab/sim/simulation.h"
#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// Faults cost time only. A task may fail just for a cause that the promises allow and that can have
// led to that very error, whose culprit must be a host that was part of the cause.
class Completes final : public Checker {
 public:
  explicit Completes(RunState& state) : Checker("completion", state) {}

  void task_ended(const sim::Ending& ending) override {
    if (ending.status) return;
    const sim::Task& task = *ending.task;
    const Error& error = ending.status.error();
    // A group fails as a whole, so an error that was justified on one host is justified on the
    // others.
    const bool is_new = reported_.insert({task.id.group, error.message, error.culprit}).second;
    if (task.durable || is_new) judge(ending);
    if (!task.durable) failed_[task.id.group].insert(NodeId::host(ending.host));
  }

  void submitted(HostId, const Request& request, Instant) override {
    if (request.relief) reliefs_[request.id].insert(*request.relief);
  }

 private:
  using Nodes = std::set<NodeId>;

  void judge(const sim::Ending& ending) {
    const sim::Task& task = *ending.task;
    const Error& error = ending.status.error();
    const Nodes culprits = state_.is_recovery_phase ? Nodes() : culprits_of(ending);
    if (culprits.empty()) {
      return report_violation("{:x}/{} failed on host{} for no good reason: {}", task.id.group,
                              task.id.sequence, ending.host, error.message);
    }
    if (error.culprit && culprits.contains(NodeId::host(*error.culprit))) {
      // People read the message, so it must say what the field does.
      const std::string name = NodeId::host(*error.culprit).name();
      if (std::regex_search(error.message, std::regex(name + R"(\b)"))) return;
      return report_violation("\"{}\" does not name its culprit, {}", error.message, name);
    }
    report_violation("{:x}/{} failed on host{} because of {}, but blames {}: {}", task.id.group,
                     task.id.sequence, ending.host, culprits.begin()->name(),
                     error.culprit ? NodeId::host(*error.culprit).name() : "nobody", error.message);
  }

  Nodes culprits_of(const sim::Ending& ending) {
    using enum ErrorCode;
    const sim::Task& task = *ending.task;
    const ErrorCode code = ending.status.error().code;
    const Duration now = ending.time - state_.origin;
    Nodes culprits;
    // A partition's after-effects are of the system's own making, so they alone excuse nothing.
    const bool may_time_out = state_.plan.has_outage || task.timeout < state_.plan.timeout;
    if (may_time_out && (code == kTimedOut || code == kUnavailable)) {
      culprits = state_.partitions.culprits_of_silence(task.roster->hosts(), task.timeout, now);
    }
    if (!culprits.empty() && state_.plan.scenario.hashing) {
      culprits.merge(hosts_without_witness(task.timeout, now));
    }
    if (code == kRefused) culprits.merge(absent_hosts(task));
    if (task.durable) {
      culprits.merge(culprits_of_file(task, code));
      return culprits;
    }
    const Session& session = state_.plan.session_of(task.id.group);
    if (code == kPeerLost || code == kTimedOut) culprits.merge(crashed_hosts(session, now));
    // Ranks that come back are refused, by their own daemon or by a peer.
    if (code == kInvalid || code == kMismatch) culprits.merge(returned_hosts(session, now));
    if (code == kMismatch || code == kTimedOut) culprits.merge(disagreeing_hosts(session));
    if (code == kMismatch || code == kTimedOut) culprits.merge(hosts_that_plan_apart(session));
    // Ranks call nothing more after a failure, and the news of it can be lost with their daemon.
    if (code == kPeerLost || code == kTimedOut) culprits.merge(Nodes(failed_[task.id.group]));
    return culprits;
  }

  // Where switches hash, only a third host can show which of two is cut off. A host that no other
  // can answer may name itself, and in a fabric of two it names its peer.
  Nodes hosts_without_witness(Duration timeout, Duration now) const {
    Nodes hosts;
    const int all = state_.plan.shape().hosts();
    for (int host = 0; host < all; ++host) {
      bool is_alone = true;
      for (int other = 0; other < all && is_alone; ++other) {
        is_alone =
            other == host || state_.partitions.were_ever_apart(host, other, now - timeout, now);
      }
      if (is_alone) hosts.insert(NodeId::host(host));
    }
    return hosts;
  }

  Nodes absent_hosts(const sim::Task& task) const {
    Nodes hosts;
    for (const Fault& fault : state_.plan.scenario.faults) {
      if (fault.kind == FaultKind::kAbsent && is_member(task, fault.node)) hosts.insert(fault.node);
    }
    return hosts;
  }

  Nodes crashed_hosts(const Session& session, Duration now) const {
    Nodes hosts;
    for (const Fault& fault : state_.plan.scenario.faults) {
      if (fault.application && session.start <= fault.at && fault.at <= now &&
          is_member(*session.tasks.front(), fault.node)) {
        hosts.insert(fault.node);
      }
    }
    for (const Rejoin& rejoin : session.rejoins) {
      if (rejoin.crashes_at <= now) hosts.insert(NodeId::host(rejoin.host));
    }
    return hosts;
  }

  static Nodes returned_hosts(const Session& session, Duration now) {
    Nodes hosts;
    for (const Rejoin& rejoin : session.rejoins) {
      if (rejoin.returns_at <= now) hosts.insert(NodeId::host(rejoin.host));
    }
    return hosts;
  }

  // Nobody can say which side of a disagreement is wrong, so any host of the group may be named.
  static Nodes disagreeing_hosts(const Session& session) {
    Nodes hosts;
    for (const auto& [odd_host, calls] : session.other_calls) {
      for (size_t position = 0; position < calls.size(); ++position) {
        const sim::Task& task = *session.tasks[position];
        const Roster& roster = *task.roster;
        if (describe(calls[position], roster) == describe(task.collective, roster) &&
            calls[position].pair_counts == task.collective.pair_counts) {
          continue;
        }
        for (const HostId host : roster.hosts()) hosts.insert(NodeId::host(host));
      }
    }
    return hosts;
  }

  // In the usual plan, with any number of hosts as guests, and by each relief that was planned.
  bool choose_alike(const sim::Task& task, HostId host, const Settings& one,
                    const Settings& other) const {
    const Roster& roster = *task.roster;
    Relief relief;
    const auto choices_by = [&](Settings settings) -> uint64_t {
      settings.slicing = task.slicing.value_or(settings.slicing);
      const Result<CallPlan> plan = plan_call(task.collective, roster, host, settings, relief);
      return plan ? plan->schedule.choices : 0;
    };
    HostRates rates(roster.members(), kFullRate);
    for (uint8_t& next : rates) {
      if (choices_by(one) != choices_by(other)) return false;
      next = 1;
      relief = Relief::of(rates);
    }
    const auto planned = reliefs_.find(task.id);
    return planned == reliefs_.end() ||
           std::ranges::all_of(planned->second, [&](const Relief& each) {
             relief = each;
             return choices_by(one) == choices_by(other);
           });
  }

  // Other settings excuse nothing unless they lead to other choices.
  Nodes hosts_that_plan_apart(const Session& session) const {
    const Settings usual = sim::settings_of_hosts(state_.plan.scenario);
    Nodes hosts;
    for (const auto& task : session.tasks) {
      for (const auto& [odd_host, settings] : task->other_settings) {
        const Roster& roster = *task->roster;
        if (choose_alike(*task, odd_host, settings, usual)) continue;
        for (const HostId host : roster.hosts()) hosts.insert(NodeId::host(host));
      }
    }
    return hosts;
  }

  Nodes culprits_of_file(const sim::Task& task, ErrorCode code) const {
    Nodes hosts;
    for (const ExtraFault& extra_fault : state_.plan.extra_faults) {
      const bool is_full = extra_fault.kind == ExtraFault::kFullDisk &&
                           is_member(task, extra_fault.node) && code == ErrorCode::kStorage;
      const bool is_changed =
          extra_fault.kind == ExtraFault::kChangedSource &&
          state_.plan.fault_phase[extra_fault.session].tasks.front()->id == task.id;
      if (is_full || is_changed) hosts.insert(extra_fault.node);
      // A sender that has lost its journal cannot tell. Its receiver can, and is rightly quoted.
      if (is_changed && code == ErrorCode::kMismatch) {
        hosts.insert(NodeId::host(task.roster->host_of(1)));
      }
    }
    return hosts;
  }

  static bool is_member(const sim::Task& task, NodeId node) {
    return node.is_host() && task.roster->member_at(node.index()) != Roster::kNoMember;
  }

  std::set<std::tuple<GroupId, std::string, std::optional<HostId>>> reported_;
  std::map<GroupId, Nodes> failed_;
  std::map<OperationId, std::set<Relief>> reliefs_;
};

}  // namespace

std::unique_ptr<Checker> check_completion(RunState& state) {
  return std::make_unique<Completes>(state);
}

}  // namespace weft::soak
