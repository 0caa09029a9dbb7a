// Links and hosts whose trouble is easily mistaken for another.

#include "unit/sim/simulate.h"

namespace weft::sim {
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
}  // namespace weft::sim
