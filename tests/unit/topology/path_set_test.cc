#include "core/topology/path_set.h"

#include <gmock/gmock.h>

namespace weft {
namespace {

TEST(PathSet, LoadsALeafsUplinksEvenlyHoweverFewPathsAreInUse) {
  constexpr Shape kShape{.leaves = 6, .spines = 8, .hosts_per_leaf = 16};
  for (int in_use = 1; in_use <= kShape.spines; ++in_use) {
    std::vector<int> users(kShape.spines);
    for (int position = 0; position < kShape.hosts_per_leaf; ++position) {
      const PathSet paths = plan_paths(kShape, kShape.host_at(0, position));
      const int destination = 1 + position % 5;
      for (int index = 0; index < in_use; ++index) ++users[paths.spines_to[destination][index]];
    }
    EXPECT_THAT(users, testing::Each(2 * in_use));
  }
}

TEST(PathSet, NamesEverySpineOnceForEachOtherLeaf) {
  const PathSet paths = plan_paths({.leaves = 2, .spines = 5, .hosts_per_leaf = 3}, 4);
  EXPECT_THAT(paths.spines_to[0], testing::UnorderedElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(paths.spines_to[1], testing::IsEmpty());
}

}  // namespace
}  // namespace weft
