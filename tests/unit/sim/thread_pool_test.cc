#include "lab/sim/thread_pool.h"

#include <gmock/gmock.h>

namespace weft::sim::thread_pool_test {
namespace {

TEST(ThreadPool, DoesEachItemOnceInEachRound) {
  std::vector<int> done(13);
  ThreadPool pool(5, 13, [&done](int item) { ++done[item]; });
  for (int round = 1; round <= 2000; ++round) {
    pool.run_round();
    ASSERT_THAT(done, testing::Each(round));
  }
}

}  // namespace
}  // namespace weft::sim::thread_pool_test
