// Daemons that hold the fabric's key, and are not its hosts.

#include <gtest/gtest.h>

#include "core/control/mismatches.h"
#include "unit/node/management_network.h"

namespace weft::strangers_test {
namespace {

constexpr Shape kShape{.leaves = 3, .spines = 2, .hosts_per_leaf = 1};
constexpr NodeId kStranger = NodeId::host(2);

class StrangersTest : public testing::Test {
 protected:
  StrangersTest() {
    network_.settings.fabric_id = 0xa;
    network_.topology.set_version({.origin = 7, .number = 1});
    network_.start_controller(store_);
    network_.start_nodes({kStranger});
    network_.run_for(3s);
  }

  // As a daemon of release 0.4.0 or earlier, which may be of any fabric.
  void start_nameless() {
    network_.cut_off = {kStranger};
    network_.tap = [this](const ControlMessage& message) {
      if (message.from != kStranger && message.to != kStranger) return;
      pb::Envelope envelope = *unwrap(message);
      envelope.clear_fabric_id();
      network_.inject(wrap(envelope, message.from, message.to));
    };
    start_stranger();
  }

  void start_stranger() {
    network_.start(kStranger);
    network_.run_for(5s);
  }

  void apply(Topology topology, uint32_t version) {
    topology.set_version({.origin = 7, .number = version});
    ASSERT_TRUE(network_.term().set_topology(topology, /*force=*/true, network_.now));
    network_.settle(NodeId::controller());
    network_.run_for(3s);
  }

  MemoryControlStore store_{ControlStore::kNewFabric};
  ManagementNetwork network_{kShape};
};

TEST_F(StrangersTest, ANamelessDaemonGetsNoPathsAndIsNamed) {
  start_nameless();
  EXPECT_FALSE(network_.paths(2));
  EXPECT_FALSE(network_.term().config().has_member(2));
  EXPECT_EQ(describe_mismatch(network_.term(), kStranger, network_.now), kNamesNoFabric);
}

TEST_F(StrangersTest, AHostThatNoDrainWaitsForTakesNoPathsFromAPeer) {
  network_.paused = {NodeId::controller()};
  start_stranger();
  ASSERT_TRUE(network_.term().hosts_behind(network_.term().config().version).empty());
  EXPECT_FALSE(network_.paths(2));
}

TEST_F(StrangersTest, AHostThatWasReplacedWhileDeadUsesNoPathsUntilItIsPutBack) {
  start_stranger();
  network_.kill(kStranger);
  Topology replaced = network_.topology;
  replaced.set_label(kStranger, {"successor"});
  apply(replaced, 2);

  // What is sent to its number goes to the successor's address.
  network_.cut_off = {kStranger};
  network_.tap = [this](const ControlMessage& message) {
    if (message.from == kStranger || message.may_be_elsewhere) network_.inject(message);
  };
  start_stranger();
  EXPECT_FALSE(network_.paths(2));
  EXPECT_FALSE(network_.nodes[kStranger].client->admissibility());

  network_.cut_off = {};
  network_.tap = {};
  apply(network_.topology, 3);
  EXPECT_TRUE(network_.paths(2));
  EXPECT_TRUE(network_.nodes[kStranger].client->admissibility());
}

}  // namespace
}  // namespace weft::strangers_test
