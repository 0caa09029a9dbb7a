#include "lab/testbed/test_data.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>

#include "core/base/random.h"
#include "core/collective/formats.h"

namespace weft::testbed {
namespace {

constexpr uint32_t kLargestExactFloat = 1 << 24;

// Loops over a fixed number of words are compiled to vector instructions.
constexpr size_t kWordsInBlock = 64;
using Words = std::array<uint64_t, kWordsInBlock>;

#if defined(__x86_64__)
template <typename Loops>
[[gnu::target("avx512f,avx512dq"), gnu::flatten]] void run_with_avx512(const Loops& loops) {
  loops();
}
#endif

// Fills `bytes` with make(0), make(kWordsInBlock) and so on, each of which is a block.
template <typename Make>
void fill_blocks(std::span<std::byte> bytes, const Make make) {
  const auto loops = [bytes, make] {
    size_t at = 0;
    for (; at + sizeof(Words) <= bytes.size(); at += sizeof(Words)) {
      std::memcpy(bytes.data() + at, make(at / 8).data(), sizeof(Words));
    }
    if (at < bytes.size()) std::memcpy(bytes.data() + at, make(at / 8).data(), bytes.size() - at);
  };
#if defined(__x86_64__)
  // Only AVX-512 multiplies words of 64 bits in one instruction.
  if (__builtin_cpu_supports("avx512dq")) return run_with_avx512(loops);
#endif
  run_vectorised(loops);
}

Words noise_from(uint64_t counter) {
  Words words;
  for (size_t index = 0; index < words.size(); ++index) words[index] = mix(counter + index);
  return words;
}

// Makes the expected values a piece at a time, so that checking needs no second copy. With pieces
// this small, the processor fetches the next while it makes one.
template <typename Element, typename Fill>
bool equals(std::span<const Element> actual, Fill fill) {
  std::array<Element, 1024 / sizeof(Element)> expected;
  for (size_t start = 0; start < actual.size(); start += expected.size()) {
    const std::span part(expected.data(), std::min(expected.size(), actual.size() - start));
    fill(part, start);
    if (std::memcmp(part.data(), actual.data() + start, part.size_bytes()) != 0) return false;
  }
  return true;
}

}  // namespace

void fill_bytes(std::span<std::byte> bytes, uint64_t seed, uint64_t offset) {
  fill_blocks(bytes,
              [first = mix(seed) + offset / 8](size_t word) { return noise_from(first + word); });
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

bool Tensors::is_sum(std::span<const float> part, uint64_t first) const {
  std::vector<float> input;
  const auto fill = [&](std::span<float> piece, uint64_t start) {
    fill_sum(piece, start, 0, ranks_);
    for (const int rank : absent_ranks_) {
      input.resize(piece.size());
      fill_sum(input, start, rank, rank + 1);
      std::ranges::transform(piece, input, piece.begin(), std::minus());
    }
  };
  // Elements are made in pairs.
  if (first % 2 == 1 && !part.empty()) {
    std::array<float, 2> pair{};
    fill(pair, first - 1);
    return pair[1] == part[0] && is_sum(part.subspan(1), first + 1);
  }
  return equals(part, [&](std::span<float> piece, size_t start) { fill(piece, first + start); });
}

void Tensors::fill_sum(std::span<float> part, uint64_t start, int first, int end) const {
  const uint64_t added = mix(seed_, first) + start / 2;
  const uint64_t taken = mix(seed_, end) + start / 2;
  fill_blocks(std::as_writable_bytes(part), [added, taken, mask = noise_mask_](size_t word) {
    using Halves = std::array<uint32_t, 2 * kWordsInBlock>;
    const auto plus = std::bit_cast<Halves>(noise_from(added + word));
    const auto minus = std::bit_cast<Halves>(noise_from(taken + word));
    std::array<float, 2 * kWordsInBlock> block;
    for (size_t index = 0; index < block.size(); ++index) {
      block[index] = static_cast<float>(static_cast<int32_t>(plus[index] & mask) -
                                        static_cast<int32_t>(minus[index] & mask));
    }
    return block;
  });
}

}  // namespace weft::testbed
