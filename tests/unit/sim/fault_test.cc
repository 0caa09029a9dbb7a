#include "unit/sim/simulate.h"

namespace weft::sim::fault_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

ScenarioResult simulate_ring(const std::string& fault, int steps) {
  return simulate(kSixteenHosts + ring_job(steps) + "fault = [{" + fault + "}]");
}

class SurvivableFault : public testing::TestWithParam<Case> {};

TEST_P(SurvivableFault, CostsTimeButNoAnswer) {
  const std::string ring = R"(
    fabric = {leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '50Gbps'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '2MiB', steps = 2}]
  )";
  const ScenarioResult healthy = simulate(ring);
  for (const Payloads payloads : {Payloads::kLeftOut, Payloads::kReal}) {
    const ScenarioResult result = simulate(
        ring + "fault = [{at = '200us', " + GetParam().keys + "}]", {.payloads = payloads});
    expect_every_step_ok(result);
    EXPECT_NE(result["jobs"], healthy["jobs"]) << "the fault had no effect";
    EXPECT_EQ(result["resent_acked_bytes"], 0);
  }
}

INSTANTIATE_TEST_SUITE_P(
    , SurvivableFault,
    testing::Values(
        Case{"Flap", "kind = 'flap', link = 'leaf0-spine1', period = '150us'"},
        Case{"Duplicate", "kind = 'duplicate', link = 'leaf0-spine1', share = 0.2"},
        Case{"Reorder", "kind = 'reorder', link = 'leaf0-spine1', share = 0.1, delay = '300us'"},
        Case{"Degrade", "kind = 'degrade', link = 'leaf0-spine1', share = 0.1"},
        Case{"HostCutOff", "kind = 'down', link = 'host5-leaf1', until = '2ms'"},
        Case{"HostLossy", "kind = 'corrupt', link = 'host5-leaf1', share = 0.05"},
        Case{"HostKilled", "kind = 'kill', node = 'host5', until = '1ms'"},
        Case{"HostLosesDisk", "kind = 'kill', node = 'host5', until = '1ms', disk = 'empty'"},
        Case{"HostPaused", "kind = 'pause', node = 'host5', until = '3ms'"},
        Case{"LeafKilled", "kind = 'kill', node = 'leaf2', until = '1ms'"},
        Case{"LeafPaused", "kind = 'pause', node = 'leaf2', until = '1ms'"},
        Case{"SpineKilled", "kind = 'kill', node = 'spine2'"},
        Case{"SpinePaused", "kind = 'pause', node = 'spine2', until = '700us'"}),
    testing::PrintToStringParamName());

class FailedLink : public testing::TestWithParam<Case> {};

TEST_P(FailedLink, IsNamedAndLeftWithinThePromise) {
  const ScenarioResult result =
      simulate_ring("at = '200us', link = 'leaf1>spine2', " + GetParam().keys, 10);
  expect_every_step_ok(result);
  const auto& fault = result["faults"][0];
  EXPECT_THAT(result["blamed"], Contains("leaf1>spine2"));
  EXPECT_GT(fault["packets_hit"], 0);
  EXPECT_GT(fault["last_packet_s"], 200e-6);
  EXPECT_LT(fault["last_packet_s"], fault["detected_s"].get<double>() + 5e-3);
}

INSTANTIATE_TEST_SUITE_P(, FailedLink,
                         testing::Values(Case{"Down", "kind = 'down'"},
                                         Case{"Blackhole", "kind = 'blackhole'"},
                                         Case{"Loss", "kind = 'loss', share = 0.02"},
                                         Case{"Corrupt", "kind = 'corrupt', share = 0.02"}),
                         testing::PrintToStringParamName());

TEST(Faults, DataLeavesADarkLinkWithinTheTimeThatASwitchTakesToSeeIt) {
  const ScenarioResult result =
      simulate_ring("kind = 'down', link = 'leaf1-spine2', at = '50us'", 1);
  EXPECT_LE(result["faults"][0]["last_packet_s"].get<double>(), 150e-6);
  EXPECT_THAT(result["blamed"], testing::ElementsAre("leaf1>spine2", "spine2>leaf1"));
}

TEST(Faults, StepsDoNotWaitForTheController) {
  const double healthy = slowdown_of(simulate(kSixteenHosts + ring_job(3)));
  for (const char* fault : {"kind = 'kill', node = 'controller'",
                            "kind = 'kill', node = 'controller', until = '10us', disk = 'empty'",
                            "kind = 'stale', delay = '50ms'"}) {
    EXPECT_NEAR(slowdown_of(simulate_ring(fault, 3)), healthy, 0.01) << fault;
  }
}

const std::string kImpatientJob =
    "job = [{name = 'a', kind = 'allreduce', size = '8MiB', steps = 2, timeout = '5ms'}]\n";

class FatalFault : public testing::TestWithParam<Case> {};

TEST_P(FatalFault, FailsTheStepOnEveryHostInTime) {
  const ScenarioResult result =
      simulate(kSixteenHosts + kImpatientJob + "fault = [{at = '50us', " + GetParam().keys + "}]");
  const auto& steps = result["jobs"][0]["steps"];
  ASSERT_EQ(steps[0]["outcome"], "failed");
  EXPECT_THAT(steps[0]["error"], HasSubstr("host"));
  EXPECT_LT(steps[0]["seconds"], 11e-3);
  EXPECT_EQ(steps[1]["outcome"], "skipped");
}

INSTANTIATE_TEST_SUITE_P(
    , FatalFault,
    testing::Values(Case{"Killed", "kind = 'kill', node = 'host5'"},
                    Case{"Paused", "kind = 'pause', node = 'host5'"},
                    Case{"CutOff", "kind = 'down', link = 'host5-leaf1'"},
                    Case{"PowerCut",
                         "kind = 'kill', node = 'host5', until = '1ms', application = true"}),
    testing::PrintToStringParamName());

// The second fault comes after more than half of the timeout, so it cannot have caused it.
TEST(Faults, ATimeoutNamesTheHostThatFellSilentFirst) {
  const std::string job =
      "job = [{kind = 'allreduce', algorithm = 'ring', hosts = '0-2', size = '8MiB', "
      "timeout = '5ms'}]\n";
  for (int first = 0; first < 3; ++first) {
    for (const int second : {(first + 1) % 3, (first + 2) % 3}) {
      for (const std::string& later :
           {fmt::format("kind = 'pause', node = 'host{}', at = '3500us'", second),
            fmt::format("kind = 'down', link = 'host{}-leaf0', at = '2900us'", second)}) {
        const ScenarioResult result = simulate(
            kSixteenHosts + job +
            fmt::format("fault = [{{kind = 'pause', node = 'host{}', at = '50us'}}, {{{}}}]", first,
                        later));
        EXPECT_THAT(result["jobs"][0]["steps"][0]["error"],
                    HasSubstr(fmt::format(" s: host{} ", first)))
            << later;
      }
    }
  }
}

// Each seed has another host give up first. A lossy cable beside it must not be blamed.
TEST(Faults, ATimeoutNamesTheHostBehindAWrongMtu) {
  for (const char* link : {"host1>leaf0", "leaf0>host1"}) {
    for (const char* loss : {"", ", {kind = 'loss', link = 'leaf0>host2', share = 0.1}",
                             ", {kind = 'loss', link = 'host0>leaf0', share = 0.1}"}) {
      for (int seed = 1; seed <= 6; ++seed) {
        const ScenarioResult result = simulate(fmt::format(
            "seed = {}\n{}job = [{{kind = 'allreduce', algorithm = 'ring', hosts = '0-4', "
            "size = '64MiB', timeout = '5ms'}}]\n"
            "fault = [{{kind = 'blackhole', link = '{}', over = '1000B', at = '1ms'}}{}]",
            seed, kSixteenHosts, link, loss));
        EXPECT_THAT(result["jobs"][0]["steps"][0]["error"],
                    testing::ContainsRegex("host1 has a cable that|host1>leaf0 is blackholed"))
            << link << loss << ", seed " << seed;
      }
    }
  }
}

// The first cable has healed, but is still on probation when the second fails.
TEST(Faults, ATimeoutNamesTheLaterOfTwoCablesWithAWrongMtu) {
  const std::pair<std::string, std::string> ends[] = {{"host0", "host0>leaf0"},
                                                      {"host1", "leaf1>host1"}};
  for (const int later : {0, 1}) {
    const auto& [host, link] = ends[later];
    const auto& [healed_host, healed_link] = ends[1 - later];
    for (int seed = 1; seed <= 4; ++seed) {
      const ScenarioResult result = simulate(fmt::format(
          R"(seed = {}
          fabric = {{leaves = 3, spines = 2, hosts_per_leaf = 1, link_rate = '400Gbps'}}
          job = [{{name = 'a', kind = 'allreduce', algorithm = 'ring', size = '2MiB', timeout = '500us'}},
                 {{name = 'b', kind = 'allreduce', algorithm = 'ring', size = '2MiB', timeout = '500us', start = '1ms'}}]
          fault = [{{kind = 'blackhole', link = '{}', over = '1000B', until = '700us'}},
                   {{kind = 'blackhole', link = '{}', over = '1000B', at = '990us'}}])",
          seed, healed_link, link));
      // Sender or receiver may give up first.
      const std::string error = result["jobs"][1]["steps"][0]["error"];
      EXPECT_THAT(error, testing::AnyOf(HasSubstr(host + " has a cable that drops data"),
                                        HasSubstr("but " + link + " is blackholed")));
      EXPECT_THAT(error, testing::Not(HasSubstr(healed_host + " has a cable")));
    }
  }
}

// The second job loses only a few packets, and the lossy cable passes for the cause of each.
TEST(Faults, ALossyCableDoesNotHideAWrongMtuAtTheOtherEnd) {
  for (int seed = 1; seed <= 8; ++seed) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '400Gbps'}
      job = [{name = 'a', kind = 'allreduce', size = '2MiB'},
             {name = 'b', kind = 'allreduce', size = '12KiB', start = '1ms', timeout = '500us'}]
      fault = [{kind = 'loss', link = 'leaf1>host1', share = 0.1},
               {kind = 'blackhole', link = 'host0>leaf0', over = '1000B', at = '990us'}])");
    EXPECT_THAT(result["jobs"][1]["steps"][0]["error"], HasSubstr("host0>leaf0 is blackholed"))
        << "seed " << seed;
  }
}

TEST(Faults, AnAbsentHostIsRefusedUntilItHasJoined) {
  const ScenarioResult result = simulate(kSixteenHosts + std::string(R"(
    job = [{name = 'early', kind = 'incast', hosts = '0-3', size = '1MiB', timeout = '1ms'},
           {name = 'late', kind = 'incast', hosts = '0-3', size = '1MiB', start = '30ms'}]
    fault = [{kind = 'absent', node = 'host0', until = '5ms'}])"));
  EXPECT_EQ(result["jobs"][0]["steps"][0]["outcome"], "refused");
  EXPECT_EQ(result["jobs"][1]["steps"][0]["outcome"], "ok");
}

TEST(Faults, FilesResumeAfterPowerCutsAtBothEnds) {
  const ScenarioResult result = simulate(kSixteenHosts + std::string(R"(
    job = [{name = 'a', kind = 'transfers', hosts = '0,5', count = 6, size = '32MiB', durable = true}]
    fault = [{kind = 'kill', node = 'host0', at = '3ms', until = '4ms', application = true},
             {kind = 'kill', node = 'host5', at = '6ms', until = '7ms', application = true}])"));
  expect_every_step_ok(result);
  EXPECT_GT(result["jobs"][0]["steps"][0]["seconds"], 7e-3);
  EXPECT_EQ(result["resent_acked_bytes"], 0);
}

}  // namespace
}  // namespace weft::sim::fault_test
