#include <numeric>

#include "unit/sim/simulate.h"

namespace weft::sim::sliced_test {
namespace {

// Four rows of eight. The second step starts at about 700 us, and takes about 350.
double second_step(const char* algorithm, const std::string& faults = "") {
  const ScenarioResult result = simulate(fmt::format(
      "fabric = {{leaves = 4, spines = 8, hosts_per_leaf = 8, link_rate = '400Gbps'}}\n"
      "job = [{{kind = 'allreduce', algorithm = '{}', size = '16MB', steps = 2, gap = '100us'}}]\n"
      "{}",
      algorithm, faults.empty() ? "" : "fault = [" + faults + "]"));
  expect_every_step_ok(result);
  const auto& step = result["jobs"][0]["steps"][1];
  return step["seconds"].get<double>() / step["ideal_s"].get<double>();
}

TEST(SlicedAllReduce, CostsLittleIfAllIsWell) {
  EXPECT_LT(second_step("auto-fixed"), 1.03 * second_step("two-level"));
}

struct LastData : Watcher {
  void packet_offered(Link /*link*/, const Packet& packet, Instant now) override {
    if (packet.kind == PacketKind::kData) at = now;
  }
  Instant at;
};

// Four rows of sixteen start eight calls at once, after a job that only brings the fabric up.
double seconds_for_queued_calls(Algorithm algorithm) {
  const Scenario scenario = *parse_scenario(
      "fabric = {leaves = 4, spines = 16, hosts_per_leaf = 16, link_rate = '400Gbps'}\n"
      "job = [{kind = 'allreduce', size = '8B'}]\n",
      "test");
  LastData last;
  Simulation simulation(scenario, {.watcher = &last});
  EXPECT_TRUE(simulation.run());
  std::vector<HostId> hosts(scenario.settings.shape.hosts());
  std::iota(hosts.begin(), hosts.end(), 0);
  Task task{
      .collective = {.algorithm = algorithm, .element = Element::kFloat32, .count = 1'500'000},
      .roster = std::make_shared<const Roster>(*Roster::make(hosts, scenario.known_shape())),
      .timeout = 1s};
  const Instant start = simulation.origin() + 1ms;
  for (uint64_t call = 0; call < 8; ++call) {
    task.id = {7, call};
    for (const HostId id : hosts) {
      SimulatedHost& host = simulation.fabric().host(id);
      host.at(start, [&host, own = std::make_shared<const Task>(task)] { host.begin(own); });
    }
  }
  simulation.run_until(5ms);
  EXPECT_GT(last.at, start + 1800us);  // What their bytes take.
  return to_seconds(last.at - start);
}

TEST(SlicedAllReduce, TakesNoHostForSlowWhileAnEarlierCallHasItsLink) {
  EXPECT_LT(seconds_for_queued_calls(Algorithm::kAuto),
            1.03 * seconds_for_queued_calls(Algorithm::kTwoLevel));
}

TEST(SlicedAllReduce, SumsAheadOfALateHostAndSparesIt) {
  const std::string late = "{kind = 'pause', node = 'host9', at = '750us', until = '1400us'}";
  EXPECT_LT(second_step("auto-fixed", late), second_step("two-level", late) - 0.2);
}

TEST(SlicedAllReduce, SurvivesRestartsOfAHomeAndOfItsDeputy) {
  EXPECT_LT(second_step("auto-fixed",
                        "{kind = 'pause', node = 'host9', at = '750us', until = '1100us'},"
                        "{kind = 'kill', node = 'host9', at = '1250us', until = '1260us'},"
                        "{kind = 'kill', node = 'host10', at = '1300us', until = '1310us'}"),
            10);
}

TEST(SlicedAllReduce, SparesAHostThatIsStarved) {
  const std::string starved = "{kind = 'starve', nodes = 'host9', share = 0.33, freeze = '5us'}";
  EXPECT_LT(second_step("auto-fixed", starved), 0.8 * second_step("two-level", starved));
}

TEST(SlicedAllReduce, CostsARackThatIsStarvedNoMoreThanAFixedPlan) {
  const std::string starved = "{kind = 'starve', nodes = '8-15', share = 0.33, freeze = '5us'}";
  EXPECT_LT(second_step("auto-fixed", starved), 1.05 * second_step("two-level", starved));
}

TEST(SlicedAllReduce, JoinsTwoHostsThatHaveNoPlaneInCommon) {
  for (const char* at : {"0s", "100us"}) {
    expect_every_step_ok(
        simulate(fmt::format("fabric = {{leaves = 2, spines = 4, hosts_per_leaf = 8, link_rate = "
                             "'200Gbps', planes = 2}}\n"
                             "job = [{{kind = 'allreduce', algorithm = 'auto-fixed', size = '8MB', "
                             "steps = 2, timeout = '20ms'}}]\n"
                             "fault = [{{kind = 'down', link = 'host0-leaf0', at = '{0}'}},"
                             "         {{kind = 'down', link = 'host1-leaf2', at = '{0}'}}]",
                             at)));
  }
}

// Counts how host0 has been asked to do its calls.
struct Plans : Watcher {
  void submitted(HostId host, const Request& request, Instant) override {
    if (host == 0) kinds += request.growth != nullptr ? 's' : request.relief->empty() ? 'f' : 'r';
  }
  std::string kinds;  // Sliced, fixed, or with a relief.
};

// Two rows of 16. A step takes about 700 us.
std::pair<ScenarioResult, std::string> run_auto(const std::string& faults, int planes = 1) {
  Plans plans;
  ScenarioResult result =
      simulate(fmt::format("fabric = {{planes = {}, leaves = 2, spines = 16, hosts_per_leaf = 16, "
                           "link_rate = '{}Gbps'}}\n"
                           "job = [{{kind = 'allreduce', size = '16MB', steps = 2}}]\nfault = [{}]",
                           planes, 400 / planes, faults),
               {.watcher = &plans});
  expect_every_step_ok(result);
  return {std::move(result), plans.kinds};
}

TEST(AutoOnLongRows, SlicesItsCallsAndStartsNoneAgainForAPause) {
  const auto [result, plans] =
      run_auto("{kind = 'pause', node = 'host9', at = '800us', until = '1150us'}");
  EXPECT_EQ(plans, "ss");
  EXPECT_LT(slowdown_of(result), 1.5);  // To wait would take 1.6.
}

TEST(AutoOnLongRows, EndsTheCallInWhichACableSlowsAndRelievesItsHostInTheNext) {
  const auto [result, plans] =
      run_auto("{kind = 'degrade', link = 'host9-leaf0', share = 0.5, at = '300us'}");
  EXPECT_EQ(plans, "sr");
  EXPECT_LT(slowdown_of(result), 1.45);
  const auto& next = result["jobs"][0]["steps"][1];
  EXPECT_LT(next["seconds"].get<double>(), 1.15 * next["ideal_s"].get<double>());
}

TEST(AutoOnLongRows, StartsAgainWithoutTwoHostsThatHaveParted) {
  const auto [result, plans] = run_auto(
      "{kind = 'down', link = 'host1-leaf0', at = '100us'},"
      "{kind = 'down', link = 'host2-leaf2', at = '100us'}",
      2);
  EXPECT_THAT(plans, testing::MatchesRegex("sr+"));
}

}  // namespace
}  // namespace weft::sim::sliced_test
