// What the controller and its hosts cost the management network in the largest fabrics.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "core/control/encoding.h"
#include "core/control/last_paths.h"
#include "core/node/controller.h"
#include "core/topology/planner.h"
#include "unit/node/management_network.h"

namespace weft::controller_scale_test {
namespace {

constexpr NodeId kController = NodeId::controller();
constexpr NodeId kHost0 = NodeId::host(0);

TEST(ControllerScaleTest, ACrowdJoiningOneByOneCostsFewMessagesEach) {
  ManagementNetwork network({.leaves = 64, .spines = 32, .hosts_per_leaf = 32});
  network.settings.stall_allowance = 100ms;
  MemoryControlStore store;
  network.start_controller(store);
  for (const NodeId node : network.settings.shape.nodes()) {
    network.start(node);
    network.run_for(1ms);
  }
  network.run_for(1s);
  EXPECT_TRUE(network.controller().state().is_up(2048));
  EXPECT_LT(network.messages, 40 * 2048);
  EXPECT_LT(network.largest, 1400);
  fmt::print("joining: {} messages, {} bytes\n", network.messages, network.bytes);

  network.messages = network.bytes = 0;
  store = {};
  network.start_controller(store);
  network.run_for(500ms);
  EXPECT_TRUE(network.controller().state().is_up(2048));
  EXPECT_LT(network.messages, 5 * 2048);
  fmt::print("restart: {} messages, {} bytes\n", network.messages, network.bytes);
}

TEST(ControllerScaleTest, AHostWithAnEmptyDiskFindsTheOnlyOtherOneThatRuns) {
  ManagementNetwork network({.leaves = 64, .spines = 32, .hosts_per_leaf = 32});
  MemoryControlStore store;
  network.start_controller(store);
  network.start(kHost0);
  network.start(NodeId::host(1234));
  network.run_for(1s);
  const PathSet before = *network.paths(0);
  const Shape& shape = network.settings.shape;
  const size_t plan_bytes = write_plan(make_plan(network.topology, shape), shape).size();
  fmt::print("plan: {} bytes\n", plan_bytes);
  EXPECT_LT(plan_bytes, 6000);
  network.kill(kController);
  network.loss = 0.1;
  for (const bool knows_its_partner : {true, false}) {
    network.nodes[kHost0].disk.clear();
    network.start(kHost0);
    for (Duration spent{}; spent < (knows_its_partner ? 1s : 1h) && !network.paths(0);
         spent += 1ms) {
      if (knows_its_partner) network.nodes[kHost0].client->suggest_peer(1234);
      network.run_for(1ms);
    }
    ASSERT_TRUE(network.paths(0));
    EXPECT_EQ(network.paths(0)->to_leaf, before.to_leaf);
  }
}

TEST(ControllerScaleTest, EachOfSixteenThousandHostsTestsTwoCablesInEachPlaneThatRemains) {
  ManagementNetwork network({.leaves = 128, .spines = 128, .hosts_per_leaf = 128, .planes = 4});
  MemoryControlStore store;
  network.start_controller(store);
  const LeaderTerm& term = network.term();
  const std::set<Drain> plane = {{NodeId::plane(0), {}}};
  std::map<NodeId, int> tests;
  for (const auto& [cable, host] :
       term.cable_tests().owed(term, term.topology(), plane, network.now)) {
    ++tests[host];
  }
  EXPECT_EQ(tests.size(), 16384);
  EXPECT_TRUE(std::ranges::all_of(tests, [](const auto& each) { return each.second == 6; }));

  std::set<Link> unproved;
  for (const Port port : {1, 2, 3}) {
    EXPECT_FALSE(LastPaths(term, network.now, unproved).find_through(plane));
    unproved.insert(term.shape().link_from(NodeId::host(9999), port).reversed());
  }
  EXPECT_TRUE(LastPaths(term, network.now, unproved).find_through(plane));
}

TEST(ControllerScaleTest, EightThousandHostsFitOrdinaryPackets) {
  ManagementNetwork network({.leaves = 128, .spines = 16, .hosts_per_leaf = 64});
  MemoryControlStore store;
  network.start_controller(store);
  network.start_nodes();
  network.run_for(3ms);
  EXPECT_TRUE(network.controller().state().is_up(8192));
  EXPECT_LT(network.largest, 1400);
}

}  // namespace
}  // namespace weft::controller_scale_test
