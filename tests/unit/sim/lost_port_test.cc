#include "unit/sim/simulate.h"

namespace weft::sim::lost_port_test {
namespace {

// At the slow hosts' pace, each step would take about 1.3.
TEST(LostPorts, OfAHostAndThenOfARackCostAutoLittle) {
  const ScenarioResult result = simulate(
      "fabric = {planes = 4, leaves = 4, spines = 4, hosts_per_leaf = 8, link_rate = '25Gbps'}\n"
      "job = [{name = 'a', kind = 'allreduce', size = '24MiB', steps = 3}]\n"
      "fault = [{kind = 'down', link = 'host13-leaf5', at = '1ms'},"
      "         {kind = 'kill', node = 'leaf10', at = '5ms'}]");
  EXPECT_LT(slowdown_of(result), 1.25);
}

TEST(DeadLeaf, CostsItsStepLittleSinceOtherPortsShowThatNoHostHasStalled) {
  const ScenarioResult result = simulate(
      "fabric = {planes = 2, leaves = 8, spines = 4, hosts_per_leaf = 2, link_rate = '100Gbps'}\n"
      "job = [{name = 'a', kind = 'allreduce', size = '64MiB'}]\n"
      "fault = [{kind = 'kill', node = 'leaf3', at = '1ms'}]");
  EXPECT_LT(slowdown_of(result), 1.3);
}

TEST(HostsWithNoCommonPlane, AreInOneAllReduceOfAnySize) {
  for (const char* job : {"size = '8B', start = '3ms'", "size = '100KB', start = '3ms'",
                          "size = '8MiB'", "size = '8MiB', hosts = '0-2'"}) {
    SCOPED_TRACE(job);
    expect_every_step_ok(simulate(
        fmt::format("fabric = {{planes = 2, leaves = 3, spines = 2, hosts_per_leaf = 2, link_rate "
                    "= '25Gbps'}}\n"
                    "job = [{{name = 'a', kind = 'allreduce', steps = 2, timeout = '50ms', {}}}]\n"
                    "fault = [{{kind = 'down', link = 'host0-leaf0', at = '200us'}},"
                    "         {{kind = 'down', link = 'host1-leaf3', at = '1ms'}}]",
                    job),
        {.payloads = Payloads::kReal}));
  }
}

std::string cables_down(const std::vector<std::string>& cables) {
  std::string faults;
  for (const std::string& cable : cables) {
    faults += fmt::format("{{kind = 'down', link = '{}', at = '200us'}},", cable);
  }
  return faults;
}

// No host has all three planes, so none sees every pair that is apart.
TEST(HostsWithNoCommonPlane, AreAllNamedThoughEachKnowsOnlySome) {
  for (const char* size : {"8B", "2MiB"}) {
    expect_every_step_ok(simulate(
        fmt::format("fabric = {{planes = 3, leaves = 2, spines = 1, hosts_per_leaf = 3, link_rate "
                    "= '25Gbps'}}\n"
                    "job = [{{kind = 'allreduce', steps = 2, timeout = '50ms', start = '50ms', "
                    "size = '{}'}}]\n"
                    "fault = [{}]",
                    size,
                    cables_down({"host0-leaf0", "host1-leaf2", "host2-leaf0", "host3-leaf5",
                                 "host4-leaf1", "host4-leaf5", "host5-leaf1", "host5-leaf3"})),
        {.payloads = Payloads::kReal}));
  }
}

TEST(ALeafWithoutUplinks, IsKnownToTheOtherRacks) {
  const ScenarioResult result = simulate(fmt::format(
      "fabric = {{planes = 2, leaves = 3, spines = 2, hosts_per_leaf = 2, link_rate = '25Gbps'}}\n"
      "job = [{{name = 'a', kind = 'allreduce', size = '16MiB', timeout = '50ms'}},"
      "       {{name = 'b', kind = 'allreduce', size = '8B', timeout = '50ms', start = '20ms'}}]\n"
      "fault = [{}]",
      cables_down({"leaf0-spine0", "leaf0-spine1", "host2-leaf4"})));
  expect_every_step_ok(result);
  for (const int uplink : {0, 1}) EXPECT_LT(result["faults"][uplink]["last_packet_s"], 0.005);
}

// host0 and host1 share only the first plane, where their leaves are left with different spines.
TEST(HostsWithNoCommonPlane, LearnThatFromAThirdHostByTwoOtherPlanes) {
  for (int seed = 1; seed <= 8; ++seed) {
    expect_every_step_ok(simulate(fmt::format(
        "seed = {}\n"
        "fabric = {{planes = 4, leaves = 3, spines = 2, hosts_per_leaf = 1, link_rate = "
        "'100Mbps'}}\n"
        "job = [{{kind = 'allreduce', size = '8B', timeout = '3s', start = '6s'}}]\n"
        "fault = [{}]",
        seed,
        cables_down({"host0-leaf3", "host1-leaf7", "host1-leaf10", "host2-leaf11", "leaf0-spine1",
                     "leaf3-spine2", "leaf6-spine4", "leaf1-spine0", "leaf4-spine2", "leaf2-spine0",
                     "leaf2-spine1", "leaf8-spine4"}))));
  }
}

TEST(HostsWithNoCommonPlane, MayLearnThatOnlyAfterTheirGroupsFirstCallHasBegun) {
  for (int other = 1; other < 8; ++other) {
    SCOPED_TRACE(other);
    expect_every_step_ok(simulate(
        fmt::format(
            "fabric = {{planes = 2, leaves = 2, spines = 2, hosts_per_leaf = 4, link_rate = "
            "'25Gbps'}}\n"
            "job = [{{kind = 'allreduce', size = '8B', steps = 2, timeout = '50ms', start = "
            "'201us'}}]\n"
            "fault = [{}]",
            cables_down({"host0-leaf0", fmt::format("host{}-leaf{}", other, 2 + other / 4)})),
        {.payloads = Payloads::kReal}));
  }
}

// Each pair meets in another round of the call, so some hosts finish it and its plan cannot change.
TEST(HostsWithNoCommonPlane, FinishTheCallThatIsUnderWayWhenTheyPart) {
  for (const char* size : {"8B", "6KB", "200KB"}) {
    for (int other = 1; other < 8; ++other) {
      SCOPED_TRACE(fmt::format("{} with host{}", size, other));
      expect_every_step_ok(simulate(
          fmt::format(
              "fabric = {{planes = 2, leaves = 2, spines = 2, hosts_per_leaf = 4, link_rate = "
              "'25Gbps'}}\n"
              "job = [{{kind = 'allreduce', size = '{}', steps = 60, timeout = '50ms'}}]\n"
              "fault = [{}]",
              size,
              cables_down({"host0-leaf0", fmt::format("host{}-leaf{}", other, 2 + other / 4)})),
          {.payloads = other % 2 == 0 ? Payloads::kReal : Payloads::kLeftOut}));
    }
  }
}

// The host whose port is silently dead sends nothing by it, and no report of a loss can reach it.
TEST(HostsWithNoCommonPlane, FinishThatCallThoughOnePortHasNoVerdict) {
  expect_every_step_ok(simulate(
      "seed = 39\n"
      "fabric = {planes = 2, leaves = 2, spines = 2, hosts_per_leaf = 3, link_rate = '25Gbps'}\n"
      "job = [{kind = 'allreduce', size = '200KB', steps = 20, timeout = '50ms'}]\n"
      "fault = [{kind = 'blackhole', link = 'host0-leaf2', at = '241us'},"
      "         {kind = 'blackhole', link = 'host1-leaf0', at = '235us'}]"));
}

std::string blackhole(std::string_view link, int at_ms, std::string_view more = "") {
  return fmt::format("[[fault]]\nkind = 'blackhole'\nlink = '{}'\nat = '{}ms'\n{}\n", link, at_ms,
                     more);
}

// Two planes of four leaves. The seed places the ranks, and so decides who must meet whom.
void expect_sums_survive(int hosts, const std::string& faults, const char* size = "4B",
                         const char* timeout = "50ms", int seeds = 4) {
  for (int seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    expect_every_step_ok(simulate(
        fmt::format("seed = {}\n"
                    "fabric = {{planes = 2, leaves = 4, spines = 2, hosts_per_leaf = {}, link_rate "
                    "= '10Gbps'}}\n"
                    "job = [{{kind = 'allreduce', size = '{}', placement = 'random', steps = 60, "
                    "gap = '100us', timeout = '{}'}}]\n{}",
                    seed, hosts / 4, size, timeout, faults),
        {.payloads = Payloads::kReal}));
  }
}

TEST(ThirdHost, ForwardsThoughAStaleVerdictSaysThatThePeerHasNoPort) {
  expect_sums_survive(4, blackhole("host2-leaf6", 0) + blackhole("host3-leaf3", 5) +
                             blackhole("host3-leaf7", 1, "until = '5ms'"));
}

// Each has two of four planes, so any two have a third between them, but none reaches all.
TEST(ThirdHost, JoinsHostsWhosePlanesFormACircle) {
  std::vector<std::string> cables;
  for (int host = 0; host < 4; ++host) {
    for (const int step : {2, 3}) {
      cables.push_back(fmt::format("host{}-leaf{}", host, (host + step) % 4 * 4 + host));
    }
  }
  expect_every_step_ok(simulate(fmt::format(
      "fabric = {{planes = 4, leaves = 4, spines = 2, hosts_per_leaf = 1, link_rate = '100Gbps'}}\n"
      "job = [{{kind = 'allreduce', algorithm = 'auto', size = '8MiB', start = '5ms', timeout = "
      "'100ms'}}]\n"
      "fault = [{}]",
      cables_down(cables))));
}

TEST(ThirdHost, IsFoundThoughOnlyOneOfManyReachesBoth) {
  std::string faults = blackhole("host1-leaf4", 5);
  for (int host = 2; host < 16; ++host) {
    faults += blackhole(fmt::format("host{}-leaf{}", host, host / 4), 0);
  }
  expect_sums_survive(16, faults, "4B", "10ms", 7);
}

TEST(ThirdHost, ForwardsIfTheLastCommonPlanePassesOnlySmallPackets) {
  for (const char* size : {"4KB", "200KB"}) {
    expect_sums_survive(4,
                        blackhole("host0-leaf0", 0) + blackhole("host2-leaf6", 5, "over = '900B'"),
                        size, "50ms", 2);
  }
  expect_sums_survive(
      4,
      blackhole("host0-leaf0", 0, "over = '900B'") + blackhole("host2-leaf6", 5, "over = '900B'"),
      "4KB");
}

// No verdict comes for a stuck queue, so these would get a few packets through after each wait.
TEST(ThirdHost, KeepsNoCallCrawlingBeyondAFewTimeouts) {
  for (const char* size : {"200KB", "1MB", "4MB"}) {
    const ScenarioResult result = simulate(fmt::format(
        "fabric = {{planes = 2, leaves = 5, spines = 2, hosts_per_leaf = 1, link_rate = "
        "'10Gbps'}}\n"
        "job = [{{kind = 'allreduce', size = '{}', timeout = '50ms', start = '5ms'}}]\n{}{}",
        size, blackhole("host1-leaf1", 0), blackhole("host2-leaf7", 0, "data_only = true")));
    EXPECT_LT(result["jobs"][0]["steps"][0]["seconds"].get<double>(), 5 * 0.05) << size;
  }
}

TEST(OneWayOutAndOneWayBack, SufficeInAnyTwoOfEightPlanes) {
  for (const auto& [out, back] : {std::pair(0, 1), std::pair(7, 2), std::pair(3, 6)}) {
    std::string faults;
    for (int plane = 0; plane < 8; ++plane) {
      constexpr char kFault[] = "{{kind = 'blackhole', link = '{}>{}', at = '200us'}},";
      const std::string leaf = fmt::format("leaf{}", 2 * plane);
      if (plane != out) faults += fmt::format(fmt::runtime(kFault), "host0", leaf);
      if (plane != back) faults += fmt::format(fmt::runtime(kFault), leaf, "host0");
    }
    expect_every_step_ok(simulate(
        fmt::format("fabric = {{planes = 8, leaves = 2, spines = 1, hosts_per_leaf = 1, link_rate "
                    "= '25Gbps'}}\n"
                    "job = [{{kind = 'allreduce', size = '1MiB', steps = 20, timeout = '10ms'}}]\n"
                    "fault = [{}]",
                    faults)));
  }
}

// The news of a port reaches the other rack only through hosts that have lost that plane too.
TEST(HostsWithNoCommonPlane, AreKnownBeyondARelayThatLacksThePlane) {
  expect_every_step_ok(simulate(fmt::format(
      "fabric = {{planes = 4, leaves = 2, spines = 2, hosts_per_leaf = 3, link_rate = '100Mbps'}}\n"
      "job = [{{kind = 'allreduce', size = '8B', timeout = '3s', start = '6s'}}]\n"
      "fault = [{}]",
      cables_down({"host0-leaf2", "host0-leaf4", "host1-leaf4", "host1-leaf6", "host2-leaf0",
                   "host2-leaf2", "host3-leaf1", "host3-leaf3", "host4-leaf3", "host4-leaf7",
                   "host5-leaf5", "host5-leaf7"}))));
}

}  // namespace
}  // namespace weft::sim::lost_port_test
