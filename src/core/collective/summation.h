#pragma once

#include <cstddef>
#include <span>

#include "core/collective/reduction.h"

// Reductions of many operands, rounded once.
//
// A partial result has one of two forms. A narrow one has the element's type; that of an average is
// the mean of its ranks, so that it cannot overflow. A wide one is their sum, with more precision
// and with the range for Roster::kMostRanks of them:
//
//   float16    float32                            bytes   uint32
//   bfloat16   the upper half of a float64        int32   int64
//   float32    float64                            int64   128 bits
//   float64    two float64

namespace weft {

inline constexpr size_t kWidestElementBytes = 16;

// Only these have a wide form.
constexpr bool is_sum(Reduction reduction) {
  return reduction == Reduction::kSum || reduction == Reduction::kAverage;
}

// The wide form takes 2 to this power times the bytes.
constexpr unsigned widening_of(Element element) {
  return element == Element::kByte ? 2 : 1;
}

// What every plan must use: means of integers would drop their remainders.
constexpr unsigned least_widening(Element element, Reduction reduction) {
  return reduction == Reduction::kAverage && !is_float(element) ? widening_of(element) : 0;
}

struct Partial {
  const std::byte* bytes = nullptr;
  int ranks = 1;  // Whose inputs are in it.
  bool is_wide = false;
};

// to = the reduction of `partials`, in their order. `bytes` is the size of the narrow form.
// No pointer need be aligned, and `to` must overlap no operand.
void combine(Element element, Reduction reduction, std::span<const Partial> partials, std::byte* to,
             bool to_wide, size_t bytes);

}  // namespace weft
