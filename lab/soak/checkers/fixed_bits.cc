#include <map>
#include <set>

#include "core/settings/timing.h"
#include "lab/sim/simulation.h"
#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// An all-reduce that has had no relief gives the very bits that the same call gives on the same
// fabric if nothing is faulty and all hosts enter it together. That call is made in a second
// simulation.
class FixedBits final : public Checker {
 public:
  explicit FixedBits(RunState& state) : Checker("fixed bits", state) {}

  void submitted(HostId, const Request& request, Instant) override {
    if (request.relief && !request.relief->empty()) relieved_.insert(request.id);
  }

  void task_ended(const sim::Ending& ending) override {
    const sim::Task& task = *ending.task;
    if (state_.is_recovery_phase || ending.inexact_outputs.empty() ||
        task.collective.kind != CollectiveKind::kAllReduce || relieved_.contains(task.id)) {
      return;
    }
    const auto [expected, is_new] = without_faults_.try_emplace(task.id);
    if (is_new) {
      sim::Task plain = task;
      plain.opinions.clear();
      plain.timeout = std::max(task.timeout, state_.plan.timeout);
      if (plain.slicing) plain.slicing = SlicingRules{.fewest_slices = task.slicing->fewest_slices};
      Result<sim::OutputsByRank> outputs = run_without_faults(state_.plan.scenario, plain);
      if (!outputs) return report_violation("with no fault: {}", outputs.error().message);
      expected->second = std::move(*outputs);
    }
    for (const auto& [rank, output] : ending.inexact_outputs) {
      if (output == expected->second[rank]) continue;
      report_violation("rank {} of {} has other bits than with no fault", rank,
                       describe(task.collective, *task.roster));
    }
  }

 private:
  std::map<OperationId, sim::OutputsByRank> without_faults_;
  std::set<OperationId> relieved_;
};

}  // namespace

Result<sim::OutputsByRank> run_without_faults(Scenario scenario, sim::Task task) {
  const Settings settings = sim::settings_in_simulation(scenario);
  scenario.faults.clear();
  sim::Simulation sound(std::move(scenario),
                        {.payloads = sim::Payloads::kReal, .settings = settings});
  if (const Result<Record> up = sound.run(); !up) return up.error();

  task.id.sequence = 0;
  const auto shared = std::make_shared<const sim::Task>(std::move(task));
  sim::Fabric& fabric = sound.fabric();
  for (const HostId host : shared->roster->hosts()) {
    sim::SimulatedHost& node = fabric.host(host);
    node.at(fabric.now() + Timing(settings).round_trip, [&node, shared] { node.begin(shared); });
  }
  sim::OutputsByRank outputs;
  for (int left = shared->roster->members(); left > 0;) {
    for (const sim::Ending& ending : fabric.run_window()) {
      --left;
      if (!ending.status) return ending.status.error();
      outputs.insert(ending.inexact_outputs.begin(), ending.inexact_outputs.end());
    }
  }
  return outputs;
}

std::unique_ptr<Checker> check_fixed_bits(RunState& state) {
  return std::make_unique<FixedBits>(state);
}

}  // namespace weft::soak
