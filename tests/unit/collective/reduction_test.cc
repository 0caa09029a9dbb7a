#include "core/collective/reduction.h"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "core/collective/short_floats.h"

namespace weft::reduction_test {
namespace {

// At odd addresses, and long enough for both the vectors and the remainder.
template <typename Stored>
Stored reduce_pair(Element element, Reduction reduction, Stored first, Stored second) {
  constexpr size_t kBytes = 67 * sizeof(Stored);
  std::vector<std::byte> left(kBytes + 1), right(kBytes + 3);
  for (size_t at = 0; at < kBytes; at += sizeof(Stored)) {
    std::memcpy(&left[1 + at], &first, sizeof first);
    std::memcpy(&right[3 + at], &second, sizeof second);
  }
  reduce(element, reduction, &left[1], &left[1], &right[3], kBytes);
  EXPECT_EQ(std::memcmp(&left[1], &left[1 + sizeof(Stored)], kBytes - sizeof(Stored)), 0);
  std::memcpy(&first, &left[1], sizeof first);
  return first;
}

template <typename Make>
void expect_arithmetic(Element element, Make make) {
  SCOPED_TRACE(name_of(element));
  EXPECT_EQ(reduce_pair(element, Reduction::kSum, make(12), make(6)), make(18));
  EXPECT_EQ(reduce_pair(element, Reduction::kProduct, make(12), make(6)), make(72));
  EXPECT_EQ(reduce_pair(element, Reduction::kMin, make(12), make(6)), make(6));
  EXPECT_EQ(reduce_pair(element, Reduction::kMax, make(12), make(6)), make(12));
}

TEST(Reduction, DoesArithmeticInEveryType) {
  expect_arithmetic(Element::kFloat32, [](float value) { return value; });
  expect_arithmetic(Element::kFloat64, [](double value) { return value; });
  expect_arithmetic(Element::kBfloat16, Bfloat16::narrow);
  expect_arithmetic(Element::kFloat16, Float16::narrow);
  expect_arithmetic(Element::kInt32, [](int32_t value) { return value; });
  expect_arithmetic(Element::kInt64, [](int64_t value) { return value; });
  expect_arithmetic(Element::kByte, [](uint8_t value) { return value; });
  expect_arithmetic(Element::kInt8, [](int8_t value) { return value; });
  expect_arithmetic(Element::kInt16, [](int16_t value) { return value; });
  expect_arithmetic(Element::kUint16, [](uint16_t value) { return value; });
  expect_arithmetic(Element::kUint32, [](uint32_t value) { return value; });
  expect_arithmetic(Element::kUint64, [](uint64_t value) { return value; });
}

TEST(Reduction, CombinesBits) {
  EXPECT_EQ(reduce_pair(Element::kInt32, Reduction::kAnd, -4, 0x1006), 0x1004);
  EXPECT_EQ(reduce_pair(Element::kInt32, Reduction::kOr, -4, 0x1006), -2);
  EXPECT_EQ(reduce_pair<int16_t>(Element::kInt16, Reduction::kXor, 0x300, 0x105), 0x205);
}

TEST(Reduction, WrapsIntegersAndKeepsNans) {
  EXPECT_EQ(reduce_pair(Element::kInt32, Reduction::kSum, INT32_MAX, 1), INT32_MIN);
  EXPECT_EQ(reduce_pair(Element::kInt32, Reduction::kMin, -5, 3), -5);
  EXPECT_EQ(reduce_pair<uint8_t>(Element::kByte, Reduction::kMax, 200, 3), 200);
  EXPECT_EQ(reduce_pair<int8_t>(Element::kInt8, Reduction::kMax, -56, 3), 3);
  EXPECT_EQ(reduce_pair<int16_t>(Element::kInt16, Reduction::kProduct, -1, -1), 1);
  const float nan = std::numeric_limits<float>::quiet_NaN();
  for (const Reduction reduction : {Reduction::kMin, Reduction::kMax}) {
    EXPECT_TRUE(std::isnan(reduce_pair(Element::kFloat32, reduction, nan, 1.0f)));
    EXPECT_TRUE(std::isnan(reduce_pair(Element::kFloat32, reduction, 1.0f, nan)));
  }
}

template <typename Format>
void expect_nearest_with_ties_to_even(uint16_t infinity) {
  for (uint16_t below = 0; below + 1 < infinity; ++below) {
    const uint16_t above = below + 1;
    const float low = Format::widen(below);
    const float middle = low + (Format::widen(above) - low) / 2;
    ASSERT_EQ(Format::narrow(low), below);
    ASSERT_EQ(Format::narrow(-low), below | 0x8000);
    ASSERT_EQ(Format::narrow(std::nextafter(middle, 0.0f)), below);
    ASSERT_EQ(Format::narrow(middle), below % 2 == 0 ? below : above);
    ASSERT_EQ(Format::narrow(std::nextafter(middle, INFINITY)), above);
  }
  EXPECT_EQ(Format::widen(infinity), INFINITY);
  EXPECT_EQ(Format::narrow(std::numeric_limits<float>::max()), infinity);
  EXPECT_TRUE(std::isnan(Format::widen(Format::narrow(NAN))));
}

TEST(ShortFloats, RoundEveryValueToTheNearest) {
  expect_nearest_with_ties_to_even<Bfloat16>(0x7f80);
  expect_nearest_with_ties_to_even<Float16>(0x7c00);
  EXPECT_EQ(Float16::widen(0x0001), 0x1p-24f);
  EXPECT_EQ(Float16::widen(0xfbff), -65504.0f);
}

}  // namespace
}  // namespace weft::reduction_test
