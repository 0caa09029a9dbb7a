#include "core/node/controller.h"

#include <gmock/gmock.h>

#include "core/base/hash.h"
#include "core/control/encoding.h"
#include "core/topology/planner.h"
#include "unit/node/management_network.h"

namespace weft::controller_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Shape kShape{.leaves = 3, .spines = 3, .hosts_per_leaf = 2};
constexpr NodeId kController = NodeId::controller();
constexpr NodeId kHost0 = NodeId::host(0);
constexpr Link kDrained = Link::up(1, 2);

class ControllerTest : public testing::Test {
 protected:
  void bring_up(const std::set<NodeId>& absent = {}) {
    network.start_controller(store);
    network.start_nodes(absent);
    network.run_for(20ms);
    ASSERT_TRUE(
        network.controller().state().is_up(kShape.hosts() - static_cast<int>(absent.size())));
  }

  void drain_a_link() {
    ASSERT_TRUE(network.drain(kDrained.name()));
    network.run_for(5ms);
  }

  void expect_drained_everywhere(const std::vector<Link>& links) {
    for (int host = 0; host < kShape.hosts(); ++host) {
      ASSERT_TRUE(network.paths(host)) << host;
      EXPECT_EQ(network.paths(host)->drained, links) << host;
    }
  }

  MemoryControlStore store{ControlStore::kNewFabric};
  ManagementNetwork network{kShape};
};

TEST_F(ControllerTest, HandsOutThePlannedPathsAndFallsSilent) {
  bring_up();
  for (HostId host = 0; host < kShape.hosts(); ++host) {
    PathSet expected = plan_paths(kShape, host);
    expected.version = network.term().config().version;
    expected.protocol = spoken_protocols().newest;
    EXPECT_EQ(network.paths(host), expected);
  }
  const size_t messages = network.messages;
  network.run_for(1h);
  EXPECT_EQ(network.messages, messages);
  EXPECT_TRUE(network.is_quiet());
}

TEST_F(ControllerTest, AnAbsentHostIsNoMemberUntilItJoins) {
  bring_up({NodeId::host(5)});
  network.run_for(1s);
  network.messages = 0;
  network.tap = [](const ControlMessage& message) { EXPECT_EQ(message.to, NodeId::host(5)); };
  network.run_for(1min);
  network.tap = nullptr;
  EXPECT_EQ(network.messages, 60) << "it is polled once a second, and nothing else is said";
  EXPECT_FALSE(network.paths(0)->members[5] || network.paths(0)->may_be_old);
  network.start(NodeId::host(5));
  network.run_for(5ms);
  EXPECT_TRUE(network.paths(0)->members[5]);
  EXPECT_TRUE(network.controller().state().is_up(6));
}

TEST_F(ControllerTest, CopiesFromSlowDisksShowThatTheFabricLives) {
  network.settings.fabric_id = 1;
  bring_up();
  std::map<NodeId, std::string> disks;
  for (const NodeId host : network.topology.hosts()) {
    network.kill(host);
    disks[host] = std::exchange(network.nodes[host].disk, "");
  }
  network.kill(kController);
  network.run_for(10ms);
  network.start_nodes({kHost0});
  network.settings.fabric_id = 2;
  network.start(kHost0);
  network.settings.fabric_id = 1;
  network.start_controller(store, 0, /*telemetry_period=*/1s);
  network.run_for(3s);
  ASSERT_FALSE(network.term().is_serving());

  disks.erase(kHost0);
  for (const auto& [host, disk] : disks) {
    network.nodes[host].client->restore(disk, network.now);
    network.settle(host);
  }
  network.run_for(3s);
  EXPECT_TRUE(network.term().is_serving());
}

TEST_F(ControllerTest, AHostResumesFromItsDiskWithNobodyToAsk) {
  bring_up();
  drain_a_link();
  const PathSet before = *network.paths(0);
  PathSet unconfirmed = before;
  unconfirmed.may_be_old = true;
  network.cut_off = {kHost0};
  network.start(kHost0);
  network.run_for(10ms);
  EXPECT_EQ(network.paths(0), unconfirmed);
  network.cut_off = {};
  network.run_for(1s);
  EXPECT_EQ(network.paths(0), before);
}

TEST_F(ControllerTest, WithTheControllerDownAHostCatchesUpWhateverItsDiskHolds) {
  bring_up({NodeId::host(5)});
  const std::string old_disk = network.nodes[kHost0].disk;
  drain_a_link();
  std::string torn_disk = network.nodes[kHost0].disk;
  torn_disk.back() ^= 1;
  PathSet before = *network.paths(0);
  before.may_be_old = true;  // Only a controller can say that nobody has joined since.
  network.kill(kController);
  for (const std::string& disk : {std::string(), old_disk, torn_disk}) {
    network.nodes[kHost0].disk = disk;
    network.start(kHost0);
    EXPECT_FALSE(network.paths(0)) << "it must ask before it trusts its disk";
    network.run_for(1ms);
    EXPECT_EQ(network.paths(0), before);
  }
}

TEST_F(ControllerTest, AHostAndItsLeafCanBothLoseEverything) {
  bring_up();
  drain_a_link();
  network.kill(kController);
  network.nodes[kHost0].disk.clear();
  network.start(kHost0);
  network.start(NodeId::leaf(0));
  network.run_for(10ms);
  expect_drained_everywhere({kDrained});
}

TEST_F(ControllerTest, NeedsNoSwitchToAnswer) {
  network.tap = [](const ControlMessage& message) { EXPECT_FALSE(message.to.is_switch()); };
  network.start_controller(store);
  for (const NodeId host : network.topology.hosts()) network.start(host);
  network.run_for(20ms);
  drain_a_link();
  network.kill(kController);
  network.nodes[kHost0].disk.clear();
  network.start(kHost0);
  network.run_for(1ms);
  expect_drained_everywhere({kDrained});
}

TEST_F(ControllerTest, AHostThatRestartsFromAnOldPeerRefusesNoLaterMember) {
  bring_up({NodeId::host(5)});
  network.cut_off = {NodeId::host(1)};
  network.start(NodeId::host(5));
  network.run_for(10ms);
  ASSERT_TRUE(network.paths(0)->members[5]);
  network.cut_off = {kController, NodeId::host(2), NodeId::host(3), NodeId::host(4),
                     NodeId::host(5)};
  network.nodes[kHost0].disk.clear();
  network.start(kHost0);
  network.run_for(10ms);
  ASSERT_FALSE(network.paths(0)->members[5]);
  EXPECT_TRUE(network.paths(0)->may_be_old);
}

TEST_F(ControllerTest, ANewTopologyReplacesThePathsOfRunningHosts) {
  bring_up();
  network.topology.remove_cable(NodeId::leaf(1), NodeId::spine(2));
  network.start_controller(store);
  network.run_for(20ms);
  EXPECT_TRUE(network.controller().state().is_up(6));
  EXPECT_EQ(network.paths(0)->to_leaf.list(1).size(), 2);
  EXPECT_EQ(network.paths(0)->to_leaf.list(2).size(), 3);
  ASSERT_TRUE(network.drain("spine0"));
  EXPECT_THAT(network.drain("spine1").error().message, HasSubstr("from leaf0 to leaf1"));
}

TEST_F(ControllerTest, AHostKeepsItsPathsRatherThanTakeABadPlan) {
  bring_up();
  const PathSet before = *network.paths(0);
  const PathPlan good = make_plan(network.topology, kShape);
  const auto offer = [&](const PathPlan& plan) {
    const std::string bytes = write_plan(plan, kShape);
    FabricConfig config = network.term().config();
    ++config.version;
    config.plan_digest = hash_of(bytes);
    const uint64_t incarnation = network.term().poller().state_of(kHost0).incarnation;
    std::vector<pb::Envelope> envelopes = {PlanPages(bytes).page(0, config.version, incarnation)};
    pb::PeerConfig& last = *envelopes.emplace_back().mutable_peer_config();
    last.set_incarnation(incarnation);
    write_config(config, *last.mutable_config());
    for (const pb::Envelope& one : envelopes) network.inject(wrap(one, NodeId::host(1), kHost0));
    network.run_for(1ms);
  };
  const std::function<void(PathPlan&)> flaws[] = {
      [](PathPlan& plan) { plan.routes[0].via = {NodeId::spine(3)}; },
      [](PathPlan& plan) { plan.routes[0].via = {NodeId::host(1)}; },
      [](PathPlan& plan) { plan.routes[0].via.clear(); },
      [](PathPlan& plan) { plan.routes[0].id = plan.routes[1].id; },
      [](PathPlan& plan) { plan.leaves[0].routes[0] = 3; },
      [](PathPlan& plan) {
        plan.leaves[0].first_row = {0, 0, 1};
      },
      [](PathPlan& plan) { plan.leaves[1].hosts.push_back(0); },
      [](PathPlan& plan) { plan.leaves[1].hosts.push_back(6); },
      [](PathPlan& plan) { plan.leaves[0].hosts = {1}; },
      [](PathPlan& plan) { plan.leaves.pop_back(); }};
  for (const auto& spoil : flaws) {
    PathPlan plan = good;
    spoil(plan);
    offer(plan);
    EXPECT_EQ(network.paths(0), before) << &spoil - flaws;
  }
  PathPlan other = good;
  other.routes[0].reaches[1] = false;
  offer(other);
  EXPECT_EQ(network.paths(0)->to_leaf.list(1).size(), 2) << "a sound plan is taken in the same way";
}

TEST_F(ControllerTest, ComesBackWithAnOldOrEmptyDiskAndForgetsNothing) {
  bring_up();
  ASSERT_TRUE(network.drain("spine0"));
  const MemoryControlStore old_disk = store;
  ASSERT_TRUE(network.drain("spine0", false));
  drain_a_link();
  network.kill(NodeId::host(4));
  network.tap = [&](const ControlMessage& message) {
    const pb::Poll poll = unwrap(message)->poll();
    if (!poll.has_config()) return;
    EXPECT_THAT(poll.config().drains(), ElementsAre(Drain{kDrained.from, kDrained.to}.bits()));
    EXPECT_EQ(poll.config().members(), "\x3f");
  };
  for (const MemoryControlStore& disk : {old_disk, MemoryControlStore()}) {
    const uint32_t epoch = network.term().config().epoch();
    store = disk;
    network.start_controller(store);
    EXPECT_EQ(network.drain("spine1").error().code, ErrorCode::kUnavailable);
    network.run_for(10ms);
    EXPECT_TRUE(network.controller().state().is_up(5));
    EXPECT_EQ(network.term().config().epoch(), epoch + 1);
  }
}

TEST_F(ControllerTest, SaysNothingWhileItIsCutOff) {
  bring_up();
  network.cut_off = {kController};
  network.start_controller(store);
  network.run_for(1min);
  EXPECT_FALSE(network.controller().state().serving);
  network.cut_off = {};
  network.run_for(2s);
  EXPECT_TRUE(network.controller().state().is_up(6));
}

TEST_F(ControllerTest, FindsTheMembersAfterItWasCutOffWithAnEmptyDisk) {
  bring_up();
  drain_a_link();
  network.cut_off = {kController};
  store = {};
  network.start_controller(store);
  network.run_for(1min);
  network.cut_off = {};
  network.run_for(2s);
  EXPECT_TRUE(network.controller().state().is_up(6));
  expect_drained_everywhere({kDrained});
}

TEST_F(ControllerTest, RefusesNobodyWhileEveryRecordOfTheMembersIsOutOfReach) {
  bring_up({NodeId::host(5)});
  for (int host = 1; host < 5; ++host) network.kill(NodeId::host(host));
  store = {};
  network.start_controller(store);
  network.nodes[kHost0].disk.clear();
  network.start(kHost0);
  network.run_for(1s);
  ASSERT_TRUE(network.controller().state().is_up(1));
  EXPECT_TRUE(network.paths(0)->may_be_old);

  network.start(NodeId::host(1));
  network.run_for(1s);
  EXPECT_EQ(network.paths(0)->members, Bitmap(6, 0b011111));
  EXPECT_FALSE(network.paths(0)->may_be_old);
}

TEST_F(ControllerTest, LearnsFromTheOnlyDiskLeftEvenIfItAnswersLate) {
  bring_up();
  drain_a_link();
  for (auto& [id, node] : network.nodes) {
    network.kill(id);
    if (id != kHost0) node.disk.clear();
  }
  store = {};
  bring_up({kHost0});
  network.start(kHost0);
  network.run_for(20ms);
  expect_drained_everywhere({kDrained});
}

TEST_F(ControllerTest, ReplaysChangeNothing) {
  std::vector<ControlMessage> recorded;
  network.tap = [&](const ControlMessage& message) { recorded.push_back(message); };
  bring_up();
  network.tap = nullptr;
  drain_a_link();

  // To a host with nothing to compare them with,
  network.cut_off = {kHost0};
  network.nodes[kHost0].disk.clear();
  network.start(kHost0);
  for (const ControlMessage& message : recorded) network.inject(message);
  network.run_for(1s);
  EXPECT_FALSE(network.paths(0));
  EXPECT_EQ(network.controller().state().hosts_in_sync, 6) << "as it was last heard";

  // and to a new fabric with the same key, in which that host has not joined.
  ManagementNetwork later(kShape, 2);
  MemoryControlStore fresh;
  later.start_controller(fresh);
  later.start_nodes({kHost0});
  for (const ControlMessage& message : recorded) later.inject(message);
  later.run_for(1s);
  EXPECT_FALSE(later.paths(1)->members[0]);
  EXPECT_TRUE(later.controller().state().is_up(5));
}

TEST_F(ControllerTest, ReplayedPollsAndHellosCostNextToNothing) {
  std::vector<ControlMessage> recorded;
  network.tap = [&](const ControlMessage& message) {
    if (message.to == kHost0 || message.from == kHost0) recorded.push_back(message);
  };
  bring_up();
  network.term().refresh(network.now);
  network.term().ask_for_trace(0, 1, network.now);
  network.settle(kController);
  network.run_for(1s);
  network.tap = nullptr;

  for (const bool restarts : {false, true}) {
    if (restarts) network.start(kHost0);
    network.run_for(1s);
    int reports = 0;
    network.tap = [&](const ControlMessage& message) {
      const pb::Answer answer = unwrap(message)->answer();
      reports += answer.has_telemetry() || answer.has_trace();
    };
    network.messages = 0;
    for (int copies = 0; copies < 100; ++copies) {
      for (const ControlMessage& message : recorded) network.inject(message);
    }
    network.run_for(1s);
    EXPECT_LE(network.messages, 2 * recorded.size());
    EXPECT_LE(reports, restarts ? 1 : 0)
        << "only a term's first poll cannot be told from a new one";
    network.tap = nullptr;
  }
  for (const ControlMessage& message : recorded) network.inject(message);
  network.run_for(1us);
  EXPECT_TRUE(network.controller().state().is_up(6)) << "an old hello unsettles nothing";
}

TEST_F(ControllerTest, NeverCutsTheLastPathUnasked) {
  bring_up();
  ASSERT_TRUE(network.drain("spine0"));
  ASSERT_TRUE(network.drain("leaf0>spine1"));
  EXPECT_THAT(network.drain("spine2>leaf2").error().message, HasSubstr("from leaf0 to leaf2"));
  EXPECT_EQ(network.term().config().drains.size(), 2);
  EXPECT_TRUE(network.drain("spine2>leaf2", true, true));
}

TEST_F(ControllerTest, ASpineAndItsLinksAreDrainedApart) {
  bring_up();
  ASSERT_TRUE(network.drain("spine2"));
  drain_a_link();
  EXPECT_EQ(network.paths(0)->drained.size(), 6);
  ASSERT_TRUE(network.drain("spine2", false));
  network.run_for(5ms);
  expect_drained_everywhere({kDrained});
}

// One lease and one record for several controllers, as etcd keeps them.
struct Election {
  int holder = -1;
  Instant until;
  std::string record;
  bool is_full = false;
};

class ElectedStore : public ControlStore {
 public:
  ElectedStore(Election& election, int self, const Instant& now)
      : election_(election), self_(self), now_(now) {}

  Result<Duration> claim() override {
    if (election_.holder != self_ && now_ < election_.until) return Duration::zero();
    election_.holder = self_;
    election_.until = now_ + 2s;
    return Duration(2s);
  }
  Result<std::string> load() override { return election_.record; }
  Status save(const std::string& record) override {
    if (election_.holder != self_ || election_.is_full) return Error{ErrorCode::kStorage, "no"};
    election_.record = record;
    return {};
  }

 private:
  Election& election_;
  int self_;
  const Instant& now_;
};

class StandbyTest : public ControllerTest {
 protected:
  void SetUp() override {
    network.settings.controllers = 2;
    network.start_controller(first, 0);
    network.start_controller(second, 1);
    network.start_nodes();
    network.run_for(1s);
    ASSERT_TRUE(network.controller(0).state().is_up(6));
    ASSERT_EQ(network.controller(1).term(network.now), nullptr);
  }

  Election election;
  ElectedStore first{election, 0, network.now};
  ElectedStore second{election, 1, network.now};
};

TEST_F(StandbyTest, TakesOverFromAPausedLeaderWhoThenStandsBy) {
  drain_a_link();
  network.paused = {kController};
  network.run_for(3s);
  ASSERT_TRUE(network.controller(1).state().is_up(6));
  expect_drained_everywhere({kDrained});

  network.paused = {};
  network.tap = [](const ControlMessage& message) { EXPECT_NE(message.from, kController); };
  EXPECT_EQ(network.controller(0).term(network.now), nullptr);
  network.settle(kController);
  network.run_for(5s);
  EXPECT_TRUE(network.controller(1).state().is_up(6));
}

TEST_F(StandbyTest, ALeaderWhoseClockStoodStillIsFencedByTheStore) {
  election.until = network.now;
  ASSERT_TRUE(second.claim());
  EXPECT_FALSE(network.drain("spine1"));
  network.run_for(2s);
  expect_drained_everywhere({});
}

TEST_F(StandbyTest, ALeaderThatNoHostAnswersMakesWay) {
  network.cut_off = {kController};
  ASSERT_TRUE(network.drain("spine1"));
  network.run_for(10s);
  EXPECT_TRUE(network.controller(1).state().is_up(6));
  network.run_for(1min);
  EXPECT_TRUE(network.controller(1).state().is_up(6));
}

TEST_F(StandbyTest, ALeaderThatOneHostAnswersStays) {
  const uint32_t epoch = network.term().config().epoch();
  for (int host = 1; host < kShape.hosts(); ++host) network.kill(NodeId::host(host));
  ASSERT_TRUE(network.drain("spine1"));
  network.run_for(1min);
  ASSERT_TRUE(network.controller(0).state().serving);
  EXPECT_EQ(network.term().config().epoch(), epoch);
}

TEST_F(StandbyTest, ADrainThatCannotBeSavedDoesNotHappen) {
  election.is_full = true;
  EXPECT_FALSE(network.drain("spine1"));
  network.run_for(100ms);
  EXPECT_FALSE(network.controller().store_health());
  election.is_full = false;
  network.run_for(2s);
  EXPECT_TRUE(network.controller().store_health());
  expect_drained_everywhere({});
}

// Any node may restart with any disk, on a network that loses, repeats and reorders. Every drain
// that all hosts have confirmed must be in force at the end, and no other.
TEST(ControllerChaosTest, ConfirmedOrdersOutliveAnyRestarts) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    ManagementNetwork network(kShape, seed);
    network.loss = network.repeats = 0.25;
    network.jitter = 20ms;
    std::vector<MemoryControlStore> disks(1);
    MemoryControlStore store;
    network.start_controller(store);
    network.start_nodes();
    std::set<Drain> expected;
    const std::vector<NodeId> nodes = kShape.nodes();
    for (int round = 0; round < 8; ++round) {
      network.run_for(30s);
      ASSERT_TRUE(network.controller().state().is_up(6));
      for (int host = 0; host < 6; ++host) {
        ASSERT_EQ(network.paths(host)->drained, links_of(expected, kShape));
      }

      const Drain drain{NodeId::spine(static_cast<int>(network.random.below(3)))};
      const bool drained = expected.erase(drain) == 0 && expected.insert(drain).second;
      ASSERT_TRUE(network.drain(drain.name(), drained, true));
      while (!network.controller().state().is_up(6)) network.run_for(1ms);
      disks.push_back(store);

      store = disks[network.random.below(disks.size())];
      network.start_controller(store);
      for (int restarts = 0; restarts < 5; ++restarts) {
        const NodeId node = nodes[network.random.below(nodes.size())];
        if (network.random.chance(0.5)) network.nodes[node].disk.clear();
        network.start(node);
        network.run_for(scaled(10ms, network.random.unit()));
      }
    }
  }
}

}  // namespace
}  // namespace weft::controller_test
