#include <gtest/gtest.h>

#include "lab/soak/checker.h"

namespace weft::soak::sliced_test {
namespace {

// Racks of four, four, three and two hosts, so that rows differ in length. One host has two ranks.
TEST(SlicedAllReduce, GivesTheBitsOfTwoLevelsWhoeverSums) {
  const Result<Scenario> scenario = parse_scenario(
      "fabric = {leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '400Gbps'}\n"
      "job = [{kind = 'allreduce', size = '4B'}]",
      "test");
  ASSERT_TRUE(scenario) << scenario.error().message;
  Scenario fabric = *scenario;
  fabric.jobs.clear();
  const std::vector<HostId> hosts = {0, 1, 2, 3, 4, 5, 5, 6, 7, 8, 9, 10, 12, 13};
  const auto roster = std::make_shared<const Roster>(*Roster::make(hosts, fabric.settings.shape));

  for (const Element element : {Element::kBfloat16, Element::kFloat16, Element::kFloat32}) {
    sim::Task task{.id = {1, 0},
                   .collective = {.algorithm = Algorithm::kTwoLevel,
                                  .element = element,
                                  .count = (2u << 20) / size_of(element) + 3u},
                   .roster = roster,
                   .data_seed = 7,
                   .has_inexact_data = true,
                   .timeout = 1s};
    const Result<sim::OutputsByRank> fixed = run_without_faults(fabric, task);
    task.collective.algorithm = Algorithm::kAutoFixed;
    task.slicing = {.least_lead = -100, .fewest_slices = 1};
    const Result<sim::OutputsByRank> sliced = run_without_faults(fabric, task);
    ASSERT_TRUE(fixed && sliced);
    ASSERT_EQ(fixed->size(), hosts.size());
    EXPECT_TRUE(*fixed == *sliced) << name_of(element);
  }
}

}  // namespace
}  // namespace weft::soak::sliced_test
