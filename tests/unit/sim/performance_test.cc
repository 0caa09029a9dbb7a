#include "unit/sim/simulate.h"

#include <future>

// The promises about speed, on fabrics small enough to run in a second.
namespace weft::sim::performance_test {
namespace {

constexpr double kPromisedSlowdown = 1.3;
constexpr double kPromisedOverloadMs = 2;

// A full packet takes 4,230 bytes of a link to carry 4,096.
constexpr double kHeaderFloor = 4230.0 / 4096;

TEST(Performance, AHealthyRingRunsNearTheHeaderFloor) {
  const ScenarioResult result = simulate(kSixteenHosts + ring_job(2));
  EXPECT_THAT(slowdown_of(result), testing::AllOf(testing::Gt(kHeaderFloor), testing::Lt(1.12)));
  EXPECT_EQ(result["retransmitted_packets"], 0);
  EXPECT_TRUE(result["blamed"].empty());
}

TEST(Performance, TheSameDefaultsServeEveryLinkRate) {
  for (const char* rate : {"4Mbps", "250Mbps", "25Gbps"}) {
    const std::string fabric = fmt::format(
        "fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '{}'}}\n", rate);
    const std::string job =
        "job = [{name = 'a', kind = 'permutation', placement = 'striped', size = '4MiB'}]";
    EXPECT_LT(slowdown_of(simulate(fabric + job)), 1.12) << rate;
  }
}

TEST(Performance, FourFailedLinksKeepThePromises) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 6, spines = 8, hosts_per_leaf = 8, link_rate = '400Gbps'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'random', size = '96MiB'}]
    fault = [{kind = 'down', link = 'leaf3-spine0', at = '300us'},
             {kind = 'loss', link = 'leaf3>spine4', at = '600us', share = 0.02},
             {kind = 'blackhole', link = 'spine7>leaf3', at = '900us'},
             {kind = 'corrupt', link = 'spine4>leaf5', at = '1200us', share = 0.02}])");
  EXPECT_LT(slowdown_of(result), kPromisedSlowdown);
  EXPECT_LT(result["overload_ms"], kPromisedOverloadMs);
}

// The spine that one leaf has lost leaves a queue at that leaf's other links. Acknowledgements then
// overload the next hop by a fraction of a percent, for as long as the queue takes to move there.
TEST(Performance, AStandingQueueOverloadsNoLinkForLong) {
  const std::string scenario = R"(
    fabric = {leaves = 3, spines = 4, hosts_per_leaf = 6, link_rate = '400Gbps', buffer = '8MiB', host_jitter = '20us'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '192MiB', skew = '300us'}]
    fault = [{kind = 'blackhole', link = 'spine2>leaf1'}, {kind = 'background', link = 'leaf0-spine3', share = 0.3}]
  )";
  // Without pauses the length is a matter of chance, on either side of the promise. With them it
  // cannot be much more than their period, so that is the bound that shows them at work.
  constexpr double kBoundMs = kPromisedOverloadMs / 2;
  EXPECT_LE(simulate(scenario)["overload_ms"], kBoundMs);
  EXPECT_GT(simulate(scenario + "tuning = {pause_gain = 0}")["overload_ms"], kBoundMs);
}

// The senders meet the queue at different times, so pauses that each times alone do not empty it.
TEST(Performance, SendersThatAreOutOfStepStillEmptyAStandingQueue) {
  const ScenarioResult result = simulate(R"(
    seed = 1
    fabric = {leaves = 3, spines = 4, hosts_per_leaf = 5, link_rate = '100Gbps', buffer = '5841KiB', link_delay_max = '2us', host_jitter = '50us'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '100MiB', steps = 3}]
    fault = [{kind = 'loss', link = 'leaf1-spine2', share = 0.02, by_size = true, at = '1ms'},
             {kind = 'loss', link = 'leaf1-spine3', share = 0.02, by_size = true, at = '3ms'}])");
  EXPECT_LT(slowdown_of(result), kPromisedSlowdown);
  EXPECT_LE(result["overload_ms"], kPromisedOverloadMs);
}

// The buffer holds an eighth of a round trip, so the queue cannot say how much too much is sent.
TEST(Performance, ForeignTrafficBeforeAShallowBufferOverloadsNoLinkForLong) {
  const std::string scenario = R"(
    fabric = {leaves = 3, spines = 8, hosts_per_leaf = 8, link_rate = '400Gbps', buffer = '64KiB'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '192MiB'}]
    fault = [{kind = 'background', link = 'leaf1-spine2', share = 0.97}]
  )";
  EXPECT_LT(simulate(scenario)["overload_ms"], kPromisedOverloadMs);
  const ScenarioResult without_caps = simulate(scenario + "tuning = {drop_weight = 0}");
  EXPECT_GT(without_caps["overload_ms"], kPromisedOverloadMs);
  // A cap hides what the smaller leak does, and slow fabrics have no caps.
  const ScenarioResult without_both =
      simulate(scenario + "tuning = {drop_weight = 0, resting_queue = 1000}");
  EXPECT_GT(without_both["retransmitted_packets"].get<int>(),
            2 * without_caps["retransmitted_packets"].get<int>());
}

// Such a buffer overflows by chance, on one path after another, and caps outlast a step.
TEST(Performance, ChanceDropsOnASoundFabricDoNotSlowLaterSteps) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '100Gbps', buffer = '64KiB'}
    job = [{name = 'a', kind = 'alltoall', size = '8MiB', steps = 24}])");
  const auto& last = result["jobs"][0]["steps"].back();
  EXPECT_LT(last["seconds"].get<double>() / last["ideal_s"].get<double>(), kPromisedSlowdown);
}

// Each sender has few packets for each leaf, and all of its paths have long queues.
TEST(Performance, AnAllToAllLeavesAnUplinkThatForeignTrafficNearlyFills) {
  const ScenarioResult result = simulate(R"(
    seed = 1
    fabric = {leaves = 10, spines = 5, hosts_per_leaf = 8, link_rate = '100Gbps', buffer = '160KiB', link_delay_max = '2us', host_jitter = '2us'}
    job = [{name = 'a', kind = 'alltoall', placement = 'random', size = '32MiB'}]
    fault = [{kind = 'background', link = 'leaf7>spine3', share = 0.93}])");
  EXPECT_LT(slowdown_of(result), kPromisedSlowdown);
  EXPECT_LE(result["overload_ms"], kPromisedOverloadMs);
}

// The buffer holds one round trip, and each round brings senders that have not learnt of the link.
TEST(Performance, HalvingDoublingLeavesALinkThatForeignTrafficNearlyFills) {
  const ScenarioResult result = simulate(R"(
    seed = 1
    fabric = {leaves = 8, spines = 4, hosts_per_leaf = 4, link_rate = '400Gbps', buffer = '2815KiB', link_delay_max = '2us', host_jitter = '20us'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'halving-doubling', placement = 'random', size = '200MiB'}]
    fault = [{kind = 'blackhole', link = 'spine0>leaf1'},
             {kind = 'background', link = 'spine1>leaf1', share = 0.9, at = '1ms'}])");
  EXPECT_LT(slowdown_of(result), kPromisedSlowdown);
  EXPECT_LE(result["overload_ms"], kPromisedOverloadMs);
}

// The buffer holds a third of a round trip. No sender could learn of the link before its round
// ends.
TEST(Performance, TheFirstSendersToLeaveALinkThatOverflowsTellTheOthers) {
  for (const int seed : {17, 18}) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 8, spines = 4, hosts_per_leaf = 8, link_rate = '200Gbps', buffer = '160KiB', link_delay_max = '2us', host_jitter = '5us'}
      job = [{name = 'a', kind = 'allreduce', algorithm = 'halving-doubling', placement = 'random', size = '40MiB'}]
      fault = [{kind = 'background', link = 'leaf0-spine3', share = 0.95, at = '500us'}])");
    EXPECT_LT(slowdown_of(result), kPromisedSlowdown);
    EXPECT_LE(result["overload_ms"], kPromisedOverloadMs);
  }
}

// Each sender uses a small part of its window for any one receiver, so the rest must go at once.
TEST(Performance, ManySendersSoonMakeRoomAtAHostThatHasLostAPort) {
  const ScenarioResult result = simulate(R"(
    seed = 1
    fabric = {planes = 4, leaves = 2, spines = 16, hosts_per_leaf = 16, link_rate = '200Gbps'}
    job = [{name = 'a', kind = 'allreduce', placement = 'random', size = '192MiB'}]
    fault = [{kind = 'down', link = 'host21-leaf3', at = '100us'}])");
  EXPECT_LE(result["overload_ms"], kPromisedOverloadMs / 2);
}

// At this rate the test of the link outlasts a step, and the ring waits for the host that probes.
TEST(Performance, ProbesOfALossyLinkLeaveTheProberEnoughForItsData) {
  for (int seed = 1; seed <= 4; ++seed) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 4, spines = 8, hosts_per_leaf = 4, link_rate = '25Gbps', buffer = '256KiB', link_delay_max = '1us', host_jitter = '0us'}
      job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '10MiB', steps = 4}]
      fault = [{kind = 'loss', link = 'spine5>leaf1', share = 0.02, by_size = true, at = '3ms'}])");
    EXPECT_LT(slowdown_of(result), kPromisedSlowdown) << seed;
    EXPECT_THAT(result["blamed"], testing::ElementsAre("spine5>leaf1")) << seed;
  }
}

TEST(Performance, OneStreamFillsALinkThatHoldsThousandsOfPackets) {
  EXPECT_LT(slowdown_of(simulate(R"(
    fabric = {leaves = 2, spines = 4, hosts_per_leaf = 1, link_rate = '800Gbps', buffer = '16MiB', host_jitter = '50us'}
    job = [{name = 'a', kind = 'permutation', size = '1GiB'}])")),
            1.1);
}

TEST(Performance, NoiseBetweenSwitchesIsNotTakenForCongestion) {
  const std::string scenario = R"(
    fabric = {leaves = 4, spines = 8, hosts_per_leaf = 8, link_rate = '250Mbps', switch_jitter = '3ms'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '16MiB'}]
  )";
  // Any change in timing draws the jitter anew, which moves one run by more than the mean's margin.
  const auto slowdowns_of = [](const std::string& text, int seeds) {
    std::vector<std::future<double>> runs;
    runs.reserve(seeds);
    for (int seed = 0; seed < seeds; ++seed) {
      runs.push_back(std::async(std::launch::async, [&text, seed] {
        return slowdown_of(simulate("seed = " + std::to_string(seed) + text));
      }));
    }
    std::vector<double> slowdowns(seeds);
    std::ranges::transform(runs, slowdowns.begin(), [](auto& run) { return run.get(); });
    return slowdowns;
  };
  const auto mean_of = [](const std::vector<double>& all) {
    return std::reduce(all.begin(), all.end()) / static_cast<double>(all.size());
  };
  const double heeding_noise = mean_of(slowdowns_of(scenario + "tuning = {noise_margin = 0}", 4));
  const std::vector<double> slowdowns = slowdowns_of(scenario, 16);
  // The ideal leaves out the guard bits of 32 hosts, which are 2.3%.
  EXPECT_LT(mean_of(slowdowns), std::min(1.12, heeding_noise - 0.02));
  EXPECT_LT(std::ranges::max(slowdowns), 1.14);
}

TEST(Performance, AnIncastFillsItsReceiversLinkAndBlamesNothing) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 8, spines = 4, hosts_per_leaf = 8, link_rate = '400Gbps'}
    job = [{name = 'a', kind = 'incast', size = '4MiB'}])");
  EXPECT_LT(slowdown_of(result), 1.15);
  EXPECT_LT(result["overload_ms"], kPromisedOverloadMs);
  EXPECT_TRUE(result["blamed"].empty());
}

}  // namespace
}  // namespace weft::sim::performance_test
