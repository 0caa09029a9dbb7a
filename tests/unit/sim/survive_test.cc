// Jobs with `survive`.
#include "unit/sim/simulate.h"

namespace weft::sim {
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

}  // namespace
}  // namespace weft::sim
