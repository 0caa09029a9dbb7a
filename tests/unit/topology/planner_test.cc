#include "core/topology/planner.h"

#include <gmock/gmock.h>

namespace weft::planner_test {
namespace {

TEST(Planner, LoadsALeafsUplinksEvenlyHoweverFewPathsAreInUse) {
  constexpr Shape kShape{.leaves = 6, .spines = 8, .hosts_per_leaf = 16};
  for (int in_use = 1; in_use <= kShape.spines; ++in_use) {
    std::vector<int> users(kShape.spines);
    for (int position = 0; position < kShape.hosts_per_leaf; ++position) {
      const PathSet paths = plan_paths(kShape, kShape.host_at(0, position));
      const int destination = 1 + position % 5;
      for (int index = 0; index < in_use; ++index)
        ++users[paths.to_leaf.list(destination)[index].id];
    }
    EXPECT_THAT(users, testing::Each(2 * in_use));
  }
}

std::vector<PathId> ids_of(const std::vector<Path>& paths) {
  std::vector<PathId> ids;
  for (const Path& path : paths) ids.push_back(path.id);
  return ids;
}

TEST(Planner, NamesEverySpineOnceForEachOtherLeaf) {
  const PathSet paths = plan_paths({.leaves = 2, .spines = 5, .hosts_per_leaf = 3}, 4);
  EXPECT_THAT(ids_of(paths.to_leaf.list(0)), testing::UnorderedElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(paths.to_leaf.list(1), testing::IsEmpty());
}

TEST(Planner, FollowsTheCablesAndBalancesTheUplinksThatAreLeft) {
  constexpr Shape kShape{.leaves = 3, .spines = 4, .hosts_per_leaf = 4};
  Topology topology = Topology::fully_cabled(kShape);
  topology.remove_cable(NodeId::leaf(0), NodeId::spine(1));
  topology.remove_cable(NodeId::leaf(1), NodeId::spine(3));
  for (const HostId host : {8, 11}) {
    topology.remove_cable(NodeId::host(host), NodeId::leaf(2));
    topology.add_cable(NodeId::host(host), NodeId::leaf(0));
  }
  const PathPlan plan = make_plan(topology, kShape);

  std::vector<int> first_choices(kShape.spines);
  for (const HostId host : {0, 1, 2, 3, 8, 11}) {
    const PathSet paths = plan.paths_of(host, kShape);
    EXPECT_EQ(paths.leaf_of[11], 0);
    EXPECT_THAT(ids_of(paths.to_leaf.list(1)), testing::UnorderedElementsAre(0, 2));
    ++first_choices[paths.to_leaf.list(2).front().id];
  }
  EXPECT_THAT(first_choices, testing::ElementsAre(2, 0, 2, 2));
}

void expect_single_paths_as_listed(const PathLists& lists) {
  for (size_t leaf = 0; leaf < lists.size(); ++leaf) {
    const std::vector<Path> paths = lists.list(leaf);
    ASSERT_EQ(lists.count(leaf), paths.size());
    for (size_t index = 0; index < paths.size(); ++index) {
      EXPECT_EQ(lists.at(leaf, index), paths[index]);
    }
    for (PathId id = 0; id < 10; ++id) {
      const auto listed = std::ranges::find(paths, id, &Path::id);
      EXPECT_EQ(lists.find(leaf, id),
                listed == paths.end() ? std::nullopt : std::optional(*listed));
    }
  }
}

TEST(Planner, GivesSinglePathsAsItListsThem) {
  constexpr Shape kShape{.leaves = 4, .spines = 4, .hosts_per_leaf = 2, .planes = 2};
  Topology topology = Topology::fully_cabled(kShape);
  topology.remove_cable(NodeId::leaf(5), NodeId::spine(6));
  const PathLists lists = make_plan(topology, kShape).paths_of(1, kShape, 1).to_leaf;
  EXPECT_EQ(lists.count(5), 3);
  EXPECT_EQ(lists.count(6), 4);
  expect_single_paths_as_listed(lists);
  expect_single_paths_as_listed(plan_paths(Shape::hashed(3, 2, 5), 0).to_leaf);
}

TEST(Planner, GivesEachPlaneItsOwnPaths) {
  constexpr Shape kShape{.leaves = 2, .spines = 2, .hosts_per_leaf = 2, .planes = 3};
  Topology topology = Topology::fully_cabled(kShape);
  topology.remove_cable(NodeId::host(3), NodeId::leaf(3));
  PathPlan plan = make_plan(topology, kShape);
  EXPECT_EQ(plan.topology(), topology);

  const PathSet paths = plan.paths_of(0, kShape, 1);
  EXPECT_THAT(paths.leaf_of, testing::ElementsAre(2, 2, 3, kNoLeaf));
  EXPECT_THAT(ids_of(paths.to_leaf.list(3)), testing::UnorderedElementsAre(2, 3));
  EXPECT_THAT(paths.to_leaf.list(1), testing::IsEmpty());
  EXPECT_EQ(plan.paths_of(3, kShape, 1).to_leaf, PathLists(kShape.all_leaves()));

  PathPlan in_two_racks = plan;
  in_two_racks.leaves[2].hosts.push_back(3);
  EXPECT_FALSE(in_two_racks.is_valid(kShape));
  plan.leaves[0].routes = plan.leaves[2].routes;
  EXPECT_FALSE(plan.is_valid(kShape));
}

}  // namespace
}  // namespace weft::planner_test
