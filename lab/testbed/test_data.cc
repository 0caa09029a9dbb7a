#include "lab/testbed/test_data.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>

#include "core/base/random.h"

namespace weft::testbed {
namespace {

constexpr uint32_t kLargestExactFloat = 1 << 24;

// Makes the expected values a piece at a time, so that checking needs no second copy.
template <typename Element, typename Fill>
bool equals(std::span<const Element> actual, Fill fill) {
  std::array<Element, 16384 / sizeof(Element)> expected;
  for (size_t start = 0; start < actual.size(); start += expected.size()) {
    const std::span part(expected.data(), std::min(expected.size(), actual.size() - start));
    fill(part, start);
    if (std::memcmp(part.data(), actual.data() + start, part.size_bytes()) != 0) return false;
  }
  return true;
}

}  // namespace

void fill_bytes(std::span<std::byte> bytes, uint64_t seed, uint64_t offset) {
  uint64_t counter = mix(seed) + offset / 8;
  size_t at = 0;
  for (; at + 8 <= bytes.size(); at += 8) {
    const uint64_t word = mix(counter++);
    std::memcpy(bytes.data() + at, &word, 8);
  }
  const uint64_t last = mix(counter);
  if (at < bytes.size()) std::memcpy(bytes.data() + at, &last, bytes.size() - at);
}

bool holds_bytes(std::span<const std::byte> bytes, uint64_t seed, uint64_t offset) {
  return equals(bytes, [&](std::span<std::byte> part, size_t start) {
    fill_bytes(part, seed, offset + start);
  });
}

Tensors::Tensors(uint64_t seed, int ranks, std::span<const int> absent_ranks)
    : seed_(seed),
      ranks_(ranks),
      absent_ranks_(absent_ranks),
      noise_mask_(std::bit_floor(kLargestExactFloat / ranks) - 1) {}

void Tensors::fill_input(std::span<float> tensor, int rank) const {
  fill_sum(tensor, 0, rank, rank + 1);
}

bool Tensors::is_input(std::span<const float> tensor, int rank) const {
  return equals(
      tensor, [&](std::span<float> part, size_t start) { fill_sum(part, start, rank, rank + 1); });
}

bool Tensors::is_sum(std::span<const float> tensor) const {
  std::vector<float> input;
  return equals(tensor, [&](std::span<float> part, size_t start) {
    fill_sum(part, start, 0, ranks_);
    for (const int rank : absent_ranks_) {
      input.resize(part.size());
      fill_sum(input, start, rank, rank + 1);
      std::ranges::transform(part, input, part.begin(), std::minus());
    }
  });
}

void Tensors::fill_sum(std::span<float> part, uint64_t start, int first, int end) const {
  uint64_t added = mix(seed_, first) + start / 2;
  uint64_t taken = mix(seed_, end) + start / 2;
  const auto difference = [this](uint64_t plus, uint64_t minus) {
    return static_cast<float>(static_cast<int32_t>(plus & noise_mask_) -
                              static_cast<int32_t>(minus & noise_mask_));
  };
  for (size_t index = 0; index < part.size(); index += 2) {
    const uint64_t plus = mix(added++);
    const uint64_t minus = mix(taken++);
    part[index] = difference(plus, minus);
    if (index + 1 < part.size()) part[index + 1] = difference(plus >> 32, minus >> 32);
  }
}

}  // namespace weft::testbed
