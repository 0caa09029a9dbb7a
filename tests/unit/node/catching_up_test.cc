// A controller that starts with an old or empty disk, while the hosts that know better are out of
// reach.

#include <gmock/gmock.h>

#include "unit/node/management_network.h"

namespace weft::catching_up_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Shape kRoom{.leaves = 3, .spines = 3, .hosts_per_leaf = 1};
constexpr NodeId kController = NodeId::controller();
constexpr NodeId kBlank = NodeId::host(0);
constexpr NodeId kHost1 = NodeId::host(1);
constexpr NodeId kHost2 = NodeId::host(2);
constexpr Link kFirst = Link::up(0, 0);
constexpr Link kSecond = Link::up(1, 0);

Topology cabling(uint32_t version, std::optional<NodeId> without = {}) {
  Topology topology = Topology::fully_cabled(kRoom);
  if (without) topology.remove_node(*without);
  topology.set_version({.origin = 7, .number = version});
  return topology;
}

class CatchingUpTest : public testing::Test {
 protected:
  void SetUp() override {
    network.topology = cabling(1);
    network.start_controller(store);
    network.start(kBlank);
    network.run_for(1s);
    disks.push_back(store);  // It knows of one member.
    network.start_nodes({kBlank});
    network.run_for(1s);
    disks.push_back(store);
    ASSERT_TRUE(network.drain(kFirst.name()));
    network.run_for(1s);
    ASSERT_THAT(hosts_behind(), IsEmpty());
  }

  // Only a host with an empty disk can hear the controller.
  void restart_in_the_dark(const MemoryControlStore& disk) {
    network.cut_off = {kHost1, kHost2};
    network.nodes[kBlank].disk.clear();
    network.start(kBlank);
    store = disk;
    network.start_controller(store);
    network.run_for(10s);
  }

  void reconnect() {
    network.cut_off = {};
    network.run_for(3s);
  }

  Status apply(const Topology& topology) {
    const Status status = network.term().set_topology(topology, /*force=*/false, network.now);
    network.settle(kController);
    network.run_for(1s);
    return status;
  }

  std::vector<NodeId> hosts_behind() {
    return network.term().hosts_behind(network.term().config().version);
  }

  void expect_drained_everywhere(const std::vector<Link>& links) {
    for (int host = 0; host < kRoom.hosts(); ++host) EXPECT_EQ(network.paths(host)->drained, links);
    EXPECT_THAT(hosts_behind(), IsEmpty());
  }

  MemoryControlStore store{ControlStore::kNewFabric};
  std::vector<MemoryControlStore> disks{1};
  ManagementNetwork network{kRoom};
};

class CatchingUpFromAnyDiskTest : public CatchingUpTest, public testing::WithParamInterface<int> {
 protected:
  const MemoryControlStore& disk() const { return disks[GetParam()]; }
};

INSTANTIATE_TEST_SUITE_P(EmptyOldestAndOld, CatchingUpFromAnyDiskTest, testing::Range(0, 3));

TEST_P(CatchingUpFromAnyDiskTest, ANewDrainIsNotConfirmedAndErasesNoOther) {
  restart_in_the_dark(disk());
  ASSERT_TRUE(network.drain(kSecond.name()));
  network.run_for(1s);
  EXPECT_THAT(hosts_behind(), ElementsAre(kHost1, kHost2));
  reconnect();
  expect_drained_everywhere({kFirst, kSecond});
}

TEST_P(CatchingUpFromAnyDiskTest, AConfirmedDrainOutlivesASecondRestart) {
  restart_in_the_dark(disk());
  ASSERT_TRUE(network.drain(kSecond.name()));
  network.run_for(1s);
  network.start_controller(store);
  network.run_for(10s);
  reconnect();
  EXPECT_THAT(network.paths(0)->drained, testing::Contains(kFirst));
}

TEST_P(CatchingUpFromAnyDiskTest, HostsThatRestartTakeNoOlderDrainsFromTheirPeers) {
  restart_in_the_dark(disk());
  network.cut_off = {kController};
  network.start(kHost1);
  network.start(kHost2);
  network.run_for(3s);
  reconnect();
  expect_drained_everywhere({kFirst});
}

TEST_P(CatchingUpFromAnyDiskTest, AVersionOfAnotherTermConfirmsNothing) {
  restart_in_the_dark(disk());
  ASSERT_TRUE(network.drain(kSecond.name()));
  const uint64_t version = network.term().config().version;
  network.cut_off = {};
  for (int step = 0; step < 100'000 && !network.term().hosts_behind(version).empty(); ++step) {
    network.run_for(100us);
  }
  for (int host = 0; host < kRoom.hosts(); ++host) {
    EXPECT_THAT(network.paths(host)->drained, ElementsAre(kFirst, kSecond));
  }
}

TEST_P(CatchingUpFromAnyDiskTest, NoCablingIsAppliedOverOneThatItMayHaveMissed) {
  ASSERT_TRUE(apply(cabling(2, NodeId::spine(2))));
  restart_in_the_dark(disk());
  const Status applied = apply(cabling(2, NodeId::spine(1)));
  ASSERT_FALSE(applied);
  EXPECT_THAT(applied.error().message, HasSubstr("too few hosts"));
  reconnect();
  EXPECT_EQ(network.term().topology(), cabling(2, NodeId::spine(2)));
}

TEST_F(CatchingUpTest, OrdersThatADeadMemberNeverConfirmsAreKeptInOrder) {
  network.kill(kHost2);
  for (const Link link : {kSecond, kFirst}) {
    network.start_controller(store);
    network.run_for(10s);
    ASSERT_TRUE(network.drain(link.name(), link == kSecond));
    network.run_for(1s);
  }
  store = disks.back();
  network.start_controller(store);
  network.start(kHost2);
  network.run_for(3s);
  expect_drained_everywhere({kSecond});
}

TEST_F(CatchingUpTest, ACablingThatNobodyAppliedWaitsForTheHostsThatMayKnowBetter) {
  network.topology = cabling(2, NodeId::spine(2));
  restart_in_the_dark({});
  EXPECT_FALSE(network.controller().state().serving);
  EXPECT_FALSE(network.controller().store_health()) << "it says why";
  reconnect();
  EXPECT_EQ(network.term().topology(), cabling(1));
}

TEST_F(CatchingUpTest, AFileWithTheNumberOfTheCablingInForceDoesNotReplaceIt) {
  ASSERT_TRUE(apply(cabling(2, NodeId::spine(2))));
  network.topology = cabling(2, NodeId::spine(1));
  for (const MemoryControlStore& disk : {MemoryControlStore(store), MemoryControlStore()}) {
    store = disk;
    network.start_controller(store);
    network.run_for(3s);
    EXPECT_EQ(network.term().topology(), cabling(2, NodeId::spine(2)));
    EXPECT_TRUE(network.controller().state().is_up(3));
  }
}

TEST_F(CatchingUpTest, AHostThatDiesAfterItsFirstAnswerDoesNotKeepTheCablingFromIt) {
  ASSERT_TRUE(apply(cabling(2, NodeId::spine(2))));
  network.tap = [&](const ControlMessage& message) {
    if (unwrap(message)->poll().wants_plan() && network.cut_off.empty()) {
      network.cut_off = {message.to};
    }
  };
  store = disks.back();
  network.start_controller(store);
  network.run_for(10s);
  EXPECT_TRUE(network.controller().state().is_up(2));
  EXPECT_EQ(network.term().topology(), cabling(2, NodeId::spine(2)));
}

}  // namespace
}  // namespace weft::catching_up_test
