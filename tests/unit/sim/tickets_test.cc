#include "unit/sim/simulate.h"

namespace weft::sim::tickets_test {
namespace {

ScenarioResult repeat_small_sums(int steps, const std::string& rest = "") {
  return simulate(
      fmt::format("{}job = [{{name = 'a', kind = 'allreduce', size = '4KiB', steps = {}, {}}}]\n",
                  kSixteenHosts, steps, rest));
}

TEST(Tickets, SpareARepeatedCallItsHandshake) {
  const ScenarioResult result = repeat_small_sums(3, "gap = '100us'");
  expect_every_step_ok(result);
  const auto& steps = result["jobs"][0]["steps"];
  EXPECT_LT(steps[2]["seconds"].get<double>(), 0.9 * steps[0]["seconds"].get<double>());
}

TEST(Tickets, HoldDataForARankThatIsLate) {
  const ScenarioResult result =
      repeat_small_sums(20, "skew = '200us', algorithm = 'recursive-doubling'");
  expect_every_step_ok(result);
  EXPECT_EQ(result["retransmitted_packets"], 0);
  EXPECT_EQ(result["data_packets"], 20 * 16 * 4);
}

TEST(Tickets, SpareARepeatedAllToAllOfAFewPacketsItsOpens) {
  const ScenarioResult result = simulate(R"(
      fabric = {leaves = 6, spines = 8, hosts_per_leaf = 8, link_rate = '400Gbps'}
      job = [{name = 'a', kind = 'alltoall', size = '500KB', steps = 3, gap = '100us'}])");
  expect_every_step_ok(result);
  const auto& steps = result["jobs"][0]["steps"];
  EXPECT_LT(steps[2]["seconds"].get<double>(), 0.8 * steps[0]["seconds"].get<double>());
}

ScenarioResult exchange_over_sockets(const std::string& rest) {
  return simulate(
      "fabric = {leaves = 2, spines = 4, hosts_per_leaf = 1, link_rate = '400Gbps', "
      "burst_length = 15, run_length = 15}\n"
      "job = [{name = 'a', kind = 'allreduce', algorithm = 'recursive-doubling', size = '64KiB', " +
      rest + "}]\n");
}

TEST(Tickets, LetALongerStreamFollowItsOpenAtOnce) {
  const ScenarioResult result = exchange_over_sockets("steps = 3, gap = '100us'");
  expect_every_step_ok(result);
  const auto& steps = result["jobs"][0]["steps"];
  EXPECT_LT(steps[2]["seconds"].get<double>(), 0.6 * steps[0]["seconds"].get<double>());
}

TEST(Tickets, HoldAllOfSuchAStreamForARankThatIsLate) {
  const ScenarioResult result = exchange_over_sockets("steps = 20, skew = '200us'");
  expect_every_step_ok(result);
  EXPECT_EQ(result["data_packets"], 20 * 2 * 16);
}

TEST(Tickets, ServeLeadersAndTheirFollowers) {
  const ScenarioResult result = simulate(R"(
      job = [{name = 'a', kind = 'allreduce', size = '8B', steps = 3, gap = '100us'}]
      [fabric]
      leaves = 4
      spines = 4
      hosts_per_leaf = 4
      link_rate = '400Gbps'
      packet_cost = '200ns'
      shared_cores = 1)");
  expect_every_step_ok(result);
  EXPECT_LT(result["data_packets"], 3 * 16 * 4);
  const auto& steps = result["jobs"][0]["steps"];
  EXPECT_LT(steps[2]["seconds"].get<double>(), 0.8 * steps[0]["seconds"].get<double>());
}

TEST(Tickets, LeaveLossesToBeFound) {
  const ScenarioResult result = simulate(std::string(kSixteenHosts) + R"(
      job = [{name = 'a', kind = 'allreduce', size = '4KiB', steps = 100}]
      fault = [{kind = 'blackhole', link = 'leaf0>spine1', at = '200us'}])");
  expect_every_step_ok(result);
  EXPECT_THAT(result["blamed"], testing::ElementsAre("leaf0>spine1"));
}

}  // namespace
}  // namespace weft::sim::tickets_test
