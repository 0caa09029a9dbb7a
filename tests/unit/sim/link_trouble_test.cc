// Links and hosts whose trouble is easily mistaken for another.

#include "unit/sim/simulate.h"

namespace weft::sim::link_trouble_test {
namespace {

// The last path still carries 1 Gb/s, at which a step needs 9 ms.
TEST(LinkTrouble, ProbesLeaveRoomForDataOnALastPathThatCrawls) {
  for (int seed = 1; seed <= 3; ++seed) {
    expect_every_step_ok(simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 3, spines = 2, hosts_per_leaf = 4, link_rate = '100Gbps'}
      job = [{kind = 'permutation', hosts = '0,4', size = '1MiB', steps = 5, timeout = '2s'}]
      fault = [{kind = 'degrade', link = 'spine0>leaf1', share = 0.01, at = '10us'},
               {kind = 'blackhole', link = 'leaf0>spine1', at = '100us'}])"));
  }
}

// The hosts read at an eighth of their links' rate, and a notice waits behind their data.
TEST(LinkTrouble, HostsThatReadSlowlyLeaveAFailedLinkWithin5Ms) {
  for (const char* kind : {"alltoall", "permutation"}) {
    for (const char* link : {"spine1>leaf0", "leaf1>spine2"}) {
      const ScenarioResult result = simulate(fmt::format(R"(
        seed = 1
        fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '25Gbps', receive_cost = '10us'}}
        job = [{{kind = '{}', hosts = '0-15/2', placement = 'striped', size = '64MiB'}}]
        fault = [{{kind = 'loss', link = '{}', share = 0.05, at = '15ms'}}])",
                                                         kind, link));
      expect_every_step_ok(result);
      const auto& fault = result["faults"][0];
      EXPECT_LE(fault["last_packet_s"].get<double>() - fault["detected_s"].get<double>(), 0.005)
          << kind << " over " << link;
    }
  }
}

ScenarioResult ring_over_bit_errors(int seed, const char* link) {
  return simulate(fmt::format(R"(
    seed = {}
    fabric = {{leaves = 3, spines = 7, hosts_per_leaf = 6, link_rate = '25Gbps', buffer = '1556KiB', link_delay_max = '2us', host_jitter = '50us'}}
    job = [{{name = 'train', kind = 'allreduce', algorithm = 'ring', placement = 'random', size = '60MiB'}}]
    fault = [{{kind = 'loss', link = '{}', share = 0.02, by_size = true, at = '2ms'}}])",
                              seed, link));
}

// At this rate probes meet one loss in a millisecond, so the second verdict may be long in coming.
TEST(LinkTrouble, DataLeavesBothDirectionsOfALossyCableWithin5MsOfTheFirstVerdict) {
  for (const int seed : {9, 18, 23, 24}) {
    const ScenarioResult result = ring_over_bit_errors(seed, "leaf2-spine5");
    expect_every_step_ok(result);
    const auto& fault = result["faults"][0];
    EXPECT_LE(fault["last_packet_s"].get<double>() - fault["detected_s"].get<double>(), 0.005)
        << seed;
  }
}

TEST(LinkTrouble, DataLeavesBothDirectionsWithin5MsIfTheyLoseInBursts) {
  for (const int seed : {1, 2, 3, 4, 5, 6}) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 6, spines = 8, hosts_per_leaf = 2, link_rate = '25Gbps'}
      job = [{kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '8MiB', steps = 4}]
      fault = [{kind = 'loss', link = 'leaf3-spine1', share = 0.05, burst = '20us'}])");
    expect_every_step_ok(result);
    const auto& fault = result["faults"][0];
    EXPECT_LE(fault["last_packet_s"].get<double>() - fault["detected_s"].get<double>(), 0.005)
        << seed;
  }
}

// It takes several probes in a row too, and the gray cables put its reverse in doubt.
TEST(LinkTrouble, AHeavySteadyLossDoesNotIdleItsReverseToWaitForBursts) {
  const ScenarioResult result = simulate(R"(
    seed = 1063
    fabric = {leaves = 3, spines = 4, hosts_per_leaf = 2, link_rate = '100Gbps'}
    job = [{kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '8MiB', steps = 8}]
    fault = [
      {kind = 'loss', link = 'spine1>leaf2', share = 0.3, at = '1297us', burst = '200us'},
      {kind = 'loss', link = 'spine3>leaf2', share = 0.9, at = '1910us'},
      {kind = 'loss', link = 'leaf2>spine0', share = 0.6, at = '1725us'},
      {kind = 'loss', link = 'leaf1-spine2', share = 0.003},
      {kind = 'loss', link = 'leaf2-spine0', share = 0.003},
    ])");
  expect_every_step_ok(result);
  EXPECT_LE(result["jobs"][0]["p99_slowdown"].get<double>(), 1.3);
}

TEST(LinkTrouble, DataLeavesBothDirectionsWithin5MsOnSlowLinksToo) {
  for (const int seed : {1, 2, 3, 4}) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 3, spines = 4, hosts_per_leaf = 3, link_rate = '250Mbps', link_delay = '100us'}
      job = [{kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '4MiB', steps = 8}]
      fault = [{kind = 'loss', link = 'leaf2-spine1', share = 0.05, by_size = true}])");
    expect_every_step_ok(result);
    const auto& fault = result["faults"][0];
    EXPECT_LE(fault["last_packet_s"].get<double>() - fault["detected_s"].get<double>(), 0.005)
        << seed;
  }
}

TEST(LinkTrouble, AHostWhoseCableReturnsSendsNothingOnALinkThatFailedMeanwhile) {
  for (int seed = 1; seed <= 8; ++seed) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 3, spines = 3, hosts_per_leaf = 2, link_rate = '10Gbps', link_delay = '20us'}
      job = [{kind = 'alltoall', size = '24MiB'}]
      fault = [{kind = 'blackhole', link = 'leaf0>spine1', at = '3ms'},
               {kind = 'down', link = 'host0-leaf0', at = '2ms', until = '20ms'}])");
    expect_every_step_ok(result);
    const auto& fault = result["faults"][0];
    ASSERT_LT(fault["detected_s"].get<double>(), 0.015);
    EXPECT_LE(fault["last_packet_s"].get<double>() - fault["detected_s"].get<double>(), 0.005)
        << seed;
  }
}

// The job only keeps the run going. It does not cross the dead link.
TEST(IdleLeaf, FindsADeadUplinkThatADeadNeighbourWouldHaveChecked) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 2, link_rate = '10Gbps'}
    job = [{kind = 'allreduce', hosts = '2,3', size = '8B', start = '5s'}]
    fault = [{kind = 'kill', node = 'host1'}, {kind = 'blackhole', link = 'leaf0-spine1'}])");
  EXPECT_THAT(result["blamed"], testing::Contains("leaf0>spine1"));
}

TEST(IdleLeaf, FindsADeadPortInAFabricOfOneRack) {
  const ScenarioResult result = simulate(R"(
    fabric = {planes = 2, leaves = 1, spines = 1, hosts_per_leaf = 3, link_rate = '10Gbps'}
    job = [{kind = 'allreduce', hosts = '1,2', size = '8B', start = '3s'}]
    fault = [{kind = 'blackhole', link = 'host0-leaf0'}])");
  EXPECT_THAT(result["blamed"], testing::Contains("host0>leaf0"));
}

TEST(LinkTrouble, TheSoundDirectionOfALossyCableIsNotBlamed) {
  EXPECT_THAT(ring_over_bit_errors(1, "leaf2>spine5")["blamed"],
              testing::ElementsAre("leaf2>spine5"));
}

// At this rate probes would need several steps' time to clear it.
TEST(LinkTrouble, TheSoundDirectionOfALossyCableStaysInUse) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 3, spines = 4, hosts_per_leaf = 4, link_rate = '250Mbps', link_delay = '100us'}
    job = [{kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '2MiB', steps = 8}]
    fault = [{kind = 'loss', link = 'spine3>leaf0', share = 0.2, by_size = true},
             {kind = 'loss', link = 'spine2>leaf1', share = 0.2, by_size = true}])");
  expect_every_step_ok(result);
  EXPECT_LE(result["jobs"][0]["p99_slowdown"].get<double>(), 1.3);
}

// Data that one lossy link drops is also reported against the sound reverse of another.
TEST(LinkTrouble, LossesThatAnotherLinkCausesIdleNoSoundOne) {
  const ScenarioResult result = simulate(R"(
    seed = 1409
    fabric = {leaves = 3, spines = 4, hosts_per_leaf = 3, link_rate = '40Mbps', link_delay = '200us'}
    job = [{kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '4MiB', steps = 4}]
    fault = [{kind = 'loss', link = 'spine1>leaf1', share = 0.2, by_size = true},
             {kind = 'loss', link = 'spine0>leaf2', share = 0.2, by_size = true},
             {kind = 'loss', link = 'spine1>leaf2', share = 0.003, by_size = true}])");
  expect_every_step_ok(result);
  EXPECT_LE(result["jobs"][0]["p99_slowdown"].get<double>(), 1.3);
}

TEST(LinkTrouble, AVerySlowLinkDoesNotHideALossyOne) {
  for (const int seed : {11, 15, 22}) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 4, spines = 4, hosts_per_leaf = 6, link_rate = '100Gbps', buffer = '2725KiB', link_delay_max = '1us', host_jitter = '50us'}
      job = [{name = 'train', kind = 'allreduce', algorithm = 'ring', placement = 'random', size = '120MiB'}]
      fault = [{kind = 'loss', link = 'leaf0>spine2', share = 0.02, by_size = true, at = '3ms'},
               {kind = 'blackhole', link = 'leaf3-spine2', over = '1500B', at = '2800us'},
               {kind = 'degrade', link = 'leaf2>spine2', share = 0.05, at = '5ms'}])");
    expect_every_step_ok(result);
    EXPECT_LE(result["faults"][0]["last_packet_s"].get<double>(), 0.003 + 0.020) << seed;
  }
}

TEST(LinkTrouble, ABlackholedLinkThatComesBackCrawlingStaysOut) {
  const ScenarioResult result = simulate(kSixteenHosts + ring_job(20) + R"(
    fault = [{kind = 'degrade', link = 'leaf1>spine2', share = 0.05, at = '1ms'},
             {kind = 'blackhole', link = 'leaf1>spine2', at = '200us', until = '2ms'}])");
  expect_every_step_ok(result);
  EXPECT_THAT(result["blamed"], testing::ElementsAre("leaf1>spine2"));
  EXPECT_EQ(result["faults"][0]["data_packets_hit"], 0);
}

// The news of the link goes stale while host0 sleeps, and fresh news takes several packets' time.
TEST(LinkTrouble, AHostThatWakesSendsNothingOnALinkThatFailedMeanwhile) {
  for (const int lanes : {1, 3}) {
    const ScenarioResult result = simulate(fmt::format(R"(
      fabric = {{leaves = 3, spines = 3, hosts_per_leaf = 2, link_rate = '100Mbps', link_delay = '500us', lanes = {}}}
      job = [{{name = 'a', kind = 'permutation', hosts = '0,2', size = '16MiB', timeout = '20s'}},
             {{name = 'b', kind = 'permutation', hosts = '1,4', size = '16MiB', timeout = '20s'}}]
      fault = [{{kind = 'blackhole', link = 'leaf0>spine1', at = '510ms'}},
               {{kind = 'pause', node = 'host0', at = '500ms', until = '2500ms'}}])",
                                                       lanes));
    expect_every_step_ok(result);
    EXPECT_LT(result["faults"][0]["last_packet_s"], 1) << lanes;
  }
}

TEST(LinkTrouble, AHostThatIsFrozenAgainWhileItCatchesUpAsksAgain) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 3, spines = 3, hosts_per_leaf = 2, link_rate = '100Mbps', link_delay = '500us'}
    job = [{name = 'a', kind = 'permutation', hosts = '0,2', size = '32MiB', timeout = '20s'},
           {name = 'b', kind = 'permutation', hosts = '1,4', size = '64MiB', timeout = '20s'}]
    fault = [{kind = 'blackhole', link = 'leaf0>spine1', at = '510ms'},
             {kind = 'pause', node = 'host0', at = '500ms', until = '2500ms'},
             {kind = 'pause', node = 'host0', at = '2500300us', until = '4500ms'}])");
  expect_every_step_ok(result);
  EXPECT_LT(result["faults"][0]["last_packet_s"], 1);
}

TEST(LinkTrouble, ACableThatLosesALittleEachWayIsReported) {
  const ScenarioResult result = simulate(kSixteenHosts + std::string(R"(
    job = [{kind = 'alltoall', size = '16MiB', steps = 40}]
    fault = [{kind = 'loss', link = 'leaf1-spine2', share = 0.005, at = '500us'}])"));
  EXPECT_THAT(result["named"], testing::Not(testing::IsEmpty()));
  EXPECT_THAT(result["blamed"], testing::IsEmpty());
}

// Eight receivers are left behind two links.
TEST(LinkTrouble, AnAllToAllDoesNotOverloadTheLinksThatALeafHasLeft) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 12, spines = 4, hosts_per_leaf = 8, link_rate = '100Gbps', buffer = '256KiB'}
    job = [{kind = 'alltoall', size = '24MiB'}]
    fault = [{kind = 'down', link = 'leaf0-spine0'}, {kind = 'down', link = 'leaf0-spine1'}])");
  EXPECT_LT(slowdown_of(result), 1.3);
  EXPECT_LT(result["overload_ms"], 2);
}

}  // namespace
}  // namespace weft::sim::link_trouble_test
