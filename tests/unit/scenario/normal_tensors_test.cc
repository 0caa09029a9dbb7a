#include "lab/scenario/normal_tensors.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "core/collective/short_floats.h"

namespace weft::normal_tensors_test {
namespace {

constexpr int kRanks = 64;
constexpr size_t kLength = 20'001;
const NormalTensors kTensors(7, kRanks);

// Of `ranks` ranks from `first` on, by a tree that rounds at each of its nodes.
std::vector<uint16_t> tree_sum(int fan_in, int first = 0, int ranks = kRanks) {
  std::vector<uint16_t> result(kLength);
  if (ranks == 1) {
    kTensors.fill_input(result, first);
    return result;
  }
  std::vector<float> wide(kLength);
  for (int child = first; child < first + ranks; child += ranks / fan_in) {
    const std::vector<uint16_t> part = tree_sum(fan_in, child, ranks / fan_in);
    for (size_t index = 0; index < kLength; ++index) wide[index] += Bfloat16::widen(part[index]);
  }
  std::ranges::transform(wide, result.begin(), Bfloat16::narrow);
  return result;
}

SumError error_of(const std::vector<uint16_t>& sum) {
  SumError error;
  for (int rank = 0; rank < kRanks; ++rank) error += kTensors.error_in_share(sum, rank);
  return error;
}

TEST(NormalTensors, AllowThreeRoundingsButNotSix) {
  const SumError three = error_of(tree_sum(4));
  EXPECT_EQ(three.elements, kLength);
  EXPECT_EQ(three.outliers, 0);
  EXPECT_NEAR(three.squares / three.squares_of_one_rounding, 3, 0.3);
  EXPECT_FALSE(three.has_excess_rms());
  EXPECT_TRUE(error_of(tree_sum(2)).has_excess_rms());
}

TEST(NormalTensors, ShowSingleElementsThatAreFarOut) {
  std::vector<uint16_t> sum = tree_sum(kRanks);
  sum.front() = Bfloat16::narrow(NAN);
  sum.back() = Bfloat16::narrow(Bfloat16::widen(sum.back()) + 1);
  EXPECT_EQ(error_of(sum).outliers, 2);
}

}  // namespace
}  // namespace weft::normal_tensors_test
