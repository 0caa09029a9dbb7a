#pragma once

#include "core/collective/quick_sum.h"

namespace weft {

// One call of a QuickSum, on at least two narrow operands of at least a cache line.
struct SumJob {
  QuickSum how;
  std::span<const Partial> operands;
  std::byte* to;
  size_t bytes;
  Stores stores;
};

#if defined(__x86_64__)
// Those of vector_sums.h. The processor must have their instructions.
bool sum_with_avx2(const SumJob& job);
bool sum_with_avx512(const SumJob& job);
#endif

}  // namespace weft
