#include <algorithm>
#include <map>
#include <set>

#include "lab/sim/jitter_queue.h"
#include "lab/sim/node_clock.h"
#include "unit/sim/simulate.h"

namespace weft::sim::rough_world_test {
namespace {

constexpr char kRoughFabric[] =
    "fabric = {leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '400Gbps', "
    "link_delay_max = '2500ns', host_jitter = '4us'}\n";

TEST(NodeClock, HasAnOffsetAndADriftAndMeetsEveryDeadline) {
  std::set<Duration> offsets;
  std::set<Duration> gains;  // In one second.
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const NodeClock clock{Random(seed)};
    offsets.insert(clock.read(Instant{}) - Instant{});
    gains.insert(clock.read(Instant(1s)) - clock.read(Instant{}) - 1s);
    const Instant deadline = Instant(1s) + seed * 1'234'567'891ns;
    EXPECT_GE(clock.read(clock.true_time(deadline)), deadline);
    EXPECT_LT(clock.read(clock.true_time(deadline) - 1ns), deadline);
    EXPECT_EQ(clock.true_time(kNever), kNever);
  }
  EXPECT_NEAR(to_seconds(*offsets.begin()), 0.025, 0.025);
  EXPECT_NEAR(to_seconds(*offsets.rbegin()), 0.975, 0.025);
  EXPECT_NEAR(to_seconds(*gains.begin()), -48e-6, 2e-6);
  EXPECT_NEAR(to_seconds(*gains.rbegin()), 48e-6, 2e-6);
}

TEST(JitterQueue, DelaysUpToTheJitterAndKeepsTheOrder) {
  for (const Duration gap : {Duration(100ns), Duration(5us)}) {
    JitterQueue queue(4us, 1);
    Instant last;
    Duration total{};
    for (int index = 0; index < 10'000; ++index) {
      queue.push({Instant(index * gap), 0, Packet{}});
      const Instant handled = queue.pop().time;
      ASSERT_GE(handled, std::max(std::exchange(last, handled), Instant(index * gap)));
      ASSERT_LE(handled, Instant(index * gap + 4us));
      total += handled - Instant(index * gap);
    }
    // A packet that is close behind others waits for the latest of their draws, which on average
    // falls short of the whole jitter by sqrt(pi x jitter x gap / 2) - gap / 2.
    EXPECT_NEAR(to_seconds(total) / 10'000, gap > 4us ? 2e-6 : 3.26e-6, 0.1e-6);
  }
}

// The time from each host's first data packet leaving it to its leaf offering that to a link.
struct CableMeter : Watcher {
  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant) override {
    if (packet.carries_application_bytes()) first_sent.try_emplace(link.from, passage.arrival);
    return true;
  }
  void packet_offered(Link, const Packet& packet, Instant now) override {
    if (packet.carries_application_bytes()) {
      delays.try_emplace(packet.source, now - first_sent.at(packet.source));
    }
  }

  std::map<NodeId, Instant> first_sent;
  std::map<NodeId, Duration> delays;
};

TEST(RoughWorld, EachCableHasADelayOfItsOwnThatTheProtocolIsNotTold) {
  CableMeter meter;
  simulate(kRoughFabric + ring_job(), {.watcher = &meter});
  std::set<Duration> delays;
  for (const auto& [host, delay] : meter.delays) delays.insert(delay);
  ASSERT_EQ(delays.size(), 16);
  EXPECT_GE(*delays.begin(), 1us);
  EXPECT_LE(*delays.rbegin(), 2500ns);
  EXPECT_GT(*delays.rbegin() - *delays.begin(), 750ns);

  const auto told = [](const std::string& fabric) {
    return settings_in_simulation(*parse_scenario(fabric + ring_job(), "test")).base_round_trip();
  };
  EXPECT_EQ(told(kRoughFabric), told(kSixteenHosts));
}

TEST(RoughWorld, OneSeedGivesOneResultOnAnyNumberOfThreads) {
  const std::string scenario = kRoughFabric + ring_job(2) + R"(fault = [
    {kind = 'background', link = 'leaf1-spine1', share = 0.5},
    {kind = 'background', link = 'host3-leaf0', share = 0.2},
    {kind = 'loss', link = 'leaf2>spine0', share = 0.05, burst = '5us'},
    {kind = 'blackhole', link = 'spine3>leaf3', over = '1500B', at = '300us', until = '400us'}])";
  const ScenarioResult result = simulate(scenario);
  expect_every_step_ok(result);
  EXPECT_EQ(result, simulate(scenario, {.threads = 3}));
  for (const auto& fault : result["faults"]) EXPECT_GT(fault["data_packets_hit"], 0) << fault;
}

TEST(RoughWorld, VerdictsAreDatedInTrueTime) {
  const ScenarioResult result =
      simulate(kRoughFabric + ring_job(3) +
               "fault = [{kind = 'loss', link = 'leaf1>spine2', share = 0.5, at = '200us'}]");
  EXPECT_GT(result["faults"][0]["detected_s"], 200e-6);
  EXPECT_LT(result["faults"][0]["detected_s"], 5e-3);
}

TEST(RoughWorld, BackgroundTrafficQueuesAndOverflowsAndCountsAsOffered) {
  const std::string scenario = R"(
    fabric = {leaves = 2, spines = 1, hosts_per_leaf = 1, link_rate = '400Gbps', buffer = '64KiB'}
    job = [{kind = 'permutation', size = '1MiB', start = '3ms'}]
  )";
  const ScenarioResult alone = simulate(scenario);
  // Two sources together offer more than the link can carry, long before the job starts.
  const std::string source =
      "{kind = 'background', link = 'leaf0>spine0', share = 0.6, until = '3500us'}";
  const ScenarioResult shared = simulate(scenario + "fault = [" + source + ", " + source + "]");
  expect_every_step_ok(shared);
  EXPECT_EQ(alone["retransmitted_packets"], 0);
  EXPECT_GT(shared["retransmitted_packets"], 0);
  EXPECT_GE(shared["overload_ms"], 3.0);
  EXPECT_GT(shared["peak_load_2ms"], 1.18);
}

}  // namespace
}  // namespace weft::sim::rough_world_test
