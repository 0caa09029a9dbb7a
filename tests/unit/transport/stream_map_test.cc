#include "core/transport/stream_map.h"

#include <gtest/gtest.h>

namespace weft::stream_map_test {
namespace {

constexpr int kSlot = 100;

Range range_of(uint64_t length, std::array<Gate, 2> gates = {}) {
  Range range;
  range.length = length;
  range.gates = gates;
  return range;
}

TEST(StreamMap, EndsEachRangeWithAShortSlotAndCountsPast32Bits) {
  Stream stream;
  for (uint64_t length : {uint64_t{250}, uint64_t{1} << 40, uint64_t{1}}) {
    stream.append(range_of(length), kSlot);
  }
  StreamMap map(stream, kSlot);
  EXPECT_EQ(map.piece(2).length, 50);
  EXPECT_EQ(map.piece(map.slots() - 1).length, 1);
  EXPECT_EQ(map.piece(map.slots() - 2).at, (uint64_t{1} << 40) / kSlot * kSlot);
  EXPECT_EQ(map.piece(0).length, kSlot);
}

TEST(StreamMap, OpensASlotOnlyWhenBothGatesHavePassedItsLastByte) {
  Stream stream;
  stream.append(range_of(100), kSlot);
  stream.append(range_of(250, {Gate{.offset = 1000, .stream = 0}, Gate{.stream = 1}}), kSlot);
  StreamMap map(stream, kSlot);
  const auto frontier = [&](uint64_t first, uint64_t second) {
    return map.frontier(std::array{first, second}, map.slots());
  };
  EXPECT_EQ(frontier(0, 0), 1U);
  EXPECT_EQ(frontier(1099, 500), 1U);
  EXPECT_EQ(frontier(1100, 500), 2U);
  EXPECT_EQ(frontier(1249, 500), 3U);
  EXPECT_EQ(frontier(1250, 500), 4U);
}

}  // namespace
}  // namespace weft::stream_map_test
