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
//   float16    float32                            integers of 8 bits   32 bits
//   bfloat16   the upper half of a float64        of 16 or 32          64
//   float32    float64                            of 64                128
//   float64    two float64

namespace weft {

inline constexpr size_t kWidestElementBytes = 16;

// Only these have a wide form.
constexpr bool is_sum(Reduction reduction) {
  return is_total(reduction) || reduction == Reduction::kAverage;
}

// The wide form takes 2 to this power times the bytes.
constexpr unsigned widening_of(Element element) {
  using enum Element;
  const bool is_short = element == kByte || element == kBool || element == kInt8 ||
                        element == kInt16 || element == kUint16;
  return is_short ? 2 : 1;
}

// A premultiplied sum has room for products that exceed their type by so many binades. The rounding
// error of a larger one would overflow by itself.
constexpr int binades_for_products(Element element) {
  return element == Element::kFloat64 ? 64 : 32;
}

// What every plan must use. Means of integers would drop their remainders, and a float16 has no
// codes to spare for products.
constexpr unsigned least_widening(Element element, Reduction reduction) {
  const bool must_be_wide = reduction == Reduction::kPremultipliedSum
                                ? element == Element::kFloat16
                                : reduction == Reduction::kAverage && !is_float(element);
  return must_be_wide ? widening_of(element) : 0;
}

struct Partial {
  const std::byte* bytes = nullptr;
  int ranks = 1;  // Whose inputs are in it.
  bool is_wide = false;
  double factor = 1;  // For an operand of a sum of floats, which is first multiplied by it.
};

// to = the reduction of `partials`, in their order. `bytes` is the size of the narrow form.
// No pointer need be aligned, and `to` must overlap no operand.
void combine(Element element, Reduction reduction, std::span<const Partial> partials, std::byte* to,
             bool to_wide, size_t bytes);

}  // namespace weft
