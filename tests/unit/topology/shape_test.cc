#include "core/topology/shape.h"

#include <gtest/gtest.h>

namespace weft::shape_test {
namespace {

constexpr Shape kShape{.leaves = 3, .spines = 2, .hosts_per_leaf = 5};

TEST(Shape, EveryPortLeadsToANeighbourThatLeadsBack) {
  for (NodeId node : {NodeId::host(14), NodeId::leaf(1), NodeId::spine(1)}) {
    for (Port port = 0; port < kShape.ports(node); ++port) {
      const NodeId other = kShape.neighbour(node, port);
      EXPECT_EQ(kShape.port_towards(node, other), port);
      EXPECT_TRUE(kShape.contains(Link{other, node}));
    }
  }
}

TEST(Shape, HasNoLinkBetweenStrangers) {
  EXPECT_FALSE(kShape.contains(Link{NodeId::leaf(0), NodeId::host(5)}));
  EXPECT_FALSE(kShape.contains(Link{NodeId::leaf(0), NodeId::leaf(1)}));
  EXPECT_FALSE(kShape.contains(Link::up(0, 2)));
  EXPECT_FALSE(kShape.contains(Link::up(3, 0)));
  EXPECT_FALSE(kShape.contains(Link{NodeId::controller(), NodeId::spine(0)}));
}

constexpr Shape kPlanes{.leaves = 3, .spines = 2, .hosts_per_leaf = 5, .planes = 3};

TEST(Shape, NumbersSwitchesThroughAllPlanes) {
  EXPECT_EQ(kPlanes.nodes().size(), 9 + 6 + 15);
  EXPECT_EQ(kPlanes.rack_of(7), 1);
  EXPECT_EQ(kPlanes.leaf_of(7, 0), kShape.leaf_of(7, 0));
  EXPECT_EQ(kPlanes.neighbour(NodeId::host(7), 2), NodeId::leaf(7));
  EXPECT_EQ(kPlanes.neighbour(NodeId::leaf(7), 0), NodeId::host(5));
  EXPECT_EQ(kPlanes.neighbour(NodeId::leaf(7), 5), NodeId::spine(4));
  EXPECT_EQ(kPlanes.neighbour(NodeId::spine(3), 2), NodeId::leaf(5));
  EXPECT_FALSE(kPlanes.contains(NodeId::leaf(9)));
  EXPECT_FALSE(kPlanes.contains(NodeId::spine(6)));
}

TEST(Shape, CablesJoinARackToItsLeavesAndSwitchesOnlyWithinAPlane) {
  const auto leads_up = [](NodeId low, NodeId high) {
    if (low.is_host()) return high.is_leaf() && high.index() % 3 == low.index() / 5;
    return low.is_leaf() && high.is_spine() && high.index() / 2 == low.index() / 3;
  };
  Shape with_strangers = kPlanes;
  ++with_strangers.planes;
  ++with_strangers.hosts_per_leaf;
  for (const NodeId node : kPlanes.nodes()) {
    int cables = 0;
    for (const NodeId other : with_strangers.nodes()) {
      const Port port = kPlanes.port_towards(node, other);
      ASSERT_EQ(port != kNoPort,
                kPlanes.contains(other) && (leads_up(node, other) || leads_up(other, node)))
          << node.name() << " " << other.name();
      if (port == kNoPort) continue;
      EXPECT_EQ(kPlanes.neighbour(node, port), other);
      ++cables;
    }
    EXPECT_EQ(cables, kPlanes.ports(node));
  }
}

TEST(NodeId, ReadsTheNamesThatItWrites) {
  for (const char* name : {"host2047", "leaf0", "spine31", "controller", "controller2"}) {
    EXPECT_EQ(NodeId::parse(name)->name(), name);
  }
  for (const char* name : {"", "host", "host-1", "leaf3x", "spine4096", "rack1"}) {
    EXPECT_FALSE(NodeId::parse(name));
  }
}

}  // namespace
}  // namespace weft::shape_test
