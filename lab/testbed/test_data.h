#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// The bytes that real runs send, and what they must turn into.
namespace weft::testbed {

// Bytes `offset` and on of the endless sequence that `seed` names. `offset` is a multiple of 8.
void fill_bytes(std::span<std::byte> bytes, uint64_t seed, uint64_t offset = 0);
bool holds_bytes(std::span<const std::byte> bytes, uint64_t seed, uint64_t offset = 0);

// The tensors of one all-reduce. Rank r holds noise(r) - noise(r + 1), so every element of every
// rank is random, yet the sum is noise(0) - noise(ranks) and costs no more to check than one input.
// The noise consists of integers small enough for any order of summation to be exact.
class Tensors {
 public:
  // Sums lack the inputs of `absent_ranks`, which must outlive this.
  Tensors(uint64_t seed, int ranks, std::span<const int> absent_ranks = {});

  void fill_input(std::span<float> tensor, int rank) const;
  bool is_input(std::span<const float> tensor, int rank) const;
  bool is_sum(std::span<const float> part, uint64_t first = 0) const;  // From that element on.

 private:
  // Of ranks [first, end), from element `start` on.
  void fill_sum(std::span<float> part, uint64_t start, int first, int end) const;

  uint64_t seed_;
  int ranks_;
  std::span<const int> absent_ranks_;
  uint32_t noise_mask_;
};

}  // namespace weft::testbed
