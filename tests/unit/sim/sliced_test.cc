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

}  // namespace
}  // namespace weft::sim::sliced_test
