#include <set>

#include "core/collective/relief_choice.h"
#include "unit/sim/simulate.h"

namespace weft::sim::slow_cable_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// A step takes about 1.4 ms.
std::string scenario(const std::string& faults, const std::string& job = "steps = 3",
                     const std::string& fabric = "") {
  return fmt::format(
      "fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '400Gbps' {}}}\n"
      "job = [{{name = 'a', kind = 'allreduce', size = '32MiB', {}}}]\n{}",
      fabric, job, faults.empty() ? "" : "fault = [" + faults + "]");
}

std::string slow(const std::string& link, const std::string& keys = "share = 0.5") {
  return fmt::format("{{kind = 'degrade', link = '{}', {}}},", link, keys);
}

double seconds_of(const ScenarioResult& result, int step) {
  return result["jobs"][0]["steps"][step]["seconds"];
}

// Which hosts each plan of host0 has relieved, and its view of each change of a link.
struct Plans : Watcher {
  void submitted(HostId host, const Request& request, Instant) override {
    if (host != 0 || !request.relief) return;
    reliefs.push_back(hosts_relieved_by(*request.relief, *Roster::make(request.hosts, {4, 4, 4})));
  }
  void link_changed(NodeId node, const LinkState& state, Instant) override {
    if (node == NodeId::host(0) && state.link.from.is_host()) conditions.push_back(state.condition);
  }

  std::vector<std::vector<HostId>> reliefs;
  std::vector<Condition> conditions;
};

class SlowCables : public testing::TestWithParam<Case> {};

// Waiting for them would take 1.95, so even the first step must have changed its plan.
TEST_P(SlowCables, AreNamedAndCostLittle) {
  const ScenarioResult result = simulate(scenario(GetParam().keys));
  EXPECT_LT(slowdown_of(result), 1.35);
  EXPECT_THAT(result["named"].dump(), testing::HasSubstr("host5>leaf1"));
  EXPECT_THAT(result["blamed"], IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Sim, SlowCables,
    testing::Values(Case{"Outwards", slow("host5>leaf1")}, Case{"Inwards", slow("leaf1>host5")},
                    Case{"AQuarter", slow("host5-leaf1", "share = 0.25")},
                    Case{"TwoInALeaf", slow("host5-leaf1") + slow("host6-leaf1")},
                    Case{"TwoApart", slow("host5-leaf1") + slow("leaf3>host15", "share = 0.6")}),
    testing::PrintToStringParamName());

// To start again at this point would take 1.6, and so would going on at the cable's pace.
TEST(SlowCable, InMidStepChangesOnlyTheSlicesThatAreLeftOnAnyNumberOfLanes) {
  for (const char* lanes : {", lanes = 1", ", lanes = 3"}) {
    const std::string fault = slow("host5-leaf1", "share = 0.5, at = '500us'");
    EXPECT_LT(slowdown_of(simulate(scenario(fault, "steps = 1", lanes))), 1.35) << lanes;
  }
}

// Jitter makes gaps on arrival short whatever the cable's rate, and nothing shows on leaving.
TEST(SlowCable, IsFoundTowardsAJitteryHostAndClearedOnceItHeals) {
  Plans plans;
  const ScenarioResult result = simulate(scenario(slow("leaf1>host5", "share = 0.5, until = '8ms'"),
                                                  "steps = 12", ", host_jitter = '3us'"),
                                         {.watcher = &plans});
  EXPECT_THAT(result["named"], UnorderedElementsAre("host5>leaf1", "leaf1>host5"));
  EXPECT_THAT(plans.conditions, ElementsAre(Condition::kSlow, Condition::kHealthy));
  EXPECT_LT(seconds_of(result, 3), 1.3 * seconds_of(result, 11));
}

TEST(SlowCable, ThatIsLossyTooKeepsItsRate) {
  const ScenarioResult result = simulate(
      scenario(slow("host5-leaf1") + "{kind = 'loss', link = 'host5-leaf1', share = 0.02}"));
  EXPECT_LT(slowdown_of(result), 1.5);
}

// It is the last to be found, and by itself would be a smaller relief than the one in force.
TEST(SlowCable, ThatIsTheSlowestJoinsThoseFoundBeforeIt) {
  Plans plans;
  const ScenarioResult result =
      simulate(scenario(slow("host1-leaf0", "share = 0.8") + slow("host9-leaf2", "share = 0.8") +
                            slow("leaf1>host5", "share = 0.2"),
                        "steps = 1"),
               {.watcher = &plans});
  EXPECT_LT(slowdown_of(result), 1.35);
  EXPECT_THAT(plans.reliefs.back(), ElementsAre(1, 5, 9));
}

// The host's probes of other links leave at full rate, and their returns could fill this cable many
// times over. They would then shut out both the data and the trains that measure it.
TEST(SlowCable, ThatCrawlsTowardsItsHostIsNotFilledWithProbes) {
  const ScenarioResult result =
      simulate(scenario(slow("leaf1>host5", "share = 0.02"), "steps = 1"), {.time_limit = 100ms});
  EXPECT_LT(slowdown_of(result), 2.2);
  EXPECT_THAT(result["named"], UnorderedElementsAre("host5>leaf1", "leaf1>host5"));
}

// No train is sent before data has arrived to prompt one, so the probes must hold back unbidden.
TEST(SlowCable, ThatCrawlsTooSlowlyToBeMeasuredStillCarriesData) {
  const ScenarioResult result =
      simulate(scenario(slow("leaf1>host5", "share = 0.01"), "steps = 1, timeout = '100ms'"));
  EXPECT_LT(slowdown_of(result), 3.5);
}

// After a first small call, the sender starts with a whole window, which takes this cable a second.
// Neither probes nor copies of that window may then keep new data out for long.
TEST(SlowCable, OnASlowFabricLeavesNoLongGapInNewData) {
  struct NewData : Watcher {
    bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
      if (link.to != NodeId::host(5) || packet.kind != PacketKind::kData) return true;
      if (!seen.emplace(packet.stream_id, packet.offset).second) return true;
      if (seen.size() > 1) longest_gap = std::max(longest_gap, now - last);
      last = now;
      return true;
    }

    std::set<std::pair<uint64_t, uint64_t>> seen;
    Instant last;
    Duration longest_gap{};
  };
  for (const char* share : {"share = 0.05", "share = 0.1"}) {
    NewData data;
    expect_every_step_ok(simulate(
        "fabric = {leaves = 2, spines = 4, hosts_per_leaf = 3, link_rate = '20Mbps', "
        "link_delay = '400us'}\n"
        "job = [{kind = 'allreduce', size = '8B'}, {kind = 'allreduce', algorithm = 'ring', "
        "size = '1MiB', start = '200ms', timeout = '2s'}]\n"
        "fault = [" +
            slow("leaf1>host5", share) + "]",
        {.watcher = &data}));
    EXPECT_LT(data.longest_gap, 1s) << share;
  }
}

// The first window queues for seconds. A pause that went by that delay would outlast the timeout,
// with the queue long empty.
TEST(SlowCable, DoesNotMakeItsSenderPauseForAWholeTimeout) {
  for (int seed = 1; seed <= 32; ++seed) {
    SCOPED_TRACE(seed);
    expect_every_step_ok(simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 2, spines = 4, hosts_per_leaf = 3, link_rate = '20Mbps', payload = '8896B', link_delay = '1ms', host_jitter = '10ms'}
      job = [{kind = 'allreduce', size = '8B'},
             {kind = 'incast', hosts = '4-5', size = '750000B', start = '300ms', timeout = '2s'}]
      fault = [{kind = 'degrade', link = 'leaf1>host4', share = 0.04}])"));
  }
}

TEST(SlowCable, SumsRealBytesOfEightRanksOnEachOfThirteenHosts) {
  Plans plans;
  expect_every_step_ok(
      simulate("fabric = {leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '25Gbps'}\n"
               "job = [{name = 'a', kind = 'allreduce', size = '2000004B', hosts = '0-12', "
               "ranks_per_host = 8, steps = 2}]\nfault = [" +
                   slow("host5-leaf1") + "]",
               {.payloads = Payloads::kReal, .watcher = &plans}));
  EXPECT_THAT(plans.reliefs.back(), ElementsAre(5));
}

TEST(SlowCable, GetsItsWorkBackOnceItHasHealed) {
  Plans plans;
  const ScenarioResult result =
      simulate(scenario(slow("host5-leaf1", "share = 0.5, at = '2ms', until = '4ms'"), "steps = 9"),
               {.watcher = &plans});
  EXPECT_THAT(plans.conditions, ElementsAre(Condition::kSlow, Condition::kHealthy));
  EXPECT_THAT(plans.reliefs.back(), IsEmpty());
  EXPECT_LT(seconds_of(result, 8), 1.01 * seconds_of(simulate(scenario("", "steps = 9")), 8));
}

TEST(SlowCable, ThatComesAndGoesChangesThePlanOnce) {
  std::string faults;
  for (int start = 0; start < 12; start += 3) {
    faults += slow("host5-leaf1",
                   fmt::format("share = 0.5, at = '{}ms', until = '{}.5ms'", start, start + 1));
  }
  Plans plans;
  expect_every_step_ok(simulate(scenario(faults, "steps = 8"), {.watcher = &plans}));
  EXPECT_THAT(plans.conditions, ElementsAre(Condition::kSlow));
}

TEST(SlowCable, IsWaitedForByAutoFixed) {
  Plans plans;
  const ScenarioResult result =
      simulate(scenario(slow("host5-leaf1"), "algorithm = 'auto-fixed'"), {.watcher = &plans});
  EXPECT_GT(slowdown_of(result), 1.8);
  EXPECT_THAT(plans.reliefs, IsEmpty());
}

// But for one token to each host's sponsor.
TEST(SoundCables, CostAutoNothing) {
  const ScenarioResult adapting = simulate(scenario(""));
  const ScenarioResult fixed = simulate(scenario("", "steps = 3, algorithm = 'auto-fixed'"));
  for (int step = 0; step < 3; ++step) {
    EXPECT_NEAR(seconds_of(adapting, step) / seconds_of(fixed, step), 1, 0.002);
  }
}

TEST(SoundCables, AreNotNamedForHostsThatAreLateOrShareTheirLinks) {
  const std::string cases[] = {
      scenario("{kind = 'background', link = 'host5-leaf1', share = 0.5}"),
      scenario("{kind = 'pause', node = 'host5', at = '1ms', until = '2ms'}",
               "steps = 3, skew = '1ms'"),
      scenario("", "steps = 3", ", host_jitter = '50us'"),
      scenario("{kind = 'background', link = 'leaf1>host5', share = 0.5}", "steps = 3",
               ", host_jitter = '5us'"),
      scenario("", "steps = 3}, {name = 'b', kind = 'incast', hosts = '5-12', size = '16MiB'")};
  for (const std::string& text : cases) {
    const ScenarioResult result = simulate(text);
    expect_every_step_ok(result);
    EXPECT_THAT(result["named"], IsEmpty()) << text;
  }
}

}  // namespace
}  // namespace weft::sim::slow_cable_test
