#include "core/topology/shape.h"

#include <gtest/gtest.h>

namespace weft {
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

TEST(NodeId, ReadsTheNamesThatItWrites) {
  for (const char* name : {"host2047", "leaf0", "spine31", "controller", "controller2"}) {
    EXPECT_EQ(NodeId::parse(name)->name(), name);
  }
  for (const char* name : {"", "host", "host-1", "leaf3x", "spine4096", "rack1"}) {
    EXPECT_FALSE(NodeId::parse(name));
  }
}

}  // namespace
}  // namespace weft
