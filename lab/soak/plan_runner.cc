#include "lab/soak/plan_runner.h"

#include <algorithm>
#include <map>

#include "core/control/leader_term.h"
#include "lab/sim/simulation.h"
#include "lab/soak/extra_fault_injector.h"
#include "lab/soak/files/script_runner.h"
#include "lab/soak/recabler.h"
#include "lab/soak/session_driver.h"
#include "lab/soak/watcher_list.h"

namespace weft::soak {
namespace {

// In round trips, for whatever no timeout bounds: the controller's catching up, and links' healing.
constexpr int kPatience = 3000;

class PlanRunner final : private sim::Watcher {
 public:
  PlanRunner(const Plan& plan, const TraceOptions& trace)
      : plan_(plan),
        simulation_(plan.scenario, {.payloads = sim::Payloads::kReal,
                                    .watcher = &watchers_,
                                    .disks = plan.disks,
                                    .wall_clock_error = plan.wall_clock_error}),
        state_{plan, simulation_.fabric()},
        injector_(state_),
        random_(mix(plan.scenario.seed, 2)) {
    if (trace.print) checkers_.push_back(make_tracer(state_, trace.detail, trace.print));
    for (const auto make : {check_right_answers, check_participation, check_files, check_resumption,
                            check_patience, check_completion, check_nothing_hangs, check_reaction,
                            check_blame, check_detection, check_healing, check_epochs,
                            check_freshness, check_shared_names, check_choice_of_planes}) {
      if (make == check_detection && !plan.asks_for_exact_verdicts) continue;
      checkers_.push_back(make(state_));
    }
    if (plan.is_only_overloaded) checkers_.push_back(check_calm(state_));
    if (plan.scenario.hashing) checkers_.push_back(check_plain_ip(state_));
    if (plan.asks_for_fixed_bits) checkers_.push_back(check_fixed_bits(state_));
    watchers_.add(*this);
    watchers_.add(injector_);
    watchers_.add(state_.partitions);
    for (const auto& checker : checkers_) watchers_.add(*checker);
  }

  Outcome run() {
    if (const Result<Record> up = simulation_.run(); !up) {
      return {.violation = Violation{"starting", up.error().message}};
    }
    if (plan_.survivor && plan_.survivor->is_drained) drain(plan_.survivor->spine);
    play(plan_.fault_phase, state_.origin);
    // Some nodes run a little behind the fabric's clock.
    run_until([this] { return state_.now() > plan_.faults_end + plan_.round_trip; });
    if (!run_patiently_until([this] { return has_controller_caught_up(); }) && !state_.violation) {
      state_.violation = {"catching up", "the controller never had all hosts in step"};
    }
    state_.is_recovery_phase = true;
    state_.recovery_began = state_.now();
    play(plan_.recovery_phase, state_.fabric.now());
    for (const auto& checker : checkers_) {
      if (run_patiently_until([&checker] { return !checker->awaited(); })) continue;
      if (!state_.violation) checker->report_violation("{}", *checker->awaited());
    }

    Record counters;
    for (const sim::SimulatedNode* node : state_.fabric.nodes()) node->add_counters(counters);
    outcome_.data_packets = counters.data_packets;
    outcome_.replays = injector_.replays();
    outcome_.ended_at = state_.now();
    outcome_.violation = state_.violation;
    return outcome_;
  }

 private:
  void fabric_up(Instant origin) override { state_.origin = origin; }
  void replanned(HostId, const OperationId&, Instant) override { ++outcome_.changes_of_plan; }
  void submitted(HostId, const Request& request, Instant) override {
    if (request.growth == nullptr) return;
    ++(request.has_restarted() ? outcome_.sliced_parts_resumed : outcome_.sliced_parts);
  }

  void drain(SpineId spine) {
    const Instant now = state_.fabric.now();
    state_.fabric.controller().at(now, [this, spine, now] {
      const Drain drain{NodeId::spine(spine), {}};
      LeaderTerm* term = state_.fabric.controller().machine()->term(now);
      WEFT_CHECK(term->set_drained({&drain, 1}, /*drained=*/true, /*force=*/true, now));
    });
  }

  // Returns when every host has come to the end of each session, or to its first failure there.
  void play(const std::vector<Session>& sessions, Instant origin) {
    drivers_.clear();
    for (const Session& session : sessions) {
      drivers_.try_emplace(session.tasks.front()->id.group, state_, session, random_, checkers_)
          .first->second.start(origin);
    }
    scripts_.start(origin);
    run_until([this] {
      return scripts_.is_done() &&
             std::ranges::all_of(drivers_, [](const auto& each) { return each.second.is_done(); });
    });
  }

  void note(const sim::Ending& ending) {
    ++(ending.status ? outcome_.tasks_succeeded : outcome_.tasks_failed);
    if (scripts_.claim(ending)) return;
    for (const auto& checker : checkers_) checker->task_ended(ending);
    drivers_.at(ending.task->id.group).task_ended(ending);
  }

  // The condition is tested only as often as the checkers look.
  template <typename Condition>
  void run_until(const Condition& is_met) {
    while (!state_.violation && !is_met()) {
      const Instant next_look = state_.fabric.now() + plan_.round_trip / 2;
      // An idle simulation would otherwise jump past the next look.
      state_.fabric.controller().at(next_look, [] {});
      while (!state_.violation && state_.fabric.now() < next_look) {
        for (const sim::Ending& ending : state_.fabric.run_window()) note(ending);
      }
      state_.partitions.look();
      recabler_.look();
      for (const auto& checker : checkers_) checker->look();
    }
  }

  template <typename Condition>
  bool run_patiently_until(const Condition& is_met) {
    const Duration limit = state_.now() + kPatience * plan_.round_trip;
    run_until([&] { return state_.now() > limit || is_met(); });
    return state_.violation || is_met();
  }

  bool has_controller_caught_up() {
    const Controller* controller = state_.fabric.controller().machine();
    return controller == nullptr ||
           (recabler_.is_done() && controller->state().is_up(plan_.shape().hosts()));
  }

  const Plan& plan_;
  WatcherList watchers_;
  sim::Simulation simulation_;
  RunState state_;
  ExtraFaultInjector injector_;
  Random random_;
  std::vector<std::unique_ptr<Checker>> checkers_;
  Recabler recabler_{state_};
  ScriptRunner scripts_{state_, checkers_};
  std::map<GroupId, SessionDriver> drivers_;
  Outcome outcome_;
};

}  // namespace

Outcome run_plan(const Plan& plan, const TraceOptions& trace) {
  return PlanRunner(plan, trace).run();
}

}  // namespace weft::soak
