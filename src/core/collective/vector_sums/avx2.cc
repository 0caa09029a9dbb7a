#if defined(__x86_64__)

#define WEFT_SUM_TARGET "avx2,f16c"
#define WEFT_SUM_VECTOR_BYTES 32
#include "core/collective/vector_sums/vector_sums.h"

namespace weft {
namespace {

WEFT_SUM_INLINE Doubles doubles_of(Floats floats, int half) {
  return _mm256_cvtps_pd(half == 0 ? _mm256_castps256_ps128(floats)
                                   : _mm256_extractf128_ps(floats, 1));
}
WEFT_SUM_INLINE Floats floats_of(Doubles low, Doubles high) {
  return _mm256_set_m128(_mm256_cvtpd_ps(high), _mm256_cvtpd_ps(low));
}
WEFT_SUM_INLINE Floats floats_of_float16s(Words stored, int half) {
  return _mm256_cvtph_ps(half == 0 ? _mm256_castsi256_si128(__m256i(stored))
                                   : _mm256_extracti128_si256(__m256i(stored), 1));
}
WEFT_SUM_INLINE Words float16s_of(Floats low, Floats high) {
  return Words(_mm256_set_m128i(_mm256_cvtps_ph(high, _MM_FROUND_TO_NEAREST_INT),
                                _mm256_cvtps_ph(low, _MM_FROUND_TO_NEAREST_INT)));
}
WEFT_SUM_INLINE Shorts interleave(Words low_halves, Words high_halves) {
  return Shorts(_mm256_blend_epi16(__m256i(low_halves), __m256i(high_halves), 0xaa));
}
WEFT_SUM_INLINE Shorts mean_rounded_up(Shorts one, Shorts other) {
  return Shorts(_mm256_avg_epu16(__m256i(one), __m256i(other)));
}
WEFT_SUM_INLINE Shorts excess(Shorts one, Shorts over) {
  return Shorts(_mm256_subs_epu16(__m256i(one), __m256i(over)));
}
WEFT_SUM_INLINE bool share_a_bit(Words one, Words other) {
  return _mm256_testz_si256(__m256i(one), __m256i(other)) == 0;
}
WEFT_SUM_INLINE void stream(std::byte* to, Words words) {
  _mm256_stream_si256(reinterpret_cast<__m256i*>(to), __m256i(words));
}

}  // namespace

bool sum_with_avx2(const SumJob& job) {
  return do_job(job);
}

}  // namespace weft

#endif
