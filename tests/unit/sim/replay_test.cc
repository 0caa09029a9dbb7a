#include "core/wire/health_messages.h"
#include "unit/sim/simulate.h"

namespace weft::sim::replay_test {
namespace {

// Hands hosts a second copy of their packets of one kind, many round trips after the first.
class Replayer final : public Watcher {
 public:
  explicit Replayer(PacketKind kind) : kind_(kind) {}
  void attach(Fabric& fabric) { fabric_ = &fabric; }

  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant) override {
    if (!link.to.is_host() || packet.kind != kind_) return true;
    SimulatedNode& host = fabric_->node(link.to);
    host.at(passage.arrival + 300us, [&host, link, packet] { host.deliver(link.from, packet); });
    return true;
  }

 private:
  PacketKind kind_;
  Fabric* fabric_ = nullptr;
};

// Each step ends with losses on a host's own cable, which are repaired as fast as the sender's
// estimates of the round trip and of the queues allow.
double slowdown_with_replays_of(PacketKind kind) {
  const Scenario scenario = *parse_scenario(R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '400Gbps'}
    job = [{name = 'a', kind = 'permutation', size = '64MiB', steps = 5}]
    fault = [{kind = 'loss', link = 'leaf1>host1', share = 0.05}]
  )",
                                            "test");
  Replayer replayer(kind);
  Simulation simulation(scenario, {.watcher = &replayer});
  replayer.attach(simulation.fabric());
  return slowdown_of(make_result(scenario, *simulation.run()));
}

TEST(Replays, DoNotPassForLongRoundTripsOrQueues) {
  const double undisturbed = slowdown_with_replays_of(PacketKind::kAbort);  // There is none.
  EXPECT_LT(slowdown_with_replays_of(PacketKind::kAck), 1.05 * undisturbed);
  EXPECT_LT(slowdown_with_replays_of(PacketKind::kData), 1.05 * undisturbed);
}

constexpr char kFourHosts[] =
    "fabric = {leaves = 2, spines = 2, hosts_per_leaf = 2, link_rate = '400Gbps'}\n";

// Somebody without the key, who records what hosts are sent and can send it to them again.
class Eavesdropper : public Watcher {
 public:
  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant) override {
    if (link.to.is_host() && passage.copies > 0) delivered.push_back(packet);
    if (link.from.is_host()) sent.push_back(packet);
    return true;
  }

  static void replay(Fabric& fabric, const Packet& packet, Instant time) {
    SimulatedNode& host = fabric.node(packet.destination);
    const NodeId leaf = NodeId::leaf(packet.destination.index() / 2);
    host.at(time, [&host, leaf, packet] { host.deliver(leaf, packet); });
  }

  std::vector<Packet> delivered;
  std::vector<Packet> sent;
};

bool is_notice_for(const Packet& packet, std::initializer_list<Notice::Purpose> purposes) {
  return packet.kind == PacketKind::kNotice &&
         std::ranges::count(purposes, Notice::from(packet)->purpose) > 0;
}

// A packet that asks for something, and the answer which shows that it was believed.
struct Exchange {
  std::string name;
  bool (*is_request)(const Packet&);
  bool (*is_answer)(const Packet&);

  friend void PrintTo(const Exchange& which, std::ostream* stream) { *stream << which.name; }
};

using enum Notice::Purpose;
const Exchange kExchanges[] = {
    {"Open", [](const Packet& packet) { return packet.kind == PacketKind::kOpen; },
     [](const Packet& packet) { return packet.kind == PacketKind::kAck; }},
    {"Announcement", [](const Packet& packet) { return is_notice_for(packet, {kAnnouncement}); },
     [](const Packet& packet) {
       return is_notice_for(packet, {kConfirmation, kUpdate});
     }},
    {"LossReport", [](const Packet& packet) { return packet.kind == PacketKind::kLossReport; },
     [](const Packet& packet) {
       return is_notice_for(packet, {kUnderTest, kCleared});
     }},
    {"PathCheck", [](const Packet& packet) { return packet.kind == PacketKind::kPathCheck; },
     [](const Packet& packet) { return packet.kind == PacketKind::kPathCheck; }}};

// With whether all hosts restart in between, and by how much their wall clocks may be wrong.
class ReplayedRequests : public testing::TestWithParam<std::tuple<Exchange, bool, Duration>> {};

TEST_P(ReplayedRequests, AreNotActedOn) {
  const auto& [exchange, restarts, wall_clock_error] = GetParam();
  std::string faults =
      "{kind = 'blackhole', link = 'leaf0>spine0', until = '1ms'},"
      "{kind = 'pause', node = 'host3', at = '20us', until = '1ms'},";
  for (int host = 0; restarts && host < 4; ++host) {
    faults += fmt::format("{{kind = 'kill', node = 'host{}', at = '40ms', until = '45ms'}},", host);
  }
  Eavesdropper eavesdropper;
  Simulation simulation(
      *parse_scenario(kFourHosts + fmt::format("job = [{{name = 'a', kind = 'alltoall', size = "
                                               "'4MiB'}}]\nfault = [{}]",
                                               faults),
                      "test"),
      {.payloads = Payloads::kReal,
       .watcher = &eavesdropper,
       .wall_clock_error = wall_clock_error});
  ASSERT_TRUE(simulation.run());
  simulation.run_until(30ms);
  std::vector<Packet> recorded = eavesdropper.delivered;
  std::erase_if(recorded, std::not_fn(exchange.is_request));
  ASSERT_FALSE(recorded.empty());
  ASSERT_GT(std::ranges::count_if(eavesdropper.sent, exchange.is_answer), 0);

  // The paused host had no room for some of them, so their first copy is late, and no replay.
  for (const Duration time : {31ms, 70ms, 71ms}) {
    for (const Packet& packet : recorded) {
      Eavesdropper::replay(simulation.fabric(), packet, simulation.origin() + time);
    }
  }
  simulation.run_until(60ms);
  eavesdropper.sent.clear();
  simulation.run_until(80ms);
  EXPECT_EQ(std::ranges::count_if(eavesdropper.sent, exchange.is_answer), 0);
}

INSTANTIATE_TEST_SUITE_P(All, ReplayedRequests,
                         testing::Combine(testing::ValuesIn(kExchanges), testing::Bool(),
                                          testing::Values(1ms, 24h)));

// host3 sleeps through the restart of all the others, and wakes with the news that a link, which
// has since died, was repaired.
TEST(StaleNews, DoesNotReviveALinkAfterAllOtherHostsHaveRestarted) {
  struct Conditions final : Watcher {
    void link_changed(NodeId node, const LinkState& state, Instant) override {
      if (state.link == Link::up(0, 0)) failed[node.index()].push_back(state.failed());
    }
    std::array<std::vector<bool>, 4> failed;
  } seen;
  Simulation simulation(*parse_scenario(kFourHosts + std::string(R"(
    job = [{name = 'a', kind = 'alltoall', size = '4MiB'}]
    fault = [{kind = 'blackhole', link = 'leaf0>spine0', until = '1ms'},
             {kind = 'pause', node = 'host3', at = '50ms', until = '6s'},
             {kind = 'kill', node = 'host0', at = '60ms', until = '70ms'},
             {kind = 'kill', node = 'host1', at = '60ms', until = '70ms'},
             {kind = 'kill', node = 'host2', at = '60ms', until = '70ms'},
             {kind = 'blackhole', link = 'leaf0>spine0', at = '80ms'}])"),
                                        "test"),
                        {.watcher = &seen});
  ASSERT_TRUE(simulation.run());
  simulation.run_until(50ms);
  ASSERT_FALSE(seen.failed[3].empty() || seen.failed[3].back());
  seen.failed = {};
  simulation.run_until(5900ms);
  ASSERT_FALSE(seen.failed[0].empty());
  simulation.run_until(9s);
  for (const std::vector<bool>& failed : seen.failed) {
    EXPECT_THAT(failed, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(true)));
  }
}

// host0 has just restarted with a wrong clock, so it and every other host challenge each other, on
// a cable that is too slow for their patience.
TEST(Freshness, ChallengesDoNotFillASlowCable) {
  struct Counter final : Watcher {
    bool packet_sent(Link link, const Packet& packet, const Passage&, Instant) override {
      count += link.from == NodeId::host(0) &&
               (packet.kind == PacketKind::kChallenge || packet.kind == PacketKind::kResponse);
      return true;
    }
    int count = 0;
  } counter;
  expect_every_step_ok(simulate(R"(
    fabric = {leaves = 4, spines = 32, hosts_per_leaf = 4, link_rate = '400Gbps'}
    job = [{name = 'a', kind = 'alltoall', size = '64KiB'}]
    fault = [{kind = 'kill', node = 'host0', until = '1us'},
             {kind = 'degrade', link = 'host0>leaf0', share = 0.002}]
  )",
                                {.watcher = &counter, .wall_clock_error = 24h}));
  EXPECT_LT(counter.count, 15 * 10);
}

// Most of these hosts have never heard from those that bring them the news.
TEST(Freshness, CostsNoPacketUnlessAClockIsWrongAndThenOnlyTime) {
  struct Challenges final : Watcher {
    bool packet_sent(Link, const Packet& packet, const Passage&, Instant) override {
      count += packet.kind == PacketKind::kChallenge;
      return true;
    }
    int count = 0;
  };
  for (const Duration error : {0h, 24h}) {
    Challenges challenges;
    const ScenarioResult result =
        simulate(kSixteenHosts + ring_job(2) +
                     "fault = [{kind = 'blackhole', link = 'leaf0>spine0', at = '300us'}]",
                 {.watcher = &challenges, .wall_clock_error = error});
    expect_every_step_ok(result);
    EXPECT_EQ(challenges.count > 0, error > 0s);
    const auto& fault = result["faults"][0];
    EXPECT_LT(fault["last_packet_s"].get<double>() - fault["detected_s"].get<double>(), 100e-6);
  }
}

}  // namespace
}  // namespace weft::sim::replay_test
