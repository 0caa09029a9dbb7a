#include "lab/sim/crew.h"

#include <gmock/gmock.h>

namespace weft::sim {
namespace {

TEST(Crew, DoesEachItemOnceInEachRound) {
  std::vector<int> done(13);
  Crew crew(5, 13, [&done](int item) { ++done[item]; });
  for (int round = 1; round <= 2000; ++round) {
    crew.run_round();
    ASSERT_THAT(done, testing::Each(round));
  }
}

}  // namespace
}  // namespace weft::sim
