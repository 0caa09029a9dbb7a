// A drain must leave a path that delivers, also where hosts know only the path and not the link.

#include <gmock/gmock.h>

#include "unit/node/management_network.h"

namespace weft::last_path_test {
namespace {

class LastPathTest : public testing::Test {
 protected:
  void SetUp() override {
    network.start_controller(store);
    network.start_nodes();
    network.run_for(10ms);
  }

  // Each leaf has one host, of the same number.
  void report_silent(int from, int spine, int to) {
    auto& path = *network.nodes[NodeId::host(from)].telemetry.add_silent_paths();
    for (const NodeId node : {NodeId::leaf(from), NodeId::spine(spine), NodeId::leaf(to)}) {
      path.add_switches(node.bits());
    }
    network.term().refresh(network.now);
    network.settle(NodeId::controller());
    network.run_for(100ms);
  }

  MemoryControlStore store{ControlStore::kNewFabric};
  ManagementNetwork network{{.leaves = 3, .spines = 2, .hosts_per_leaf = 1}};
};

TEST_F(LastPathTest, ASilentPathIsNoWayRound) {
  report_silent(0, 0, 1);
  ASSERT_FALSE(network.drain("spine1"));
  EXPECT_TRUE(network.drain("spine0"));
}

TEST_F(LastPathTest, NorIsAPathThatSharesALinkWithOne) {
  report_silent(0, 0, 1);
  ASSERT_FALSE(network.drain("spine1>leaf2"));
  EXPECT_TRUE(network.drain("leaf1>spine1"));
}

TEST_F(LastPathTest, AmongSuspectsTheLastThatIsNotSilentStays) {
  report_silent(0, 0, 1);
  report_silent(2, 1, 1);
  EXPECT_FALSE(network.drain("spine1>leaf1"));
}

TEST_F(LastPathTest, AmongSilentPathsTheLastStays) {
  report_silent(0, 0, 1);
  report_silent(0, 1, 1);
  ASSERT_TRUE(network.drain("spine0", /*drained=*/true, /*force=*/true));
  EXPECT_FALSE(network.drain("spine1"));
}

}  // namespace
}  // namespace weft::last_path_test
