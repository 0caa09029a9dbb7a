#pragma once

#include <cstdint>
#include <span>

namespace weft {

// How far some elements of a sum lie from the exact ones. Those of several parts add up.
struct SumError {
  uint64_t elements = 0;
  uint64_t outliers = 0;  // Elements that are further out than rounding can explain.
  double squares = 0;
  double squares_of_one_rounding = 0;

  SumError& operator+=(const SumError& other);

  // Whether the RMS error is over twice that of rounding the exact sum once. Never for a few
  // elements, whose RMS errors are a matter of chance.
  bool has_excess_rms() const;
};

// The bfloat16 tensors of one all-reduce, with independent, normally distributed elements.
class NormalTensors {
 public:
  // Sums lack the inputs of `absent_ranks`, which must outlive this.
  NormalTensors(uint64_t seed, int ranks, std::span<const int> absent_ranks = {})
      : seed_(seed), ranks_(ranks), absent_ranks_(absent_ranks) {}

  void fill_input(std::span<uint16_t> tensor, int rank) const { fill(tensor, 0, rank); }
  bool is_input(std::span<const uint16_t> tensor, int rank) const;

  // An exact sum takes a pass over every rank's input, so each rank measures only its own share of
  // the elements. That covers them all, provided that the ranks' digests are equal.
  SumError error_in_share(std::span<const uint16_t> sum, int rank) const;
  SumError error_in_part(std::span<const uint16_t> part,
                         uint64_t first) const;  // From that element.
  static uint64_t digest_of(std::span<const uint16_t> sum);

 private:
  void fill(std::span<uint16_t> part, uint64_t start, int rank) const;
  SumError error_in(std::span<const uint16_t> part, uint64_t start) const;

  uint64_t seed_;
  int ranks_;
  std::span<const int> absent_ranks_;
};

}  // namespace weft
