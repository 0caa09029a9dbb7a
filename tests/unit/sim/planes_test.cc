#include <algorithm>
#include <map>

#include "tests/unit/sim/simulate.h"

namespace weft::sim::planes_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string fabric_of(int planes) {
  return fmt::format(
      "fabric = {{planes = {}, leaves = 3, spines = 2, hosts_per_leaf = 2, link_rate = "
      "'100Gbps'}}\n",
      planes);
}

TEST(Planes, EveryPortCarriesItsShare) {
  for (const int planes : {2, 3, 8}) {
    EXPECT_LT(slowdown_of(simulate(fabric_of(planes) + ring_job())), 1.2) << planes;
  }
}

TEST(Planes, ThreadsChangeNothingThoughLeavesOutnumberAllElse) {
  const std::string scenario = fabric_of(8) + ring_job();
  EXPECT_EQ(simulate(scenario, {.threads = 2}), simulate(scenario, {.threads = 1}));
}

class PlaneFault : public testing::TestWithParam<Case> {};

TEST_P(PlaneFault, CostsOnlyItsRateWithTheControllerDown) {
  const ScenarioResult result = simulate(
      fabric_of(3) + ring_job(5) + "fault = [{kind = 'kill', node = 'controller'}, {at = '1ms', " +
      GetParam().keys + "}]");
  EXPECT_LT(slowdown_of(result), 1.3);
}

INSTANTIATE_TEST_SUITE_P(
    Planes, PlaneFault,
    testing::Values(Case{"DarkPort", "kind = 'down', link = 'host0-leaf3'"},
                    Case{"FlappingPort", "kind = 'flap', period = '300us', link = 'host0-leaf3'"},
                    Case{"LossyPort", "kind = 'loss', share = 0.05, link = 'leaf3>host0'"},
                    Case{"SlowPort", "kind = 'degrade', share = 0.25, link = 'leaf3>host0'"},
                    Case{"DeadLeaf", "kind = 'kill', node = 'leaf4'"},
                    Case{"DeadPlane", "kind = 'kill', node = 'plane0'"}),
    testing::PrintToStringParamName());

TEST(Planes, DataLeavesASilentPlaneBeforeAnyVerdict) {
  const ScenarioResult result = simulate(
      fabric_of(3) + ring_job(3) + "fault = [{kind = 'kill', node = 'plane1', at = '200us'}]");
  EXPECT_LT(result["faults"][0]["last_packet_s"], 0.0004);
  EXPECT_THAT(result["blamed"], ElementsAre("plane1"));
}

// The step takes 0.5 ms, and the port dies as it begins. Headers take 4% of any rate.
TEST(Planes, NineTenthsOfTheRemainingRateFlowInTheFirstHalfMillisecond) {
  const ScenarioResult result =
      simulate(fabric_of(4) +
               "job = [{kind = 'incast', hosts = '0,2', size = '17MB'}]\n"
               "fault = [{kind = 'blackhole', link = 'host0-leaf3', at = '30us'}]");
  EXPECT_LT(slowdown_of(result), 1.04 / 0.9);
}

TEST(Planes, AHealedPlaneIsUsedAgain) {
  const ScenarioResult result = simulate(fabric_of(2) + ring_job(12) +
                                         "fault = [{kind = 'kill', node = 'controller'}, {kind = "
                                         "'kill', node = 'plane0', at = '1ms', until = '4ms'}]");
  const auto& last = result["jobs"][0]["steps"].back();
  EXPECT_THAT(result["blamed"], ElementsAre("plane0"));
  EXPECT_LT(last["seconds"].get<double>(), 1.15 * last["ideal_s"].get<double>());
}

// Twice as many hosts as uplinks want each plane, and an equal share of one would give 1.5.
TEST(Planes, AHostThatHasLostAPortGetsMoreOfTheOtherPlanesUplinks) {
  const ScenarioResult result = simulate(
      "fabric = {planes = 2, leaves = 2, spines = 4, hosts_per_leaf = 8, link_rate = '100Gbps'}\n"
      "job = [{kind = 'permutation', placement = 'striped', size = '64MB'}]\n"
      "fault = [{kind = 'down', link = 'host0-leaf0', at = '50us'}]");
  EXPECT_LT(slowdown_of(result), 1.3);
}

// The round trip is long, so thousands of probes return while a verdict waits.
ScenarioResult with_a_bursty_port(std::string_view fault) {
  return simulate(fmt::format(
      "fabric = {{planes = 2, leaves = 2, spines = 2, hosts_per_leaf = 2, link_rate = '100Gbps', "
      "host_jitter = '50us', link_delay_max = '5us', buffer = '4MiB'}}\n"
      "job = [{{kind = 'permutation', size = '300MB'}}]\n"
      "fault = [{{link = 'leaf0>host0', at = '1ms', {}}}]",
      fault));
}

TEST(Planes, DataLeavesAPortThatLosesInBursts) {
  const ScenarioResult result = with_a_bursty_port("kind = 'loss', share = 0.05, burst = '20us'");
  expect_every_step_ok(result);
  EXPECT_THAT(result["blamed"], testing::Contains("leaf0>host0"));
  EXPECT_LT(result["faults"][0]["last_packet_s"], 0.01);
}

TEST(Planes, OneBurstDoesNotFailAPort) {
  const ScenarioResult result = with_a_bursty_port("kind = 'blackhole', until = '1800us'");
  expect_every_step_ok(result);
  EXPECT_THAT(result["blamed"], testing::IsEmpty());
}

// Finds the most full-size probes that any port sends in one millisecond.
class ProbeCount final : public Watcher {
 public:
  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
    if (link.from.is_host() && packet.kind == PacketKind::kProbe && packet.length > 0) {
      most = std::max(most, ++sent_[{link, (now - Instant()) / 1ms}]);
    }
    return true;
  }

  int most = 0;

 private:
  std::map<std::pair<Link, int64_t>, int> sent_;
};

TEST(Planes, ProbesTakeMoreOfAPortOnlyWhileAnotherWorks) {
  const auto share_of_probes = [](std::string_view other_fault) {
    constexpr double kPacketsPerMillisecond = 735;
    ProbeCount probes;
    simulate(fmt::format("fabric = {{planes = 2, leaves = 4, spines = 4, hosts_per_leaf = 4, "
                         "link_rate = '25Gbps'}}\n"
                         "job = [{{kind = 'permutation', placement = 'striped', size = '64MB'}}]\n"
                         "fault = [{{kind = 'loss', share = 0.02, by_size = true, "
                         "link = 'spine0>leaf0', at = '1ms'}}, {}]",
                         other_fault),
             {.threads = 1, .watcher = &probes});
    return probes.most / kPacketsPerMillisecond;
  };
  EXPECT_GT(share_of_probes(""), 0.25);
  EXPECT_LT(share_of_probes("{kind = 'kill', node = 'plane1', at = '50us'}"), 0.2);
}

TEST(Planes, ASendWithNoPlaneInCommonSaysSo) {
  const ScenarioResult result =
      simulate(fabric_of(2) +
               "job = [{kind = 'incast', hosts = '0,2', size = '64MiB', timeout = '20ms'}]\n"
               "fault = [{kind = 'down', link = 'host0-leaf0', at = '50us'}, {kind = 'down', link "
               "= 'host2-leaf4', at = '50us'}]");
  EXPECT_THAT(result["jobs"][0]["steps"][0].value("error", ""),
              HasSubstr("no working plane in common"));
}

}  // namespace
}  // namespace weft::sim::planes_test
