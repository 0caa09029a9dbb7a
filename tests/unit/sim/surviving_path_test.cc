// "Any transfer with a surviving path completes", where labels, probes or dead packets would keep
// data from that path.

#include "unit/sim/simulate.h"

namespace weft::sim::surviving_path_test {
namespace {

void expect_completion(int seeds, const std::string& scenario) {
  for (int seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    expect_every_step_ok(simulate(fmt::format("seed = {}\n", seed) + scenario));
  }
}

// The crawling link keeps probes from clearing spine1>leaf1, and from convicting spine0>leaf1.
TEST(SurvivingPath, IsUsedThoughLabelledFailedIfTheOtherHasAWrongMtu) {
  expect_completion(3, R"(
    fabric = {leaves = 4, spines = 2, hosts_per_leaf = 2, link_rate = '40Mbps', link_delay = '1ms'}
    job = [{kind = 'allreduce', algorithm = 'ring', hosts = '0,2', size = '256KiB', steps = 100, timeout = '10s'}]
    fault = [{kind = 'blackhole', link = 'spine1>leaf1', at = '300ms', until = '1800ms'},
             {kind = 'blackhole', link = 'spine0>leaf1', over = '1500B', at = '300ms'},
             {kind = 'degrade', link = 'leaf1>spine1', share = 0.01, at = '300ms'}])");
}

TEST(SurvivingPath, IsUsedThoughLabelledFailedIfTheOtherDropsTheDataClass) {
  expect_completion(3, R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '10Gbps'}
    job = [{kind = 'allreduce', size = '256KiB', steps = 40, timeout = '100ms'}]
    fault = [{kind = 'loss', link = 'leaf0>spine1', share = 0.1},
             {kind = 'blackhole', link = 'leaf0>spine0', data_only = true, at = '5ms'}])");
}

// The wait for verdicts takes 5 s here. In a lane's round trips it would outlast the timeout.
TEST(SurvivingPath, IsTakenAsSoonWithSeveralLanesAsWithOne) {
  for (const int lanes : {1, 3, 8}) {
    const ScenarioResult result = simulate(fmt::format(R"(
      fabric = {{leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '40Mbps', payload = '8896B', link_delay = '50us', lanes = {}}}
      job = [{{kind = 'allreduce', size = '256KiB', steps = 100, timeout = '10s'}}]
      fault = [{{kind = 'loss', link = 'leaf0>spine1', share = 0.1}},
               {{kind = 'blackhole', link = 'leaf0>spine0', data_only = true, at = '4s'}}])",
                                                       lanes));
    expect_every_step_ok(result);
    for (const auto& step : result["jobs"][0]["steps"]) {
      EXPECT_LT(step["seconds"].get<double>(), 8) << lanes << " lanes";
    }
  }
}

// Only small messages follow the repair, and they must not outrun the scouts that would find it.
TEST(SurvivingPath, IsLeftAgainIfItHasFailedAndTheOtherIsRepaired) {
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '10Gbps'}
    job = [{kind = 'allreduce', size = '256KiB', steps = 40, timeout = '100ms'},
           {kind = 'allreduce', size = '64B', steps = 1000, gap = '100us', start = '100ms'}]
    fault = [{kind = 'loss', link = 'leaf0>spine1', share = 0.05},
             {kind = 'blackhole', link = 'leaf0>spine0', data_only = true, at = '5ms', until = '90ms'}])");
  expect_every_step_ok(result);
  EXPECT_GT(result["faults"][0]["last_packet_s"].get<double>(), 0.015);
  EXPECT_LT(result["faults"][0]["last_packet_s"].get<double>(), 0.105);
}

TEST(SurvivingPath, IsLeftAgainIfTheOtherComesBackSlowOrDelayed) {
  for (const char* flaw :
       {"kind = 'degrade', share = 0.25", "kind = 'reorder', share = 1, delay = '200us'"}) {
    const ScenarioResult result = simulate(fmt::format(R"(
      fabric = {{leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '10Gbps'}}
      job = [{{kind = 'allreduce', size = '256KiB', steps = 40, timeout = '100ms'}},
             {{kind = 'allreduce', size = '64B', steps = 1000, gap = '100us', start = '100ms'}}]
      fault = [{{kind = 'loss', link = 'leaf0>spine1', share = 0.05}},
               {{kind = 'blackhole', link = 'leaf0>spine0', data_only = true, at = '5ms', until = '90ms'}},
               {{{}, link = 'leaf0>spine0', at = '90ms'}}])",
                                                       flaw));
    expect_every_step_ok(result);
    EXPECT_LT(result["faults"][0]["last_packet_s"].get<double>(), 0.105) << flaw;
  }
}

TEST(SurvivingPath, IsFoundAmongManyThatDieAtOnce) {
  constexpr int kSpines = 130;
  std::string scenario = fmt::format(R"(
    fabric = {{leaves = 2, spines = {}, hosts_per_leaf = 1, link_rate = '10Gbps'}}
    job = [{{kind = 'allreduce', size = '64KiB', steps = 5, timeout = '50ms'}}])",
                                     kSpines);
  for (int spine = 0; spine < kSpines; ++spine) {
    if (spine == 74) continue;
    scenario += fmt::format(
        "\n[[fault]]\nkind = 'blackhole'\nlink = 'leaf{}-spine{}'\nat = '100us'", spine % 2, spine);
  }
  expect_completion(4, scenario);
}

TEST(SurvivingPath, MayLoseMostPackets) {
  expect_completion(20, R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 2, link_rate = '100Gbps'}
    job = [{kind = 'allreduce', size = '256KiB', steps = 20, timeout = '20ms'}]
    fault = [{kind = 'blackhole', link = 'leaf0-spine0'},
             {kind = 'loss', link = 'leaf0-spine1', share = 0.6}])");
}

// At the link's rate a step needs 1.3 s. Six hosts probe it.
TEST(SurvivingPath, IsNotFilledByTheProbesOfManyHostsIfItCrawls) {
  for (int seed = 1; seed <= 5; ++seed) {
    const ScenarioResult result = simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 3, spines = 2, hosts_per_leaf = 3, link_rate = '40Mbps', link_delay = '200us'}
      job = [{kind = 'allreduce', hosts = '0,3', size = '128KiB', steps = 6, timeout = '10s'}]
      fault = [{kind = 'degrade', link = 'spine0>leaf1', share = 0.02, at = '50ms'},
               {kind = 'blackhole', link = 'leaf0>spine1', at = '60ms'}])");
    expect_every_step_ok(result);
    EXPECT_LT(result["jobs"][0]["steps"].back()["seconds"], 4 * 1.3);
  }
}

// Small packets cross the other paths, which are long held to be sound.
TEST(SurvivingPath, IsNotFilledByProbesIfItCrawlsBesideAWrongMtu) {
  const std::vector<std::vector<std::string>> cases = {
      {"leaf0>spine1"}, {"spine1>leaf1"}, {"leaf0>spine1", "leaf0>spine2"}};
  for (const std::vector<std::string>& links : cases) {
    std::string faults;
    for (const std::string& link : links) {
      faults +=
          fmt::format("{{kind = 'blackhole', link = '{}', over = '1500B', at = '160ms'}},", link);
    }
    expect_completion(8, fmt::format(R"(
      fabric = {{leaves = 3, spines = {}, hosts_per_leaf = 3, link_rate = '40Mbps', link_delay = '200us'}}
      job = [{{name = 'a', kind = 'allreduce', hosts = '0,3', size = '128KiB'}},
             {{name = 'b', kind = 'allreduce', hosts = '0,3', size = '128KiB', timeout = '4s', start = '200ms'}}]
      fault = [{} {{kind = 'degrade', link = 'spine0>leaf1', share = 0.02, at = '150ms'}}])",
                                     links.size() + 1, faults));
  }
}

// Inputs and results are two streams. Repeats of the first fill the crawling queue, and only urgent
// copies of the second can pass them within the timeout.
TEST(SurvivingPath, CarriesUrgentCopiesIfItCrawlsBesideAWrongMtu) {
  expect_completion(12, R"(
    fabric = {leaves = 3, spines = 2, hosts_per_leaf = 3, link_rate = '40Mbps', link_delay = '1500us'}
    job = [{name = 'a', kind = 'allreduce', algorithm = 'two-level', hosts = '0,3', size = '128KiB'},
           {name = 'b', kind = 'allreduce', algorithm = 'two-level', hosts = '0,3', size = '128KiB', timeout = '4s', start = '200ms'}]
    fault = [{kind = 'blackhole', link = 'leaf0>spine1', over = '1500B', at = '160ms'},
             {kind = 'degrade', link = 'leaf0>spine0', share = 0.02, at = '150ms'}])");
}

// The leaf holds a window of packets from each lane of the daemon's earlier life.
TEST(SurvivingPath, CarriesNewDataPastThatOfASenderThatRestarted) {
  expect_completion(3, R"(
    fabric = {leaves = 2, spines = 4, hosts_per_leaf = 2, link_rate = '20Mbps', link_delay = '1ms', lanes = 3}
    job = [{kind = 'permutation', hosts = '0,2', size = '400KB', timeout = '1500ms'}]
    fault = [{kind = 'degrade', link = 'leaf1>host2', share = 0.05},
             {kind = 'kill', node = 'host0', at = '500ms', until = '700ms'}])");
}

}  // namespace
}  // namespace weft::sim::surviving_path_test
