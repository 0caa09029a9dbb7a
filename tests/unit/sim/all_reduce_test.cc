#include "unit/sim/simulate.h"

namespace weft::sim::all_reduce_test {
namespace {

double slowdown_over(int hosts, int spines, const char* algorithm, const char* size) {
  return slowdown_of(simulate(fmt::format(
      "fabric = {{leaves = 8, spines = {}, hosts_per_leaf = 8, link_rate = '400Gbps'}}\n"
      "job = [{{name = 'a', kind = 'allreduce', algorithm = '{}', hosts = '0-{}', size = '{}'}}]",
      spines, algorithm, hosts - 1, size)));
}

TEST(AutoAllReduce, IsNearlyAsQuickAsTheBestAlgorithmAtEverySize) {
  for (const int hosts : {13, 32}) {
    for (const char* size : {"4KiB", "512KiB", "8MiB"}) {
      const double chosen = slowdown_over(hosts, 8, "auto", size);
      for (const char* other : {"ring", "recursive-doubling", "circulant", "two-level"}) {
        EXPECT_LT(chosen, 1.05 * slowdown_over(hosts, 8, other, size))
            << size << " over " << hosts << " against " << other;
      }
    }
  }
}

double seconds_on_many_racks(const char* algorithm, const char* size, const char* fabric = "") {
  const ScenarioResult result = simulate(fmt::format(
      "fabric = {{leaves = 16, spines = 16, hosts_per_leaf = 16, link_rate = '100Gbps'{}}}\n"
      "job = [{{kind = 'allreduce', algorithm = '{}', size = '{}', steps = 2}}]",
      fabric, algorithm, size));
  expect_every_step_ok(result);
  return result["jobs"][0]["steps"].back()["seconds"];
}

TEST(AutoAllReduce, IsFarQuickerThanRecursiveDoublingForATinyTensor) {
  EXPECT_LT(seconds_on_many_racks("auto", "1KiB"),
            0.75 * seconds_on_many_racks("recursive-doubling", "1KiB"));
}

TEST(AutoAllReduce, SpreadsTheColumnsOfAShortTensorWherePacketsAreCheap) {
  EXPECT_LT(seconds_on_many_racks("auto", "128KiB"),
            0.9 * seconds_on_many_racks("auto", "128KiB", ", packet_cost = '1ns'"));
}

// The last step of a job whose ranks form a new group on the way, and whose hosts are told of
// cables of 1 us.
double seconds_in_new_group(const char* link_delay, const char* algorithm, const char* size) {
  const ScenarioResult result = simulate(fmt::format(
      "fabric = {{leaves = 8, spines = 8, hosts_per_leaf = 8, link_rate = '400Gbps', "
      "link_delay = '{}', assumed_link_delay = '1us'}}\n"
      "job = [{{kind = 'allreduce', algorithm = '{}', size = '{}', steps = 8, regroup_at = 6}}]",
      link_delay, algorithm, size));
  expect_every_step_ok(result);
  return result["jobs"][0]["steps"].back()["seconds"];
}

TEST(AutoAllReduce, GainsFromMeasuringARoundTripThatIsNotAsConfigured) {
  EXPECT_LT(seconds_in_new_group("100ns", "auto", "128KiB"),
            0.7 * seconds_in_new_group("100ns", "auto-fixed", "128KiB"));
  // Both take two levels here, which beat the rounds that so long a trip might seem to call for.
  EXPECT_LT(seconds_in_new_group("10us", "auto", "256KiB"),
            0.8 * seconds_in_new_group("10us", "recursive-doubling", "256KiB"));
}

TEST(AutoAllReduce, NeedsFewSpines) {
  EXPECT_LT(slowdown_over(61, 2, "auto", "16MiB"), 1.15);
  EXPECT_GT(slowdown_over(61, 2, "circulant", "16MiB"), 2);
}

}  // namespace
}  // namespace weft::sim::all_reduce_test
