#include "core/collective/short_floats.h"

#include "core/collective/formats.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace weft {
namespace {

// Every processor with AVX2 converts float16 itself. These return how many elements they did.
#if defined(__x86_64__)
constexpr size_t kPerVector = 8;

[[gnu::target("avx2,f16c")]] size_t widen_vectors(std::byte* to, const std::byte* from,
                                                  size_t count) {
  size_t done = 0;
  for (; done + kPerVector <= count; done += kPerVector) {
    const __m128i halves = _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(from + 2 * done));
    _mm256_storeu_ps(reinterpret_cast<float*>(to + 4 * done), _mm256_cvtph_ps(halves));
  }
  return done;
}

[[gnu::target("avx2,f16c")]] size_t narrow_vectors(std::byte* to, const std::byte* from,
                                                   size_t count) {
  size_t done = 0;
  for (; done + kPerVector <= count; done += kPerVector) {
    const __m256 floats = _mm256_loadu_ps(reinterpret_cast<const float*>(from + 4 * done));
    _mm_storeu_si128(reinterpret_cast<__m128i_u*>(to + 2 * done),
                     _mm256_cvtps_ph(floats, _MM_FROUND_TO_NEAREST_INT));
  }
  return done;
}
#endif

}  // namespace

void Float16::widen_all(std::byte* to, const std::byte* from, size_t count) {
  size_t done = 0;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) done = widen_vectors(to, from, count);
#endif
  for (; done < count; ++done) store<Native<float>>(to + 4 * done, load<Float16>(from + 2 * done));
}

void Float16::narrow_all(std::byte* to, const std::byte* from, size_t count) {
  size_t done = 0;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) done = narrow_vectors(to, from, count);
#endif
  for (; done < count; ++done) store<Float16>(to + 2 * done, load<Native<float>>(from + 4 * done));
}

}  // namespace weft
