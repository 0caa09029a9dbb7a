#include "unit/sim/simulate.h"

namespace weft::sim::processors_test {
namespace {

// Host 2 sends host 0 about 4,100 packets, which its link carries in 1.4 ms.
ScenarioResult send(std::string_view costs, std::string_view faults = "", int threads = 1) {
  return simulate(
      fmt::format(
          "fabric = {{leaves = 2, spines = 1, hosts_per_leaf = 2, link_rate = '100Gbps', {}}}\n"
          "job = [{{kind = 'incast', hosts = '0,2', size = '16MiB'}}]\n{}",
          costs, faults.empty() ? "" : fmt::format("fault = [{}]", faults)),
      {.threads = threads});
}

double seconds_of(const ScenarioResult& result) {
  expect_every_step_ok(result);
  return result["jobs"][0]["steps"][0]["seconds"];
}

// For the data alone. Other packets add to it.
constexpr double kSecondsAt2UsEach = 4096 * 2e-6;

TEST(Processors, TheSlowestOnTheWaySetsThePace) {
  for (const char* cost : {"send_cost = '2us'", "receive_cost = '2us'", "switch_cost = '2us'"}) {
    EXPECT_THAT(seconds_of(send(cost)) / kSecondsAt2UsEach,
                testing::AllOf(testing::Gt(0.99), testing::Lt(2)))
        << cost;
  }
}

TEST(Processors, AStarvedNodeWorksAtItsShare) {
  for (const auto& [cost, nodes] :
       {std::pair("send_cost = '2us'", "host2"), std::pair("receive_cost = '2us'", "host0"),
        std::pair("switch_cost = '2us'", "spine0")}) {
    const std::string fault =
        fmt::format("{{kind = 'starve', nodes = '{}', share = 0.25, freeze = '20us'}}", nodes);
    EXPECT_THAT(seconds_of(send(cost, fault)) / kSecondsAt2UsEach,
                testing::AllOf(testing::Gt(3.9), testing::Lt(8)))
        << cost;
  }
}

TEST(Processors, StarvationEndsAndSparesOtherNodes) {
  const double usual = seconds_of(send("send_cost = '2us'"));
  const auto starving = [](const char* keys) {
    return seconds_of(
        send("send_cost = '2us'",
             fmt::format("{{kind = 'starve', share = 0.001, freeze = '1s', {}}}", keys)));
  };
  EXPECT_NEAR(starving("nodes = '1,3'"), usual, usual / 100);
  EXPECT_NEAR(starving("nodes = 'host2', at = '1ms', until = '3ms'"), usual + 0.002, 0.0005);
}

// Were the room shared equally, each of a row's 7 would get what each of a column's 15 does, and
// hosts would send 73 acknowledgements for 100 packets of data.
TEST(Processors, PeersThatSendLittleLeaveTheRoomToTheOthers) {
  const ScenarioResult result = simulate(
      "fabric = {leaves = 16, spines = 8, hosts_per_leaf = 8, link_rate = '25Gbps', "
      "receive_cost = '100ns', receive_ring = 128}\n"
      "job = [{kind = 'allreduce', size = '4MiB'}]");
  expect_every_step_ok(result);
  EXPECT_EQ(result["dropped_packets"], 0);
  EXPECT_LT(result["packets_sent"]["ack"], 0.55 * result["data_packets"].get<double>());
}

// Two racks with the settings and the blocks of scenarios/run-full-size.toml, and a little loss.
TEST(Processors, FewPacketsAreNotDataWherePacketsAreDear) {
  const ScenarioResult result = simulate(
      "fabric = {leaves = 2, spines = 16, hosts_per_leaf = 16, link_rate = '250Mbps', "
      "payload = '8896B', link_delay = '2ms', assumed_link_delay = '4600us', host_jitter = '8ms', "
      "receive_cost = '8us', receive_ring = 256}\n"
      "job = [{kind = 'allreduce', size = '64MiB', timeout = '30s'}]\n"
      "fault = [{kind = 'loss', link = 'host0-leaf0', share = 0.002}]");
  expect_every_step_ok(result);
  EXPECT_LT(result["jobs"][0]["p99_slowdown"], 1.12);
  EXPECT_LT(result["packets_sent"]["scout"], 0.003 * result["data_packets"].get<double>());
  double packets = 0;
  for (const auto& of_kind : result["packets_sent"]) packets += of_kind.get<double>();
  EXPECT_GT(result["data_packets"].get<double>() / packets, 0.83);
}

TEST(Processors, ThreadsChangeNoResult) {
  const char* const costs = "send_cost = '1us', receive_cost = '1us', switch_cost = '500ns'";
  const char* const faults =
      "{kind = 'starve', nodes = 'rack0-1', share = 0.5, freeze = '1ms'},"
      "{kind = 'starve', nodes = 'host2,spine0', share = 0.5, freeze = '100us'}";
  const ScenarioResult result = send(costs, faults);
  expect_every_step_ok(result);
  EXPECT_EQ(result["packets_sent"]["data"], result["data_packets"]);
  EXPECT_EQ(result, send(costs, faults, 3));
}

}  // namespace
}  // namespace weft::sim::processors_test
