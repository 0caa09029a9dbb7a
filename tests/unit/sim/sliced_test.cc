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
  EXPECT_LT(second_step("sliced"), 1.03 * second_step("auto"));
}

TEST(SlicedAllReduce, SumsAheadOfALateHostAndSparesIt) {
  const std::string late = "{kind = 'pause', node = 'host9', at = '750us', until = '1400us'}";
  EXPECT_LT(second_step("sliced", late), second_step("auto", late) - 0.2);
}

TEST(SlicedAllReduce, SurvivesRestartsOfAHomeAndOfItsDeputy) {
  EXPECT_LT(second_step("sliced",
                        "{kind = 'pause', node = 'host9', at = '750us', until = '1100us'},"
                        "{kind = 'kill', node = 'host9', at = '1250us', until = '1260us'},"
                        "{kind = 'kill', node = 'host10', at = '1300us', until = '1310us'}"),
            10);
}

TEST(SlicedAllReduce, SparesAHostThatIsStarved) {
  const std::string starved = "{kind = 'starve', nodes = 'host9', share = 0.33, freeze = '5us'}";
  EXPECT_LT(second_step("sliced", starved), 0.8 * second_step("auto", starved));
}

TEST(SlicedAllReduce, JoinsTwoHostsThatHaveNoPlaneInCommon) {
  for (const char* at : {"0s", "100us"}) {
    expect_every_step_ok(
        simulate(fmt::format("fabric = {{leaves = 2, spines = 4, hosts_per_leaf = 4, link_rate = "
                             "'200Gbps', planes = 2}}\n"
                             "job = [{{kind = 'allreduce', algorithm = 'sliced', size = '8MB', "
                             "steps = 2, timeout = '20ms'}}]\n"
                             "fault = [{{kind = 'down', link = 'host0-leaf0', at = '{0}'}},"
                             "         {{kind = 'down', link = 'host1-leaf2', at = '{0}'}}]",
                             at)));
  }
}

}  // namespace
}  // namespace weft::sim::sliced_test
