// The control plane with real hosts and switches around it.

#include "core/control/diagnosis.h"
#include "unit/sim/simulate.h"

namespace weft::sim::control_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::MatchesRegex;

// Acts as an operator at chosen times, and watches the packets on spine2.
class OperatedFabric : public Watcher {
 public:
  explicit OperatedFabric(const std::string& text)
      : scenario_(*parse_scenario(text, "test")), simulation_(scenario_, {.watcher = this}) {}

  void at(Duration time, std::function<void(LeaderTerm&, Instant)> action) {
    actions_.emplace_back(time, std::move(action));
  }

  void drain_at(Duration time, std::string_view name, bool drained) {
    at(time, [=, this](LeaderTerm& term, Instant now) {
      EXPECT_TRUE(
          term.set_drained(*Drain::parse(name, scenario_.settings.shape), drained, false, now));
    });
  }

  // Gives the sentences of `weft status`, 2 ms after `time`.
  void diagnose_at(Duration time) {
    for (const Duration when : {time - 2ms, time}) {
      at(when, [](LeaderTerm& term, Instant now) { term.refresh(now); });
    }
    at(time + 2ms, [this](LeaderTerm& term, Instant now) {
      for (const Problem& problem : diagnose(term, now)) {
        problems.push_back(problem.text);
      }
    });
  }

  ScenarioResult run() {
    ScenarioResult result = make_result(scenario_, *simulation_.run());
    expect_every_step_ok(result);
    return result;
  }

  // Data and acknowledgements that reached spine2 between two times.
  int64_t packets_between(Duration from, Duration to) const {
    return std::ranges::count_if(arrivals_,
                                 [&](Duration time) { return time >= from && time < to; });
  }

  std::vector<std::string> problems;
  int control_messages = 0;

 private:
  void fabric_up(Instant origin) override {
    origin_ = origin;
    SimulatedController& node = simulation_.fabric().controller();
    for (const auto& entry : actions_) {
      node.at(origin + entry.first,
              [&node, &entry] { entry.second(*node.machine()->term(node.now()), node.now()); });
    }
  }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
    const bool is_traffic = packet.kind == PacketKind::kData || packet.kind == PacketKind::kAck;
    if (link.to == NodeId::spine(2) && is_traffic) arrivals_.push_back(now - origin_);
    return true;
  }

  bool control_sent(const ControlMessage& message, Instant now) override {
    if (message.to.is_switch()) ++requests_to_switches_;
    if (message.from.is_switch()) {
      EXPECT_GE(--requests_to_switches_, 0) << message.from.name() << " spoke unasked";
    }
    control_messages += origin_ != kNever && now > origin_ + 1ms;
    return true;
  }

  Scenario scenario_;
  Simulation simulation_;
  Instant origin_ = kNever;
  int requests_to_switches_ = 0;
  std::vector<std::pair<Duration, std::function<void(LeaderTerm&, Instant)>>> actions_;
  std::vector<Duration> arrivals_;
};

TEST(ControlPlane, SaysNothingWhileAJobRuns) {
  OperatedFabric fabric(kSixteenHosts + ring_job(6));
  fabric.run();
  EXPECT_EQ(fabric.control_messages, 0);
}

TEST(ControlPlane, ADrainedSpineIsRepairedWithoutLosingAPacket) {
  OperatedFabric fabric(kSixteenHosts + ring_job(14) + R"(fault = [
      {kind = 'kill', node = 'spine2', at = '2ms', until = '3ms'},
      {kind = 'kill', node = 'controller', at = '2500us', until = '3500us', disk = 'empty'}])");
  fabric.drain_at(1ms, "spine2", true);
  fabric.drain_at(8ms, "spine2", false);
  const ScenarioResult result = fabric.run();
  EXPECT_EQ(result["retransmitted_packets"], 0);
  EXPECT_GT(fabric.packets_between(0ms, 1ms), 0);
  EXPECT_EQ(fabric.packets_between(1600us, 8ms), 0);
  EXPECT_GT(fabric.packets_between(8ms, 1s), 0);
}

TEST(ControlPlane, NamesFailedAndSlowLinksAndNothingElse) {
  OperatedFabric fabric(kSixteenHosts + ring_job(14) + R"(fault = [
      {kind = 'loss', link = 'leaf1>spine0', share = 0.05},
      {kind = 'degrade', link = 'spine1>leaf3', share = 0.5},
      {kind = 'degrade', link = 'host9>leaf2', share = 0.6},
      {kind = 'kill', node = 'spine3', at = '1ms'}])");
  fabric.diagnose_at(6ms);
  fabric.run();
  EXPECT_THAT(
      fabric.problems,
      ElementsAre(HasSubstr("spine3 has gone silent"),
                  MatchesRegex("leaf1>spine0 loses [0-9.]+%, seen by [234] hosts, out of use"),
                  "spine1>leaf3 runs at 50% of its rate",
                  "host9 is slow: host9>leaf2 runs at 60% of its rate"));
}

TEST(ControlPlane, ARestartedControllerLearnsWhatFailedWithoutIt) {
  OperatedFabric fabric(kSixteenHosts + ring_job(12) + R"(fault = [
      {kind = 'kill', node = 'controller', until = '3ms', disk = 'old'},
      {kind = 'blackhole', link = 'spine2>leaf0', at = '1ms'}])");
  fabric.at(5ms, [](LeaderTerm& term, Instant now) {
    EXPECT_EQ(term.config().epoch(), 2);
    const LinkView& seen = term.telemetry().links().at(Link::down(2, 0));
    EXPECT_EQ(seen.state.condition, Condition::kBlackholed);
    EXPECT_LT(seen.since, now - 2ms) << "it failed before the controller came back";
  });
  fabric.run();
  EXPECT_GT(fabric.control_messages, 0);
}

// Counts packets on cables that the controller was told do not exist. The simulator has them all.
class MissingCables : public Watcher {
 public:
  explicit MissingCables(const Topology& topology) : topology_(topology) {}

  int trespasses = 0;
  std::set<Link> carried_data;

 private:
  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant) override {
    if (packet.kind == PacketKind::kData) carried_data.insert(link);
    trespasses += !topology_.has_cable(link.from, link.to);
    return true;
  }

  const Topology& topology_;
};

// The leaves have 4, 1, 3 and 4 hosts, and three cables are missing.
Topology uneven_topology() {
  Topology topology = Topology::fully_cabled({.leaves = 4, .spines = 4, .hosts_per_leaf = 4});
  for (const HostId host : {5, 6, 7, 9}) {
    topology.remove_cable(NodeId::host(host), topology.leaf_of(host));
  }
  for (const Link link : {Link::up(0, 1), Link::up(2, 1), Link::up(2, 3)}) {
    topology.remove_cable(link.from, link.to);
  }
  return topology;
}

constexpr char kAbsentHosts[] = R"(
    {kind = 'absent', node = 'host5'}, {kind = 'absent', node = 'host6'},
    {kind = 'absent', node = 'host7'}, {kind = 'absent', node = 'host9'})";

TEST(ControlPlane, HostsUseEveryCableOfAnUnevenFabricAndNoOther) {
  const Topology topology = uneven_topology();
  MissingCables watcher(topology);
  const std::string job =
      "job = [{name = 'all', kind = 'alltoall', size = '3MiB', steps = 2, "
      "hosts = '0-4,8,10-15'}]";
  const std::string text = fmt::format("{}{}\nfault = [{}]", kSixteenHosts, job, kAbsentHosts);
  const ScenarioResult result = simulate(text, {.watcher = &watcher, .topology = topology});
  expect_every_step_ok(result);
  EXPECT_EQ(watcher.trespasses, 0);
  EXPECT_EQ(watcher.carried_data.size(), 2 * (12 + 13));
  EXPECT_THAT(result["blamed"], testing::IsEmpty());
}

// host4 has no leaf-mate, and host8 has a missing cable that no arithmetic would tell it of.
TEST(ControlPlane, AHostWithAnEmptyDiskGetsItsPathsFromAnotherWhileTheControllerIsDown) {
  const Topology topology = uneven_topology();
  MissingCables watcher(topology);
  const std::string text = fmt::format(R"({}
      job = [{{name = 'pair', kind = 'allreduce', size = '16MiB', steps = 6, hosts = '4,8'}}]
      fault = [{}, {{kind = 'kill', node = 'controller'}},
        {{kind = 'kill', node = 'host4', at = '200us', until = '400us', disk = 'empty'}},
        {{kind = 'kill', node = 'host8', at = '2ms', until = '2200us', disk = 'empty'}}])",
                                       kSixteenHosts, kAbsentHosts);
  expect_every_step_ok(simulate(text, {.watcher = &watcher, .topology = topology}));
  EXPECT_EQ(watcher.trespasses, 0);
}

TEST(ControlPlane, HostsOfAnUnevenFabricFindAFailedLinkAndProbeNoMissingOne) {
  const Topology topology = uneven_topology();
  MissingCables watcher(topology);
  const std::string text = fmt::format(R"({}
      job = [{{name = 'all', kind = 'alltoall', size = '3MiB', steps = 8, hosts = '0-4,8,10-15'}}]
      fault = [{}, {{kind = 'blackhole', link = 'spine0>leaf2', at = '200us'}}])",
                                       kSixteenHosts, kAbsentHosts);
  const ScenarioResult result = simulate(text, {.watcher = &watcher, .topology = topology});
  expect_every_step_ok(result);
  EXPECT_EQ(watcher.trespasses, 0);
  ASSERT_EQ(result["blamed"].size(), 1) << result["blamed"];
  EXPECT_THAT(result["blamed"].dump(), HasSubstr("spine0>leaf2"));
}

TEST(ControlPlane, LeavesWithNoSpineInCommonFailTheirTransferAndSendNothing) {
  Topology topology = Topology::fully_cabled({.leaves = 2, .spines = 2, .hosts_per_leaf = 1});
  topology.remove_cable(NodeId::leaf(0), NodeId::spine(0));
  topology.remove_cable(NodeId::leaf(1), NodeId::spine(1));
  MissingCables watcher(topology);
  const ScenarioResult result = simulate(R"(
      fabric = {leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '400Gbps'}
      job = [{name = 'pair', kind = 'allreduce', size = '1MiB', timeout = '20ms'}])",
                                         {.watcher = &watcher, .topology = topology});
  EXPECT_NE(result["jobs"][0]["steps"][0]["outcome"], "ok");
  EXPECT_EQ(watcher.trespasses, 0);
}

}  // namespace
}  // namespace weft::sim::control_test
