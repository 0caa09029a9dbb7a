#pragma once

#include <cstdint>
#include <utility>

namespace weft {

// The SplitMix64 finaliser: every bit of the input moves half the bits of the output.
constexpr uint64_t mix(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr uint64_t mix(uint64_t first, uint64_t second) {
  return mix(mix(first + 0x9e3779b97f4a7c15) ^ second);
}

// Seeded randomness. The standard distributions differ between libraries, and one seed must give
// one result everywhere.
class Random {
 public:
  explicit constexpr Random(uint64_t seed) : state_(mix(seed)) {}

  constexpr uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }

  // In [0, bound).
  constexpr uint64_t below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(next()) * bound) >> 64);
  }

  // In [0, 1).
  constexpr double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }

  constexpr bool chance(double probability) { return unit() < probability; }

  template <typename Items>
  void shuffle(Items& items) {
    for (uint64_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[below(left)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace weft
