#include <gmock/gmock.h>

#include "unit/node/management_network.h"

namespace weft::recabling_test {
namespace {

using testing::HasSubstr;

constexpr Shape kRoom{.leaves = 3, .spines = 3, .hosts_per_leaf = 2};
constexpr NodeId kController = NodeId::controller();

Topology cabling(uint32_t version, const std::vector<NodeId>& without, uint32_t origin = 7) {
  Topology topology = Topology::fully_cabled(kRoom);
  for (const NodeId node : without) topology.remove_node(node);
  for (const NodeId host : topology.hosts()) {
    topology.set_label(host, {"gpu-" + host.name(), "10.0.0.1"});
  }
  topology.set_version({origin, version});
  return topology;
}

// The fabric starts without leaf2, whose hosts 4 and 5 are running all the same.
class RecablingTest : public testing::Test {
 protected:
  void SetUp() override {
    network.topology = first;
    const Topology all = cabling(1, {});
    for (const NodeId host : all.hosts())
      network.settings.host_keys.push_back(all.label_of(host).key());
    network.start_controller(store);
    network.start_nodes();
    network.run_for(20ms);
    ASSERT_TRUE(network.controller().state().is_up(4));
    ASSERT_FALSE(network.paths(4));
  }

  Status apply(const Topology& topology, bool force = false) {
    const Status status = network.term().set_topology(topology, force, network.now);
    network.settle(kController);
    return status;
  }

  void restart_controller(const MemoryControlStore& disk) {
    network.kill(kController);
    store = disk;
    network.start_controller(store);
    network.run_for(3s);
  }

  void expect_in_force(const Topology& topology) {
    EXPECT_EQ(network.term().topology(), topology);
    EXPECT_TRUE(network.controller().state().is_up(static_cast<int>(topology.hosts().size())));
    for (const NodeId host : topology.hosts()) {
      ASSERT_TRUE(network.paths(host.index())) << host.name();
      const PathSet& paths = *network.paths(host.index());
      EXPECT_EQ(paths.labels, topology.labels());
      for (const Link cable : Topology::fully_cabled(kRoom).cables()) {
        EXPECT_EQ(paths.has_link(cable), topology.has_cable(cable.from, cable.to)) << cable.name();
      }
    }
  }

  const Topology first = cabling(1, {NodeId::leaf(2)});
  const Topology second = cabling(2, {NodeId::spine(0)});
  MemoryControlStore store{ControlStore::kNewFabric};
  ManagementNetwork network{kRoom};
};

TEST_F(RecablingTest, HostsLearnOfANewLeafAndLoseASpine) {
  ASSERT_TRUE(apply(second));
  network.run_for(100ms);
  expect_in_force(second);
  EXPECT_TRUE(network.paths(0)->members[5]);
  EXPECT_TRUE(apply(second));
}

TEST_F(RecablingTest, AControllerWithOldFilesAndAnOldOrEmptyDiskLearnsTheCablingFromHosts) {
  const MemoryControlStore old_disk = store;
  ASSERT_TRUE(apply(second));
  network.run_for(100ms);
  network.loss = 0.2;
  for (const MemoryControlStore& disk : {old_disk, MemoryControlStore()}) {
    restart_controller(disk);
    expect_in_force(second);
  }
}

TEST_F(RecablingTest, ItsDiskIsEnoughIfNoHostHadHeard) {
  network.cut_off = {kController};
  ASSERT_TRUE(apply(second));
  network.cut_off = {};
  restart_controller(MemoryControlStore(store));
  expect_in_force(second);
}

TEST_F(RecablingTest, OneLateHostIsEnough) {
  const MemoryControlStore old_disk = store;
  for (int host = 1; host < kRoom.hosts(); ++host) network.cut_off.insert(NodeId::host(host));
  ASSERT_TRUE(apply(second));
  network.run_for(100ms);
  network.cut_off = {NodeId::host(0)};
  restart_controller(old_disk);
  EXPECT_EQ(network.term().topology(), first);
  network.cut_off = {};
  network.run_for(3s);
  expect_in_force(second);
}

TEST_F(RecablingTest, ARestartDoesNotApplyFilesThatNoOperatorHasApplied) {
  network.topology = second;
  for (const MemoryControlStore& disk : {MemoryControlStore(store), MemoryControlStore()}) {
    restart_controller(disk);
    expect_in_force(first);
  }
}

TEST_F(RecablingTest, AControllerWithoutTheFileKeepsTheCablingInForce) {
  ASSERT_TRUE(apply(second));
  network.run_for(100ms);
  network.topology = Topology::fully_cabled(kRoom);
  for (const MemoryControlStore& disk : {MemoryControlStore(store), MemoryControlStore()}) {
    restart_controller(disk);
    expect_in_force(second);
  }
}

TEST_F(RecablingTest, AGridThatWasGuessedGivesWayToAHostThatAnswersLate) {
  network.topology = Topology::fully_cabled(kRoom);
  for (const NodeId host : first.hosts()) network.cut_off.insert(host);
  // Host 4 has never joined, and has no file either.
  network.settings.host_keys.clear();
  network.start(NodeId::host(4));
  restart_controller(MemoryControlStore());
  ASSERT_TRUE(network.term().is_serving());
  network.cut_off.clear();
  network.run_for(5s);
  EXPECT_EQ(network.term().topology(), first);
}

TEST_F(RecablingTest, ANewFabricIgnoresTheCablingOnAnEarlierOnesDisks) {
  ASSERT_TRUE(apply(second));
  network.run_for(100ms);
  network.topology = cabling(1, {NodeId::spine(2)}, /*origin=*/8);
  restart_controller(MemoryControlStore(store));
  expect_in_force(network.topology);
}

TEST_F(RecablingTest, ANewSpineDoesNotInheritTheDrainsOfItsNumber) {
  ASSERT_TRUE(network.drain("spine0"));
  ASSERT_TRUE(network.drain("leaf1-spine0"));
  ASSERT_TRUE(network.drain("leaf1>spine1"));
  ASSERT_TRUE(apply(second));
  ASSERT_TRUE(apply(cabling(3, {})));
  network.run_for(100ms);
  EXPECT_THAT(network.paths(0)->drained, testing::ElementsAre(Link::up(1, 1)));
}

TEST_F(RecablingTest, RefusesANewLeafWhoseOnlySpineIsDrained) {
  ASSERT_TRUE(network.drain("spine0"));
  Topology next = cabling(2, {});
  for (const int spine : {1, 2}) next.remove_cable(NodeId::leaf(2), NodeId::spine(spine));
  const Status applied = apply(next);
  ASSERT_FALSE(applied);
  EXPECT_THAT(applied.error().message, HasSubstr("from leaf0 to leaf2 would be drained"));
  ASSERT_TRUE(network.drain("spine0", false));
  EXPECT_TRUE(apply(next));
}

TEST_F(RecablingTest, AHostThatIsGivenAnothersNumberHasNotJoined) {
  const NodeId host = NodeId::host(1);
  network.kill(host);
  Topology next = cabling(2, {NodeId::leaf(2)});
  next.set_label(host, {"newcomer", "10.0.0.1"});
  ASSERT_TRUE(apply(next, /*force=*/true));
  network.run_for(100ms);
  EXPECT_FALSE(network.paths(0)->members[1]);
  EXPECT_FALSE(network.term().liveness(host).has_answered);
}

TEST_F(RecablingTest, RefusesAnOldVersionARunningHostsRemovalAndALastPath) {
  EXPECT_THAT(apply(cabling(1, {})).error().message,
              HasSubstr("version 1 of the cabling is in force"));
  EXPECT_THAT(apply(cabling(2, {NodeId::host(1)})).error().message,
              HasSubstr("host1, or its number"));
  EXPECT_FALSE(apply(cabling(2, Topology::fully_cabled(kRoom).leaves()), /*force=*/true));
  ASSERT_TRUE(network.drain("spine0"));
  EXPECT_THAT(apply(cabling(2, {NodeId::spine(1), NodeId::spine(2)})).error().message,
              HasSubstr("last healthy path from leaf0 to leaf1"));
  network.run_for(100ms);
  expect_in_force(first);

  const Topology smaller = cabling(2, {NodeId::host(1)});
  ASSERT_TRUE(apply(smaller, /*force=*/true));
  network.run_for(100ms);
  expect_in_force(smaller);
  EXPECT_FALSE(network.paths(0)->members[1]);
}

}  // namespace
}  // namespace weft::recabling_test
