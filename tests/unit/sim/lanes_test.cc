#include "unit/sim/simulate.h"

namespace weft::sim::lanes_test {
namespace {

ScenarioResult on_lanes(int lanes, const std::string& rest) {
  return simulate(
      fmt::format("fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '400Gbps', "
                  "lanes = {}}}\n{}",
                  lanes, rest));
}

TEST(Lanes, FillTheLinkBetweenThem) {
  EXPECT_LT(slowdown_of(on_lanes(4, ring_job(2))), 1.03 * slowdown_of(on_lanes(1, ring_job(2))));
}

// Hosts with many peers, whose lanes once had under a packet of each window, and went to the same
// peer together.
double slowdown_among_many(int lanes, const std::string& job) {
  return slowdown_of(simulate(
      fmt::format("fabric = {{leaves = 2, spines = 12, hosts_per_leaf = 12, link_rate = '400Gbps', "
                  "payload = '8896B', lanes = {}}}\njob = [{{name = 'a', {}}}]",
                  lanes, job)));
}

TEST(Lanes, CostAnAllReduceOnTwoLevelsLittle) {
  const std::string job = "kind = 'allreduce', algorithm = 'auto', size = '24MiB'";
  const double on_one = slowdown_among_many(1, job);
  for (const int lanes : {8, kMostLanes}) {
    EXPECT_LT(slowdown_among_many(lanes, job), 1.04 * on_one) << lanes;
  }
}

TEST(Lanes, CostAnAllToAllLittle) {
  const std::string job = "kind = 'alltoall', size = '64MiB'";
  EXPECT_LT(slowdown_among_many(8, job), 1.08 * slowdown_among_many(1, job));
}

TEST(Lanes, DoNotDelayASlowHost) {
  const auto usual_step = [](int lanes) {
    return simulate(fmt::format(
        "fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 2, link_rate = '100Mbps', "
        "payload = '8896B', lanes = {}}}\n"
        "job = [{{kind = 'allreduce', placement = 'striped', size = '4MiB', steps = 5}}]\n"
        "fault = [{{kind = 'degrade', link = 'host3-leaf1', share = 0.5}}]",
        lanes))["jobs"][0]["p50_slowdown"]
        .get<double>();
  };
  EXPECT_LT(usual_step(8), 1.04 * usual_step(1));
}

TEST(Lanes, LeaveTheLinkToAFileWhereFeedbackIsSlow) {
  EXPECT_LT(slowdown_of(simulate(R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '1Gbps', lanes = 4}
    job = [{kind = 'transfers', count = 1, size = '8MiB', min_size = '8MiB', durable = true}])")),
            1.3);
}

TEST(Lanes, ShareTheAllowanceForAnIncast) {
  const std::string incast = "job = [{name = 'a', kind = 'incast', size = '4MiB'}]";
  const ScenarioResult on_one = on_lanes(1, incast);
  const ScenarioResult result = on_lanes(4, incast);
  EXPECT_LT(slowdown_of(result), 1.05 * slowdown_of(on_one));
  EXPECT_LE(result["dropped_packets"], 2 * on_one["dropped_packets"].get<int>() + 16);
  EXPECT_THAT(result["blamed"], testing::IsEmpty());
}

TEST(Lanes, AllLeaveALinkThatHasFailed) {
  const ScenarioResult result = on_lanes(
      4, ring_job(3) + "fault = [{kind = 'blackhole', link = 'leaf0>spine1', at = '200us'}]");
  EXPECT_LT(slowdown_of(result), 1.3);
  EXPECT_THAT(result["blamed"], testing::ElementsAre("leaf0>spine1"));
  EXPECT_LT(result["faults"][0]["last_packet_s"], 200e-6 + 300e-6);
}

}  // namespace
}  // namespace weft::sim::lanes_test
