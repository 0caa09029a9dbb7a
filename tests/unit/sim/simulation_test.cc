#include "unit/sim/simulate.h"

namespace weft::sim::simulation_test {
namespace {

const std::string kEverythingAtOnce = R"(
fabric = {leaves = 5, spines = 3, hosts_per_leaf = 6, link_rate = '400Gbps', buffer = '128KiB'}
job = [
  {name = 'a', kind = 'allreduce', placement = 'random', size = '2MB', steps = 3, skew = '9us'},
  {name = 'b', kind = 'transfers', count = 60, zipf = 1.2, min_size = '1KB', size = '2MB', steps = 2},
]
fault = [
  {kind = 'corrupt', link = 'leaf0-spine1', share = 0.05},
  {kind = 'reorder', link = 'leaf2-spine0', share = 0.1, delay = '7us'},
  {kind = 'duplicate', link = 'host3-leaf0', share = 0.1},
  {kind = 'kill', node = 'host7', at = '50us', until = '150us'},
  {kind = 'pause', node = 'spine2', at = '100us', until = '200us'},
]
)";

TEST(Simulation, GivesOneResultWithAnyNumberOfThreads) {
  for (const Payloads payloads : {Payloads::kLeftOut, Payloads::kReal}) {
    const ScenarioResult alone = simulate(kEverythingAtOnce, {.payloads = payloads});
    expect_every_step_ok(alone);
    for (const int threads : {2, 7}) {
      EXPECT_EQ(simulate(kEverythingAtOnce, {.threads = threads, .payloads = payloads}), alone);
    }
  }
}

TEST(Simulation, ReportsStepsAsTheyEndAndIsNotChangedByThat) {
  const std::string text = kSixteenHosts + std::string(R"(
    job = [{name = 'a', kind = 'allreduce', groups = 4, size = '4MiB', steps = 3}])");
  std::vector<size_t> steps;
  const auto note = [&](const Record& record) { steps.push_back(record.jobs[0].steps.size()); };
  const ScenarioResult result =
      simulate(text, {.report_steps = note, .between_reports_of_steps = 0s});
  EXPECT_THAT(steps, testing::ElementsAre(1, 2));
  EXPECT_EQ(result, simulate(text));

  const auto& step = result["jobs"][0]["steps"][2];
  const double seconds = step["seconds"];
  EXPECT_THAT(step["group_seconds"].get<std::vector<double>>(),
              testing::AllOf(testing::SizeIs(4),
                             testing::Each(testing::DoubleNear(seconds, seconds / 10))));
}

TEST(Simulation, GivesAnotherResultWithAnotherSeed) {
  EXPECT_NE(simulate("seed = 1" + kEverythingAtOnce)["jobs"],
            simulate("seed = 2" + kEverythingAtOnce)["jobs"]);
}

TEST(Simulation, LeavingPayloadsOutChangesNothing) {
  const std::string text = kSixteenHosts + std::string(R"(
    job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'random', size = '4MiB'}]
    fault = [{kind = 'loss', link = 'leaf0>spine1', share = 0.02}])");
  EXPECT_EQ(simulate(text), simulate(text, {.payloads = Payloads::kReal}));
}

// Notes when data packets leave and arrive, and that no two packets share a link.
class Stopwatch : public Watcher {
 public:
  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant now) override {
    EXPECT_GE(now, free_at_[link]) << link.name();
    free_at_[link] = passage.arrival;
    if (packet.kind == PacketKind::kData) left.push_back(now);
    return true;
  }
  void packet_offered(Link /*link*/, const Packet& packet, Instant now) override {
    if (packet.kind == PacketKind::kData) arrived.push_back(now);
  }

  std::vector<Instant> left;
  std::vector<Instant> arrived;

 private:
  std::map<Link, Instant> free_at_;
};

TEST(Simulation, EachHopTakesThePacketsLengthAndTheLinkDelay) {
  Stopwatch stopwatch;
  simulate(std::string(kSixteenHosts) +
               "job = [{name = 'one', kind = 'incast', hosts = '0,4', size = '4096B'}]",
           {.watcher = &stopwatch});
  ASSERT_EQ(stopwatch.left.size(), 4);
  ASSERT_EQ(stopwatch.arrived.size(), 3);
  for (int hop = 0; hop < 3; ++hop) {
    EXPECT_NEAR(to_seconds(stopwatch.arrived[hop] - stopwatch.left[hop]), 1e-6 + 84.6e-9, 1e-10);
  }
}

TEST(Simulation, NoLinkCarriesTwoPacketsAtOnce) {
  Stopwatch stopwatch;
  simulate(kSixteenHosts + ring_job() +
               "fault = [{kind = 'pause', node = 'leaf1', at = '50us', until = '90us'}]",
           {.watcher = &stopwatch});
}

TEST(Simulation, KeepsToStartAndGap) {
  const ScenarioResult result =
      simulate(std::string(kSixteenHosts) +
               "job = [{name = 'a', kind = 'permutation', size = '1MiB', steps = 2, start = '1ms', "
               "gap = '2ms'}]");
  const auto& steps = result["jobs"][0]["steps"];
  EXPECT_DOUBLE_EQ(steps[0]["start_s"], 1e-3);
  EXPECT_NEAR(steps[1]["start_s"], 3e-3 + steps[0]["seconds"].get<double>(), 1e-9);
}

TEST(Simulation, StopsAtItsTimeLimit) {
  const ScenarioResult result = simulate(kSixteenHosts + ring_job(2), {.time_limit = 100us});
  EXPECT_EQ(result["jobs"][0]["steps"][0]["outcome"], "failed");
  EXPECT_EQ(result["jobs"][0]["steps"][1]["outcome"], "skipped");
}

class EveryJob : public testing::TestWithParam<Case> {};

TEST_P(EveryJob, IsRightOnAnOddFabric) {
  const std::string text = fmt::format(
      "fabric = {{leaves = 3, spines = 2, hosts_per_leaf = 5, link_rate = '100Gbps'}}\n"
      "job = [{{name = 'job', placement = 'random', size = '300004B', steps = 2, {}}}]",
      GetParam().keys);
  for (const Payloads payloads : {Payloads::kLeftOut, Payloads::kReal}) {
    EXPECT_GE(slowdown_of(simulate(text, {.payloads = payloads})), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(
    , EveryJob,
    testing::Values(
        Case{"Auto", "kind = 'allreduce'"},
        Case{"Ring", "kind = 'allreduce', algorithm = 'ring', ranks_per_host = 3"},
        Case{"Halving", "kind = 'allreduce', algorithm = 'halving-doubling', hosts = '3-10'"},
        Case{"AllToAll", "kind = 'alltoall'"}, Case{"Permutation", "kind = 'permutation'"},
        Case{"ReduceScatter", "kind = 'reducescatter', ranks_per_host = 2, groups = 3"},
        Case{"ShortSum", "kind = 'allreduce', type = 'bfloat16'"},
        Case{"ShortReduceScatter", "kind = 'reducescatter', type = 'bfloat16'"},
        Case{"AllGather", "kind = 'allgather', type = 'bfloat16'"},
        Case{"UnevenAllToAll", "kind = 'alltoallv', zipf = 1.0"}, Case{"Incast", "kind = 'incast'"},
        Case{"Transfers", "kind = 'transfers', count = 40, zipf = 1.0, min_size = '1B'"},
        Case{"Files", "kind = 'transfers', count = 9, min_size = '1B', durable = true"}),
    testing::PrintToStringParamName());

TEST(Simulation, WaitsOutTheStallsThatAFabricIsToldToAllowAsItComesUp) {
  Scenario scenario = *parse_scenario(R"(
    fabric = {leaves = 1, spines = 1, hosts_per_leaf = 4, link_rate = '400Gbps'}
    job = [{name = 'a', kind = 'permutation', hosts = '0-2', size = '4KiB'}]
    fault = [{kind = 'absent', node = 'host3', until = '1ms'}]
  )",
                                      "test");
  scenario.settings.stall_allowance = 100ms;
  EXPECT_TRUE(Simulation(scenario, {}).run());
}

}  // namespace
}  // namespace weft::sim::simulation_test
