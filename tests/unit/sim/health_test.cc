// What hosts find out about links by themselves, on small simulated fabrics.

#include "unit/sim/simulate.h"

namespace weft::sim::health_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

ScenarioResult ring_with(const std::string& faults, int steps) {
  ScenarioResult result = simulate(kSixteenHosts + ring_job(steps) + "fault = [" + faults + "]");
  expect_every_step_ok(result);
  return result;
}

double cleared_after(const ScenarioResult& result) {
  const auto& fault = result["faults"][0];
  return std::max(fault["detected_s"].get<double>(), fault["last_packet_s"].get<double>()) -
         fault["at_s"].get<double>();
}

class OneWayFault : public testing::TestWithParam<Case> {};

TEST_P(OneWayFault, IsBlamedInItsDirectionAloneAndStaysOut) {
  for (const std::string link : {"leaf1>spine2", "spine2>leaf1"}) {
    const ScenarioResult result =
        ring_with(fmt::format("{{at = '200us', link = '{}', {}}}", link, GetParam().keys), 25);
    EXPECT_THAT(result["blamed"], ElementsAre(link));
    EXPECT_LT(cleared_after(result), 5e-3) << link;
  }
}

INSTANTIATE_TEST_SUITE_P(, OneWayFault,
                         testing::Values(Case{"WrongMtu", "kind = 'blackhole', over = '1500B'"},
                                         Case{"OnePercent", "kind = 'loss', share = 0.01"},
                                         Case{"BitErrors",
                                              "kind = 'corrupt', share = 0.02, by_size = true"},
                                         Case{"FlapsEvery3ms", "kind = 'flap', period = '3ms'"}),
                         testing::PrintToStringParamName());

// Probes alone would need 8 ms, since the link carries only a quarter as many of them.
TEST(Health, LostDataHastensTheVerdictOnBitErrors) {
  for (int seed = 1; seed <= 3; ++seed) {
    const ScenarioResult result = simulate(fmt::format("seed = {}\n", seed) + ring_job(3) + R"(
      fabric = {leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '100Gbps'}
      fault = [{kind = 'loss', link = 'spine2>leaf1', at = '1ms', share = 0.02, by_size = true}])");
    EXPECT_THAT(result["blamed"], ElementsAre("spine2>leaf1"));
    EXPECT_LT(cleared_after(result), 4e-3);
  }
}

// One host's probes hold up the whole ring, so they must be few once the link has its name.
TEST(Health, WatchingAGrayLinkCostsLittle) {
  const ScenarioResult result = simulate(ring_job(8) + R"(
    fabric = {leaves = 4, spines = 6, hosts_per_leaf = 4, link_rate = '400Gbps'}
    fault = [{link = 'leaf1-spine2', kind = 'loss', share = 0.003}])");
  EXPECT_THAT(result["named"], testing::Not(IsEmpty()));
  EXPECT_LT(result["jobs"][0]["p50_slowdown"], 1.13);
}

TEST(Health, ReorderingDoesNotHideLoss) {
  const ScenarioResult result = ring_with(
      "{kind = 'loss', link = 'leaf1>spine2', at = '300us', share = 0.02},"
      "{kind = 'reorder', link = 'leaf1>spine2', share = 0.1, delay = '35us'}",
      8);
  EXPECT_THAT(result["blamed"], ElementsAre("leaf1>spine2"));
  EXPECT_LT(cleared_after(result), 5e-3);
}

TEST(Health, BitErrorsBothWaysFailBothDirections) {
  const ScenarioResult result = ring_with(
      "{kind = 'loss', link = 'leaf1-spine2', at = '300us', share = 0.02, by_size = true}", 10);
  EXPECT_THAT(result["blamed"], UnorderedElementsAre("leaf1>spine2", "spine2>leaf1"));
  EXPECT_LT(cleared_after(result), 5e-3);
}

TEST(Health, BurstsOfLossAreBlamed) {
  const ScenarioResult result =
      ring_with("{kind = 'loss', link = 'leaf1>spine2', share = 0.02, burst = '20us'}", 60);
  EXPECT_THAT(result["blamed"], ElementsAre("leaf1>spine2"));
  EXPECT_LT(cleared_after(result), 25e-3);
}

TEST(Health, TheVerdictComesThoughTheProberAndTheControllerAreGone) {
  // Hosts 6 and 7 are the first two to be asked about spine 2, and are half of the leaf's relays.
  const ScenarioResult result = simulate(kSixteenHosts + std::string(R"(
    job = [{name = 'a', kind = 'permutation', hosts = '0,4,8,5', placement = 'striped', size = '400MB'}]
    fault = [{kind = 'loss', link = 'spine2>leaf1', at = '1ms', share = 0.02, by_size = true},
             {kind = 'kill', node = 'host6'}, {kind = 'pause', node = 'host7'},
             {kind = 'kill', node = 'host1'}, {kind = 'kill', node = 'host2'},
             {kind = 'kill', node = 'controller'},
             {kind = 'loss', link = 'leaf1>spine0', at = '900us', share = 0.5},
             {kind = 'blackhole', link = 'leaf1>spine1', at = '900us'}])"));
  expect_every_step_ok(result);
  EXPECT_LT(cleared_after(result), 5e-3);
}

TEST(Health, ADeadSpineIsBlamedOnEveryLeaf) {
  const ScenarioResult result = simulate(kSixteenHosts + std::string(R"(
    job = [{name = 'a', kind = 'permutation', hosts = '0,4', size = '32MiB'}]
    fault = [{kind = 'kill', node = 'spine1', at = '100us'}])"));
  EXPECT_THAT(result["blamed"], ElementsAre("spine1"));
}

// The ring needs both spines, so its steps show when the second is back in use.
TEST(Health, AWholeSpineReturnsSoonAtFirstAndLaterIfItRelapses) {
  const ScenarioResult result = simulate(ring_job(14) + R"(
    fabric = {leaves = 8, spines = 2, hosts_per_leaf = 2, link_rate = '400Gbps'}
    fault = [{kind = 'kill', node = 'spine1', at = '100us', until = '1ms'},
             {kind = 'kill', node = 'spine1', at = '4ms', until = '5ms'}])");
  expect_every_step_ok(result);
  const auto slowdown_at = [&](double time) {
    const auto& steps = result["jobs"][0]["steps"];
    const auto step =
        std::ranges::find_if(steps, [&](const auto& each) { return each["start_s"] > time; });
    return (*step)["seconds"].template get<double>() / (*step)["ideal_s"].template get<double>();
  };
  EXPECT_LT(slowdown_at(2.4e-3), 1.3);
  EXPECT_GT(slowdown_at(8e-3), 1.8);
}

TEST(Health, ACrawlingLinkFailsAndASlowOneIsNamed) {
  const ScenarioResult result = ring_with(
      "{kind = 'degrade', link = 'leaf1>spine2', share = 0.0625}, {kind = 'degrade', link = "
      "'spine0>leaf3', share = 0.25}",
      10);
  EXPECT_THAT(result["blamed"], ElementsAre("leaf1>spine2"));
  EXPECT_THAT(result["named"], ElementsAre("spine0>leaf3"));
}

TEST(Health, AGrayLinkIsNamedAndStaysInUse) {
  const ScenarioResult result =
      ring_with("{kind = 'loss', link = 'spine2>leaf1', share = 0.002}", 40);
  EXPECT_THAT(result["blamed"], IsEmpty());
  EXPECT_THAT(result["named"], ElementsAre("spine2>leaf1"));
}

TEST(Health, ALossyHostCableIsNotLaidToAnyOther) {
  const ScenarioResult result =
      ring_with("{kind = 'loss', link = 'leaf1>host5', share = 0.02, by_size = true}", 10);
  EXPECT_THAT(result["blamed"], UnorderedElementsAre("leaf1>host5", "host5>leaf1"));
  EXPECT_THAT(result["named"], IsEmpty());
}

TEST(Health, NothingIsBlamedForCongestionOrForAStalledHost) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 4, spines = 2, hosts_per_leaf = 16, link_rate = '400Gbps', buffer = '64KiB', host_jitter = '4us'}
    job = [{name = 'a', kind = 'incast', size = '1MiB', steps = 3},
           {name = 'b', kind = 'alltoall', size = '4MiB', steps = 3}]
    fault = [{kind = 'background', link = 'leaf1>spine0', share = 0.85},
             {kind = 'pause', node = 'host16', at = '100us', until = '900us'}])");
  expect_every_step_ok(result);
  EXPECT_THAT(result["blamed"], IsEmpty());
  EXPECT_THAT(result["named"], IsEmpty());
}

// Every link of leaf 0 is labelled failed when the transfer starts, though one each way has healed.
void expect_one_path_each_way_to_serve(const std::string& seed_line) {
  const ScenarioResult result = simulate(seed_line + R"(
    fabric = {leaves = 2, spines = 16, hosts_per_leaf = 2, link_rate = '400Gbps'}
    job = [{name = 'before', kind = 'permutation', hosts = '0,2', size = '16MiB', timeout = '50ms'},
           {name = 'after', kind = 'permutation', hosts = '1,3', size = '1MiB', start = '3ms', timeout = '1ms'}]
    fault = [)" + [] {
    std::string faults;
    for (int spine = 0; spine < 16; ++spine) {
      // Heavy loss has a better label than a blackhole, and so would be preferred.
      const auto fault = [](bool heals) {
        return heals ? "kind = 'blackhole', until = '2900us'" : "kind = 'loss', share = 0.97";
      };
      faults += fmt::format(
          "{{link = 'leaf0>spine{0}', at = '50us', {1}}}, {{link = 'spine{0}>leaf0', at = '50us', "
          "{2}}},",
          spine, fault(spine == 3), fault(spine == 9));
    }
    return faults;
  }() + "]");
  EXPECT_LT(result["jobs"][1]["steps"][0]["seconds"], 1e-3) << result["jobs"][1];
  expect_every_step_ok(result);
}

TEST(Health, OneSurvivingPathEachWayIsEnoughWhateverTheLabels) {
  expect_one_path_each_way_to_serve("");
}

// A path that loses 97% passes a path check now and then, and news of it may have been lost.
TEST(Health, OneSurvivingPathEachWayIsEnoughWhicheverPacketsAreLost) {
  for (int seed = 2; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    expect_one_path_each_way_to_serve(fmt::format("seed = {}\n", seed));
  }
}

// The operator's guess at a hop's delay is a thousand times the truth, as it may be among virtual
// switches.
TEST(Health, ADeadLinkIsFoundSoonAfterTheAllowanceThoughTheGuessedRoundTripIsFarTooLong) {
  const std::string text = R"(
    fabric = {leaves = 4, spines = 4, hosts_per_leaf = 2, link_rate = '1Gbps', payload = '1KiB'}
    job = [{name = 'train', kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '4MiB', steps = 5}]
    fault = [{kind = 'blackhole', link = 'leaf1>spine2', at = '50ms'}])";
  Settings settings = settings_in_simulation(*parse_scenario(text, "test"));
  settings.hop_delay = 1ms;
  settings.stall_allowance = 100ms;
  Options options;
  options.settings = settings;
  const ScenarioResult result = simulate(text, options);
  expect_every_step_ok(result);
  ASSERT_THAT(result["blamed"], ElementsAre("leaf1>spine2"));
  EXPECT_GT(cleared_after(result), 0.1);
  EXPECT_LT(cleared_after(result), 0.17);
}

}  // namespace
}  // namespace weft::sim::health_test
