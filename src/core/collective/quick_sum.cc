#include "core/collective/quick_sum.h"

#include <algorithm>

#include "core/collective/vector_sums/sum_job.h"

namespace weft {

QuickSum::Vectors QuickSum::widest_vectors() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq")) {
    return Vectors::kAvx512;
  }
  if (__builtin_cpu_supports("avx2")) return Vectors::kAvx2;
#endif
  return Vectors::kNone;
}

bool QuickSum::operator()(std::span<const Partial> operands, std::byte* to, size_t bytes,
                          Stores stores) const {
  const auto is_plain = [](const Partial& each) { return !each.is_wide && each.factor == 1; };
  if (!is_sum(reduction) || operands.size() < 2 || bytes < kCacheLine ||
      !std::ranges::all_of(operands, is_plain)) {
    return false;
  }
  [[maybe_unused]] const SumJob job{*this, operands, to, bytes, stores};
#if defined(__x86_64__)
  if (vectors == Vectors::kAvx512) return sum_with_avx512(job);
  if (vectors == Vectors::kAvx2) return sum_with_avx2(job);
#endif
  return false;
}

}  // namespace weft
