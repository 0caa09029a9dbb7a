#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace weft {

// The two 16-bit formats, computed as floats and rounded to the nearest, ties to even. They are
// written with selections rather than branches so that loops over them vectorise, and by hand
// since clang 14 has neither type on x86-64.

struct Bfloat16 {
  using Stored = uint16_t;

  static float widen(uint16_t stored) { return std::bit_cast<float>(uint32_t{stored} << 16); }

  static uint16_t narrow(float value) {
    constexpr uint32_t kNan = 0x7fc0;
    const auto bits = std::bit_cast<uint32_t>(value);
    const uint32_t rounded = (bits + 0x7fff + ((bits >> 16) & 1)) >> 16;
    return static_cast<uint16_t>(value != value ? kNan : rounded);
  }
};

struct Float16 {
  using Stored = uint16_t;

  static constexpr int kDroppedBits = 13;
  static constexpr int32_t kRebias = (127 - 15) << 23;
  static constexpr int32_t kSmallestNormal = 0x0400;
  static constexpr int32_t kInfinity = 0x7c00;
  static constexpr int32_t kNan = 0x7e00;
  static constexpr int32_t kFloatInfinity = 0x7f800000;

  static float widen(uint16_t stored) {
    const int32_t magnitude = stored & 0x7fff;
    const int32_t normal = (magnitude << kDroppedBits) + kRebias;
    const auto subnormal = std::bit_cast<int32_t>(static_cast<float>(magnitude) * 0x1p-24f);
    int32_t bits = magnitude < kSmallestNormal ? subnormal : normal;
    bits |= magnitude >= kInfinity ? kFloatInfinity : 0;
    return std::bit_cast<float>(bits | ((stored & 0x8000) << 16));
  }

  static uint16_t narrow(float value) {
    const auto bits = std::bit_cast<int32_t>(value);
    const int32_t magnitude = bits & 0x7fffffff;
    const int32_t odd = (magnitude >> kDroppedBits) & 1;
    const int32_t normal = (magnitude - kRebias + 0xfff + odd) >> kDroppedBits;
    // Beside one half, a float's last bit is worth 2^-24: the addition does the rounding.
    const int32_t subnormal = std::bit_cast<int32_t>(std::bit_cast<float>(magnitude) + 0.5f) -
                              std::bit_cast<int32_t>(0.5f);
    int32_t result = normal < kSmallestNormal ? subnormal : normal;
    result = result > kInfinity ? kInfinity : result;
    result = magnitude > kFloatInfinity ? kNan : result;
    return static_cast<uint16_t>(result | ((bits >> 16) & 0x8000));
  }

  // To and from `count` floats, many times faster than one by one. No pointer need be aligned.
  static void widen_all(std::byte* to, const std::byte* from, size_t count);
  static void narrow_all(std::byte* to, const std::byte* from, size_t count);
};

}  // namespace weft
