#include "core/transport/turns.h"

#include <gtest/gtest.h>

#include <vector>

namespace weft::turns_test {
namespace {

// The parameter is the number of groups that the operations belong to.
class TurnsOfACrowd : public testing::TestWithParam<size_t> {};

TEST_P(TurnsOfACrowd, CostLittleWhileAllDeclineAndThenReachEveryone) {
  constexpr size_t kOperations = 4000;
  // Turns knows an operation only by its address.
  std::vector<std::max_align_t> places(kOperations);
  Turns turns;
  for (size_t index = 0; index < kOperations; ++index) {
    const Request request{.id = {index % GetParam()},
                          .participants = reinterpret_cast<Participants*>(places.data())};
    turns.add(reinterpret_cast<Operation&>(places[index]), request);
  }
  size_t offers = 0;
  const auto decline = [&](Operation&) {
    ++offers;
    return LinkUse{Use::kDeclined};
  };
  for (int packet = 0; packet < 100; ++packet) ASSERT_FALSE(turns.offer(decline, nullptr));
  EXPECT_LT(offers, 2 * kOperations);

  Operation* taker = nullptr;
  const auto take = [&](Operation& operation) {
    taker = &operation;
    return LinkUse{Use::kSentData, 1};
  };
  while (turns.offer(take, nullptr)) turns.remove(*taker);
  EXPECT_TRUE(turns.empty());
}

INSTANTIATE_TEST_SUITE_P(InOneGroupOrInMany, TurnsOfACrowd, testing::Values(1, 4000));

}  // namespace
}  // namespace weft::turns_test
