#pragma once

#include <cstddef>
#include <span>

#include "core/base/cache.h"
#include "core/collective/summation.h"

namespace weft {

// Nearly all of training's bytes are sums or averages of floats of 16 or 32 bits, none of them near
// the end of their range. This does those in one pass, which also fetches what comes next.
struct QuickSum {
  // The bits are the same with any.
  enum class Vectors : uint8_t { kNone, kAvx2, kAvx512 };
  static Vectors widest_vectors();

  Element element;
  Reduction reduction;
  int spare_binades = 0;  // Of the type's highest, in which no operand or result may lie.
  Vectors vectors = widest_vectors();

  // Gives the bits of combine(), in the narrow form. Returns false, and leaves anything in `to`,
  // for another kind of work, for numbers that are too large, and on a processor without AVX2.
  bool operator()(std::span<const Partial> operands, std::byte* to, size_t bytes,
                  Stores stores) const;
};

}  // namespace weft
