#include "lab/scenario/result.h"

#include <gmock/gmock.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/scenario/blame.h"
#include "lab/scenario/ideal.h"
#include "lab/scenario/resend_meter.h"
#include "unit/scenario/examples.h"

namespace weft::result_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kShift =
    R"(job = [{kind = "permutation", size = "1MB", placement = "striped", steps = 3}])";

double ideal_of(const std::string& job, const std::string& faults = "", Duration start = 0s) {
  const Scenario scenario = on_small_fabric(job + "\n" + faults);
  const Ideal ideal(scenario);
  return ideal.seconds(ideal.loads(Workload(scenario, 0), 0), start);
}

TEST(Ideal, OfEachKindOnAHealthyFabric) {
  EXPECT_DOUBLE_EQ(ideal_of(kShift), 1);
  EXPECT_DOUBLE_EQ(ideal_of(R"(job = [{kind = "incast", size = "1MB"}])"), 3);
  EXPECT_DOUBLE_EQ(ideal_of(R"(job = [{kind = "alltoall", size = "3MB"}])"), 3);
  EXPECT_DOUBLE_EQ(ideal_of(R"(job = [{kind = "allreduce", size = "2MB"}])"), 3);
}

TEST(Ideal, OfShardedCallsTellsSendingFromReceiving) {
  const std::string scatter = R"(job = [{kind = "reducescatter", size = "4MB"}])";
  const std::string gather = R"(job = [{kind = "allgather", size = "4MB"}])";
  EXPECT_DOUBLE_EQ(ideal_of(scatter), 3);
  EXPECT_DOUBLE_EQ(ideal_of(gather), 3);
  const std::string slow = R"(fault = [{kind = "degrade", link = "host0>leaf0", share = 0.5}])";
  EXPECT_DOUBLE_EQ(ideal_of(scatter, slow), 6);
  EXPECT_DOUBLE_EQ(ideal_of(gather, slow), 12 / 3.5) << "the others can pass its part on";
  const std::string narrow = R"(fault = [{kind = "degrade", link = "leaf0>spine0", share = 0.25},
                                         {kind = "down", link = "leaf0-spine1"}])";
  EXPECT_DOUBLE_EQ(ideal_of(gather, narrow), 8) << "a rack's half leaves it once";
}

TEST(Ideal, OfAnUnevenAllToAllIsThatOfItsBusiestHost) {
  EXPECT_NEAR(ideal_of(R"(job = [{kind = "alltoallv", size = "1MB", zipf = 50}])"), 3, 1e-3);
}

TEST(Ideal, FollowsTheFaultsOverTime) {
  const std::string down =
      R"(fault = [{kind = "down", link = "leaf0-spine0", at = "500ms", until = "1s"}])";
  EXPECT_DOUBLE_EQ(ideal_of(kShift, down), 1.25);
  EXPECT_DOUBLE_EQ(ideal_of(kShift, down, 1s), 1);
}

TEST(Ideal, APairOfLeavesHasOnlyTheSpinesThatReachBoth) {
  EXPECT_TRUE(std::isinf(ideal_of(kShift, R"(fault = [
    {kind = "blackhole", link = "leaf0>spine0"}, {kind = "blackhole", link = "spine1>leaf1"}])")));
}

TEST(Ideal, ALossyLinkCountsOnlyWhereNothingElseIsLeft) {
  const std::string lossy = R"({kind = "loss", link = "leaf0>spine0", share = 0.5})";
  EXPECT_DOUBLE_EQ(ideal_of(kShift, "fault = [" + lossy + "]"), 2);
  EXPECT_DOUBLE_EQ(ideal_of(kShift, "fault = [" + lossy + R"(, {kind = "kill", node = "spine1"}])"),
                   4);
}

TEST(Ideal, BackgroundTrafficLeavesTheRestOfALink) {
  EXPECT_DOUBLE_EQ(
      ideal_of(kShift, R"(fault = [{kind = "background", link = "leaf0>spine0", share = 0.75}])"),
      2 / 1.25);
}

TEST(Ideal, OfAnyAllReduceNeedsASlowHostToCarryTheTensorOnlyOnce) {
  const auto with_share = [](const std::string& share) {
    return ideal_of(R"(job = [{kind = "allreduce", size = "1MB"}])",
                    R"(fault = [{kind = "degrade", link = "leaf0>host1", share = )" + share + "}]");
  };
  EXPECT_DOUBLE_EQ(with_share("0.75"), 6 / 3.75);
  EXPECT_DOUBLE_EQ(with_share("0.25"), 4);
}

Verdict verdict(Link link, Condition condition, NodeId prober, Duration time = 0s) {
  return {{.link = link, .version = 1, .condition = condition, .prober = prober}, time};
}

TEST(Blame, ListsASpineInPlaceOfAllItsLinksAndKeepsNamedLinksApart) {
  const Shape shape{2, 1, 2};
  std::vector verdicts = {verdict(Link::down(0, 0), Condition::kBlackholed, NodeId::host(0)),
                          verdict(Link::up(1, 0), Condition::kGray, NodeId::host(2))};
  EXPECT_THAT(blamed(shape, verdicts), ElementsAre("spine0>leaf0"));
  EXPECT_THAT(named(verdicts), ElementsAre("leaf1>spine0"));
  for (const Link link : shape.links_at(NodeId::spine(0))) {
    verdicts.push_back(verdict(link, Condition::kBlackholed, NodeId::host(0)));
  }
  EXPECT_THAT(blamed(shape, verdicts), ElementsAre("spine0"));
}

class BlameOfPorts : public testing::Test {
 protected:
  // On the host's port in the first plane, a second after the last verdict.
  void judge(HostId host, Condition condition, bool spares_small_packets = false) {
    const NodeId node = NodeId::host(host);
    verdicts_.push_back(verdict(shape_.link_from(node, 0), condition, node, now_ += 1s));
    verdicts_.back().state.spares_small_packets = spares_small_packets;
  }
  std::vector<std::string> names() const { return blamed(shape_, verdicts_); }

  const Shape shape_{2, 1, 3, 2};
  const std::vector<std::string> all_ports_{"host0>leaf0", "host1>leaf0", "host2>leaf0",
                                            "host3>leaf1", "host4>leaf1", "host5>leaf1"};
  std::vector<Verdict> verdicts_;
  Duration now_{};
};

TEST_F(BlameOfPorts, FallsOnTheirLeafOrPlaneIfAllAreDeadAtOnce) {
  for (const HostId host : {0, 1, 2}) judge(host, Condition::kBlackholed);
  EXPECT_THAT(names(), ElementsAre("leaf0"));
  for (const HostId host : {3, 4, 5}) judge(host, Condition::kBlackholed);
  for (HostId host = 0; host < 6; ++host) judge(host, Condition::kHealthy);
  EXPECT_THAT(names(), ElementsAre("plane0"));
}

TEST_F(BlameOfPorts, FallsOnADeadLeafThoughOneHadFailedBefore) {
  judge(0, Condition::kBlackholed, /*spares_small_packets=*/true);
  for (const HostId host : {1, 2}) judge(host, Condition::kBlackholed);
  EXPECT_THAT(names(), ElementsAre("leaf0"));
}

TEST_F(BlameOfPorts, StaysWithThoseThatFailInTurn) {
  for (HostId host = 0; host < 6; ++host) {
    judge(host, Condition::kBlackholed);
    judge(host, Condition::kHealthy);
  }
  EXPECT_THAT(names(), testing::UnorderedElementsAreArray(all_ports_));
}

TEST_F(BlameOfPorts, StaysWithThoseThatPassSmallPackets) {
  for (HostId host = 0; host < 6; ++host) {
    judge(host, Condition::kBlackholed, /*spares_small_packets=*/true);
  }
  EXPECT_THAT(names(), testing::UnorderedElementsAreArray(all_ports_));
}

TEST(ScenarioResult, ReportsEveryStepAndFault) {
  const Scenario scenario = on_small_fabric(kShift + R"(
    fault = [{kind = "blackhole", link = "leaf0>spine0", at = "2s", until = "3s"},
             {kind = "blackhole", link = "leaf0>spine0", at = "4s"}])");
  Record record{.mode = "sim", .jobs = {{}}, .faults = {{}, {7, 5, 4200ms}}};
  record.jobs[0].steps = {{0s, 1100ms}, {1100ms, 5s, Error{ErrorCode::kRefused, "who is host3?"}}};
  record.verdicts = {verdict(Link::up(0, 0), Condition::kBlackholed, NodeId::host(0), 4100ms)};

  const ScenarioResult result = make_result(scenario, record);
  const ScenarioResult& job = result["jobs"][0];
  EXPECT_EQ(job["steps"][0]["ideal_s"], 1.0);
  EXPECT_EQ(job["steps"][1]["outcome"], "refused");
  EXPECT_EQ(job["steps"][2]["outcome"], "skipped");
  EXPECT_TRUE(job["p99_slowdown"].is_null());
  EXPECT_TRUE(result["faults"][0]["detected_s"].is_null());
  EXPECT_EQ(result["faults"][1]["detected_s"], 4.1);
  EXPECT_EQ(result["fabric"]["payload"], "4096B");
  EXPECT_THAT(summarize(result), HasSubstr("refused: who is host3?"));
  EXPECT_EQ(exit_status_of(record), 1);
  record.jobs[0].wrong = 1;
  EXPECT_EQ(exit_status_of(record), 3);
}

TEST(ResendMeter, CountsOnlyWhatLayBelowTheAcknowledgedOffset) {
  ResendMeter meter;
  meter.acknowledged({1, 2, 3, 0}, 8192);
  meter.started({1, 2, 3, 0}, 8192);
  meter.started({1, 2, 4, 0}, 0);
  EXPECT_EQ(meter.resent_bytes(), 0);
  meter.started({1, 2, 3, 0}, 4096);
  EXPECT_EQ(meter.resent_bytes(), 4096);
}

}  // namespace
}  // namespace weft::result_test
