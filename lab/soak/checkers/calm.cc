#include <map>
#include <numeric>

#include "core/settings/timing.h"
#include "lab/sim/simulation.h"
#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

uint64_t packets_sent_by_hosts(sim::Fabric& fabric) {
  Record record;
  for (const sim::SimulatedNode* node : fabric.nodes()) node->add_counters(record);
  return std::reduce(record.packets_sent.begin(), record.packets_sent.end());
}

// What the same fabric sends in one round of its routine checks, if it has never had work or faults
// and its processors are free.
uint64_t packets_of_an_idle_round(Scenario scenario) {
  const Settings settings = sim::settings_in_simulation(scenario);
  scenario.faults.clear();
  scenario.delays.driver = {};
  scenario.delays.switch_cost = {};
  sim::Simulation idle(std::move(scenario), {.settings = settings});
  WEFT_CHECK(idle.run());
  const Duration round = Timing(settings).idle_check;
  idle.run_until(round);
  const uint64_t before = packets_sent_by_hosts(idle.fabric());
  idle.run_until(2 * round);
  return packets_sent_by_hosts(idle.fabric()) - before;
}

// Overload alone throws little work away, and does not outlast its cause: soon after the last
// starvation and the last task have ended, the fabric is as quiet as an idle one.
class Calm final : public Checker {
 public:
  explicit Calm(RunState& state) : Checker("no collapse", state) {}

  void replanned(HostId host, const OperationId& id, Instant) override {
    if (++replans_[{host, id}] <= kMostReplans) return;
    report_violation("host{} gave up {} plans of {:x}/{}, though no cable is slow", host,
                     kMostReplans + 1, id.group, id.sequence);
  }

  void look() override {
    if (!state_.is_recovery_phase || has_judged_) return;
    const double calm_for = ratio(state_.now() - state_.recovery_began, state_.plan.round_trip);
    if (calm_for < kRoundTripsToSettle) return;
    if (!sent_before_) sent_before_ = packets_sent_by_hosts(state_.fabric);
    if (calm_for < kRoundTripsToSettle + kRoundTripsOfQuiet) return;
    has_judged_ = true;
    const uint64_t sent = packets_sent_by_hosts(state_.fabric) - *sent_before_;
    // That time is no longer than a round, and so meets two at most.
    const uint64_t most = sent == 0 ? 0 : 2 * packets_of_an_idle_round(state_.plan.scenario);
    if (sent <= most) return;
    report_violation(
        "from {} round trips after all work and starvation, hosts sent {} packets in {} more; an "
        "idle fabric sends at most {}",
        kRoundTripsToSettle, sent, kRoundTripsOfQuiet, most);
  }

 private:
  static constexpr int kMostReplans = 2;  // One on a wrong guess, and one to take it back.

  std::map<std::pair<HostId, OperationId>, int> replans_;
  std::optional<uint64_t> sent_before_;
  bool has_judged_ = false;
};

}  // namespace

std::unique_ptr<Checker> check_calm(RunState& state) {
  return std::make_unique<Calm>(state);
}

}  // namespace weft::soak
