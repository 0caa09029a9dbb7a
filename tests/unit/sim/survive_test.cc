// Jobs with `survive`.
#include <numeric>

#include "unit/sim/simulate.h"

namespace weft::sim::survive_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A step takes about 0.1 ms.
ScenarioResult survive(const std::string& faults, const std::string& more = "", int planes = 1) {
  return simulate(fmt::format(
      "fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '{}Gbps', planes = {}}}\n"
      "job = [{{kind = 'allreduce', survive = true, timeout = '3ms', size = '1MiB', steps = "
      "6{}}}]\n"
      "fault = [{{kind = 'kill', node = 'controller'}}, {}]",
      400 / planes, planes, more, faults));
}

std::string power_cut(int host, const std::string& at) {
  return fmt::format("{{kind = 'kill', node = 'host{}', application = true, at = '{}'}},", host,
                     at);
}

std::vector<int> who_left(const ScenarioResult& result) {
  expect_every_step_ok(result);
  std::vector<int> hosts;
  for (const auto& step : result["jobs"][0]["steps"]) {
    for (const int host : step.value("left", std::vector<int>())) hosts.push_back(host);
  }
  std::ranges::sort(hosts);
  return hosts;
}

TEST(Survive, AStepEndsWheneverInItTheFirstHostDies) {
  for (int at = 0; at < 130; at += 7) {
    EXPECT_THAT(who_left(survive(power_cut(0, fmt::format("{}us", at)))), ElementsAre(0)) << at;
  }
}

TEST(Survive, ASecondDeathMayComeAtAnyPointOfTheRecovery) {
  for (int at = 3000; at < 3700; at += 50) {
    const std::string faults = power_cut(5, "20us") + power_cut(0, fmt::format("{}us", at));
    EXPECT_THAT(who_left(survive(faults)), ElementsAre(0, 5)) << at;
  }
}

TEST(Survive, ShortOutagesCostOnlyTimeEvenDuringAVote) {
  EXPECT_THAT(who_left(survive("{kind = 'pause', node = 'host3', at = '20us', until = '2ms'}")),
              IsEmpty());
  for (const char* fault : {"kind = 'pause', node = 'host0'", "kind = 'kill', node = 'host0'",
                            "kind = 'down', link = 'host9-leaf2'"}) {
    const std::string outage = fmt::format("{{{}, at = '2900us', until = '5ms'}}", fault);
    EXPECT_THAT(who_left(survive(power_cut(5, "20us") + outage)), ElementsAre(5)) << fault;
  }
}

TEST(Survive, AHostBehindAWrongMtuIsLeftOut) {
  EXPECT_THAT(who_left(survive("{kind = 'blackhole', link = 'leaf1>host6', over = '1500B'}")),
              ElementsAre(6));
}

TEST(Survive, AHostThatVotesButGetsNoDataIsLeftOut) {
  EXPECT_THAT(who_left(survive("{kind = 'blackhole', link = 'leaf1>host6', data_only = true}")),
              ElementsAre(6));
}

TEST(Survive, AHostThatVotesButSendsNoDataIsTheOneLeftOut) {
  const std::string fault = "{kind = 'blackhole', link = 'host8>leaf2', data_only = true}";
  EXPECT_THAT(who_left(survive(fault, ", hosts = '0,4,8,9,12'")), ElementsAre(8));
}

TEST(Survive, AHostWhoseDataCannotLeaveItsRackIsTheOneLeftOut) {
  std::string faults;
  for (int spine = 0; spine < 4; ++spine) {
    faults +=
        fmt::format("{{kind = 'blackhole', link = 'leaf1>spine{}', data_only = true}},", spine);
  }
  EXPECT_THAT(who_left(survive(faults, ", hosts = '0,4,8,9,12'")), ElementsAre(4));
}

TEST(Survive, AShortOutageAsAStepTimesOutForAnotherCauseCostsNoPlace) {
  for (int at = 7000; at < 12000; at += 500) {
    const ScenarioResult result = simulate(fmt::format(
        "fabric = {{leaves = 4, spines = 2, hosts_per_leaf = 1, link_rate = '400Gbps'}}\n"
        "job = [{{kind = 'allreduce', algorithm = 'auto', size = '1MiB', steps = 2, "
        "survive = true, timeout = '8ms'}}]\n"
        "fault = [{{kind = 'blackhole', link = 'host2>leaf2', data_only = true}}, "
        "{{kind = 'kill', node = 'host3', at = '{}us', until = '{}us'}}]",
        at, at + 2000));
    EXPECT_THAT(who_left(result), ElementsAre(2)) << at;
  }
}

// Two tries take 17 s. A third, which the library would not make, ends after 24 s.
ScenarioResult with_an_outage(const std::string& stuck, const std::string& outage, int at,
                              int length) {
  return simulate(
      fmt::format("fabric = {{leaves = 4, spines = 2, hosts_per_leaf = 1, buffer = '32KiB', "
                  "link_rate = '20Mbps'}}\n"
                  "job = [{{kind = 'allreduce', algorithm = 'auto', size = '1MiB', steps = 2, "
                  "survive = true, timeout = '8s'}}]\n"
                  "fault = [{{kind = 'blackhole', link = '{}', data_only = true}}, "
                  "{{{}, at = '{}ms', until = '{}ms'}}]",
                  stuck, outage, at, at + length));
}

class SurviveAnOutage : public testing::TestWithParam<const char*> {};

TEST_P(SurviveAnOutage, InTheSecondTryItCostsNeitherAPlaceNorAThirdTry) {
  for (const char* stuck : {"host2>leaf2", "leaf2>host2"}) {
    for (int at = 10'000; at < 16'000; at += 1400) {
      const ScenarioResult result = with_an_outage(stuck, GetParam(), at, 3000);
      EXPECT_THAT(who_left(result), ElementsAre(2)) << stuck << " " << at;
      EXPECT_LT(result["jobs"][0]["steps"][0]["seconds"].get<double>(), 24) << stuck << " " << at;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Survive, SurviveAnOutage,
                         testing::Values("kind = 'kill', node = 'host3'",
                                         "kind = 'pause', node = 'host3'",
                                         "kind = 'down', link = 'host3-leaf3'"));

// Each try sees one outage, which by itself could be passing.
TEST(Survive, AStuckHostWhoseCableAlsoFlapsSlowlyIsLeftOutInTwoTries) {
  for (const auto& [stuck, flapping, period, at] :
       {std::tuple("leaf3>host3", "host3>leaf3", 4000, 50),
        std::tuple("host3>leaf3", "leaf3>host3", 2400, 0)}) {
    const ScenarioResult result = simulate(
        fmt::format("fabric = {{leaves = 4, spines = 2, hosts_per_leaf = 1, buffer = '32KiB', "
                    "link_rate = '20Mbps'}}\n"
                    "job = [{{kind = 'allreduce', algorithm = 'auto', size = '512KiB', steps = 2, "
                    "survive = true, timeout = '8s'}}]\n"
                    "fault = [{{kind = 'flap', link = '{1}', period = '{2}ms', at = '{3}ms'}}, "
                    "{{kind = 'blackhole', link = '{0}', data_only = true, at = '{3}ms'}}]",
                    stuck, flapping, period, at));
    EXPECT_THAT(who_left(result), ElementsAre(3)) << stuck;
    EXPECT_LT(result["jobs"][0]["steps"][0]["seconds"].get<double>(), 24) << stuck;
  }
}

// On such slow links the first query comes late in the timeout, yet the silence has lasted for all
// of it.
TEST(Survive, OneOfTwoHostsThatLoseEachOtherIsLeftOutUnderAShortTimeout) {
  for (const int timeout : {100, 200, 400}) {
    const ScenarioResult result = simulate(fmt::format(
        "fabric = {{leaves = 5, spines = 2, hosts_per_leaf = 1, link_rate = '20Mbps'}}\n"
        "job = [{{kind = 'allreduce', algorithm = 'auto', size = '200KB', start = '2s', "
        "survive = true, timeout = '{}ms'}}]\n"
        "fault = [{{kind = 'down', link = 'leaf1-spine0', at = '1s'}}, "
        "{{kind = 'down', link = 'leaf2-spine1', at = '1s'}}]",
        timeout));
    EXPECT_THAT(who_left(result), ElementsAre(testing::AnyOf(1, 2))) << timeout;
  }
}

// No data passes from one rack to another. Half of the stuck links are at either end, so that each
// rack still reaches some spines.
std::string stuck_between(int from, int to) {
  std::string faults;
  for (int spine = 0; spine < 4; ++spine) {
    const std::string link = spine < 2 ? fmt::format("leaf{}>spine{}", from, spine)
                                       : fmt::format("spine{}>leaf{}", spine, to);
    faults += fmt::format("{{kind = 'blackhole', link = '{}', data_only = true}},", link);
  }
  return faults;
}

TEST(Survive, TheMajorityStaysWhicheverWayDataFailsBetweenTwoRacks) {
  EXPECT_THAT(who_left(survive(stuck_between(0, 1), ", hosts = '0,4-6'")), ElementsAre(0));
  EXPECT_THAT(who_left(survive(stuck_between(1, 0), ", hosts = '0,4-6'")), ElementsAre(0));
  // Half of the hosts, with and without that of rank 0.
  EXPECT_THAT(who_left(survive(stuck_between(0, 1), ", hosts = '0,4'")), ElementsAre(4));
  EXPECT_THAT(who_left(survive(stuck_between(1, 0), ", hosts = '0,1,4,5'")), ElementsAre(4, 5));
}

TEST(Survive, TheLargestRackIsLeftOutIfTheOthersAreAMajority) {
  std::string faults;
  for (int spine = 0; spine < 4; ++spine) {
    faults +=
        fmt::format("{{kind = 'blackhole', link = 'spine{}>leaf1', data_only = true}},", spine);
  }
  EXPECT_THAT(who_left(survive(faults, ", hosts = '0,4,5,8,12'")), ElementsAre(4, 5));
}

TEST(Survive, EachGroupGoesOnByItselfOverThePlanesThatAreLeft) {
  const std::string faults =
      power_cut(2, "50us") + power_cut(8, "60us") + "{kind = 'kill', node = 'plane0', at = '3ms'}";
  EXPECT_THAT(who_left(survive(faults, ", groups = 4, ranks_per_host = 2", 2)), ElementsAre(2, 8));
}

TEST(Survive, AMinorityFails) {
  const std::string faults = power_cut(0, "50us") + power_cut(1, "50us");
  const ScenarioResult result = survive(faults, ", hosts = '0-3'");
  const auto& steps = result["jobs"][0]["steps"];
  EXPECT_EQ(std::count_if(steps.begin(), steps.end(),
                          [](const auto& step) { return step["outcome"] == "failed"; }),
            1);
}

// From the death of a rank until the last other host knows the successor.
Duration time_to_agree(int leaves, int hosts_per_leaf, HostId lost) {
  const Scenario scenario = *parse_scenario(
      fmt::format("fabric = {{leaves = {0}, spines = {1}, hosts_per_leaf = {1}, planes = 2, "
                  "link_rate = '400Gbps'}}\n"
                  "job = [{{kind = 'incast', hosts = '0-1', size = '1B'}}]\n"
                  "fault = [{{kind = 'kill', node = 'controller'}}]",
                  leaves, hosts_per_leaf),
      "test");
  const Shape& shape = scenario.settings.shape;
  Simulation simulation(scenario, {});
  EXPECT_TRUE(simulation.run());
  std::vector<HostId> hosts(shape.hosts());
  std::iota(hosts.begin(), hosts.end(), 0);
  constexpr GroupId kGroup = 7;
  const auto roster = std::make_shared<const Roster>(*Roster::make(hosts, shape));
  const auto group = VotingGroup::make({.id = {kGroup}, .roster = roster, .timeout = 10s}, false);

  Fabric& fabric = simulation.fabric();
  const auto tell = [&](HostId id, const std::function<void(SimulatedHost&)>& order) {
    SimulatedHost& host = fabric.host(id);
    host.at(fabric.now(), [&host, order] {
      order(host);
      host.hand_in();
    });
  };
  const Instant death = fabric.now();
  for (const HostId id : hosts) tell(id, [&](SimulatedHost& host) { host.voters().join(group); });
  tell(lost, [&](SimulatedHost& host) {
    host.voters().leave(kGroup);
    host.machine()->abort(kGroup, hosts, {ErrorCode::kPeerLost, "it died", lost}, host.own_now());
  });
  int undecided = shape.hosts() - 1;
  while (undecided > 0 && fabric.now() < death + 1s) {
    for (const Ending& ending : fabric.run_window()) {
      if (!ending.successor) {
        tell(ending.host, [](SimulatedHost& host) { host.voters().shrink(kGroup, 0); });
      } else if (ending.successor->lost == std::vector{lost}) {
        --undecided;
      }
    }
  }
  testing::Test::RecordProperty(fmt::format("us_without_host{}", lost),
                                static_cast<int>((fabric.now() - death) / 1us));
  return fabric.now() - death;
}

TEST(Survive, ALostRankCostsAFewRoundTripsEvenOnTheFirstHost) {
  for (const HostId lost : {0, 77}) EXPECT_LT(time_to_agree(16, 16, lost), 60us);
}

// It takes 8 GB.
TEST(Survive, DISABLED_TheLargestFabricAgreesWithinAMillisecond) {
  EXPECT_LT(time_to_agree(128, 128, 77), 1ms);
}

}  // namespace
}  // namespace weft::sim::survive_test
