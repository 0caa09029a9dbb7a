#include "core/base/prefetcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace weft::prefetcher_test {
namespace {

// A binary tree in an array, as in a heap.
struct Node {
  size_t index;
  const std::vector<Node>* tree;
  std::vector<size_t>* visited;

  void prefetch(Prefetcher& prefetcher) const {
    visited->push_back(index);
    for (const size_t child : {2 * index + 1, 2 * index + 2}) {
      if (child < tree->size()) prefetcher.follow((*tree)[child]);
    }
  }
};

TEST(Prefetcher, GoesBreadthFirstAndThenForgets) {
  std::vector<size_t> visited;
  std::vector<Node> tree(7);
  for (size_t index = 0; index < tree.size(); ++index) tree[index] = {index, &tree, &visited};
  Prefetcher prefetcher;
  prefetcher.follow(tree.front());
  prefetcher.run();
  prefetcher.run();
  EXPECT_THAT(visited, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6));
}

TEST(Prefetcher, FollowsASharedObjectOnceInEachRun) {
  std::vector<size_t> visited;
  std::vector<Node> tree(1);
  tree.front() = {0, &tree, &visited};
  Prefetcher prefetcher;
  for (int run = 1; run <= 2; ++run) {
    prefetcher.follow_once(tree.front());
    prefetcher.follow_once(tree.front());
    prefetcher.run();
    EXPECT_THAT(visited, testing::SizeIs(run));
  }
}

}  // namespace
}  // namespace weft::prefetcher_test
