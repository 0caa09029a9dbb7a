#include "client/copiers.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>
#include <vector>

namespace weft::clients::copiers_test {
namespace {

constexpr size_t kPlenty = 1 << 30;

TEST(Copiers, RunEveryTaskOnceAndSeveralAtATime) {
  Copiers copiers;
  const Copiers::Team team{&copiers, 3};
  for (int batch = 0; batch < 20; ++batch) {
    std::latch all_have_one(4);
    std::vector<int> runs(100);
    EXPECT_TRUE(team.run(runs.size(), kPlenty, [&](size_t index) {
      if (index < 4) all_have_one.arrive_and_wait();
      ++runs[index];
      return true;
    }));
    EXPECT_EQ(runs, std::vector<int>(100, 1));
  }
}

// The caller goes on to restore an input, or to give the memory back.
TEST(Copiers, ReturnFromAFailureOnlyWhenNoTaskRuns) {
  Copiers copiers;
  const std::thread::id caller = std::this_thread::get_id();
  std::latch both_have_one(2);
  std::atomic<int> finished = 0;
  EXPECT_FALSE((Copiers::Team{&copiers, 1}.run(1000, kPlenty, [&](size_t) {
    both_have_one.arrive_and_wait();
    if (std::this_thread::get_id() != caller)
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    ++finished;
    return false;
  })));
  EXPECT_EQ(finished, 2);
}

}  // namespace
}  // namespace weft::clients::copiers_test
