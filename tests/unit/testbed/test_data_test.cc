#include "lab/testbed/test_data.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "core/base/random.h"

namespace weft::testbed::test_data_test {
namespace {

std::vector<float> sum_of(const Tensors& tensors, const std::vector<int>& ranks, size_t length) {
  std::vector<float> sum(length);
  std::vector<float> input(length);
  for (int rank : ranks) {
    tensors.fill_input(input, rank);
    for (size_t index = 0; index < length; ++index) sum[index] += input[index];
  }
  return sum;
}

TEST(Tensors, SumExactlyInAnyOrderEvenAtFullSize) {
  std::vector<int> ranks(2048 * 8);
  std::iota(ranks.begin(), ranks.end(), 0);
  const Tensors tensors(7, static_cast<int>(ranks.size()));
  Random(1).shuffle(ranks);
  EXPECT_TRUE(tensors.is_sum(sum_of(tensors, ranks, 101)));
}

TEST(Tensors, ShowEveryKindOfWrongSum) {
  constexpr size_t kLength = 10001;
  const Tensors tensors(7, 4);
  std::vector<float> sum = sum_of(tensors, {0, 1, 2, 3}, kLength);
  EXPECT_TRUE(tensors.is_sum(sum));
  EXPECT_FALSE(tensors.is_sum(sum_of(tensors, {0, 1, 3}, kLength)));
  EXPECT_FALSE(tensors.is_sum(sum_of(tensors, {0, 1, 2, 2, 3}, kLength)));
  EXPECT_FALSE(tensors.is_sum(sum_of(tensors, {0, 1, 1, 3}, kLength)));
  EXPECT_FALSE(Tensors(8, 4).is_sum(sum));
  sum.back() += 1;
  EXPECT_FALSE(tensors.is_sum(sum));
}

// Machines with different vector instructions check each other's tensors.
TEST(Tensors, HoldTheSameNoiseAtEveryLengthAndCheckEveryElement) {
  const auto noise = [](int rank, size_t index) {
    return static_cast<int>(mix(mix(7, rank) + index / 2) >> 32 * (index % 2) & ((1 << 22) - 1));
  };
  const Tensors tensors(7, 4);
  for (size_t length = 1; length < 70; ++length) {
    std::vector<float> input(length);
    tensors.fill_input(input, 2);
    for (size_t index = 0; index < length; ++index) {
      ASSERT_EQ(input[index], noise(2, index) - noise(3, index));
      input[index] += 1;
      EXPECT_FALSE(tensors.is_input(input, 2));
      input[index] -= 1;
    }
    EXPECT_TRUE(tensors.is_input(input, 2));
  }
}

TEST(Bytes, ShowOneFlippedBitOrAShift) {
  std::vector<std::byte> bytes(40003);
  fill_bytes(bytes, 3);
  EXPECT_TRUE(holds_bytes(bytes, 3));
  EXPECT_TRUE(holds_bytes(std::span(bytes).subspan(4096), 3, 4096));
  EXPECT_FALSE(holds_bytes(std::span(bytes).subspan(4096), 3));
  bytes.back() ^= std::byte{1};
  EXPECT_FALSE(holds_bytes(bytes, 3));
}

}  // namespace
}  // namespace weft::testbed::test_data_test
