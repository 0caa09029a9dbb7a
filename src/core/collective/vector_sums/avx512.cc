#if defined(__x86_64__)

#define WEFT_SUM_TARGET "avx512f,avx512bw,avx512dq"
#define WEFT_SUM_VECTOR_BYTES 64
#include "core/collective/vector_sums/vector_sums.h"

namespace weft {
namespace {

// With no mask, g++ 12 warns that these instructions read an undefined vector.
constexpr __mmask8 kAllEight = 0xff;
constexpr __mmask16 kAllSixteen = 0xffff;

WEFT_SUM_INLINE Doubles doubles_of(Floats floats, int half) {
  return _mm512_maskz_cvtps_pd(
      kAllEight, half == 0 ? __builtin_shufflevector(floats, floats, 0, 1, 2, 3, 4, 5, 6, 7)
                           : _mm512_maskz_extractf32x8_ps(kAllEight, floats, 1));
}
WEFT_SUM_INLINE __m512i join(__m256i low, __m256i high) {
  return __builtin_shufflevector(low, high, 0, 1, 2, 3, 4, 5, 6, 7);
}
WEFT_SUM_INLINE Floats floats_of(Doubles low, Doubles high) {
  return Floats(join(__m256i(_mm512_maskz_cvtpd_ps(kAllEight, low)),
                     __m256i(_mm512_maskz_cvtpd_ps(kAllEight, high))));
}
WEFT_SUM_INLINE Floats floats_of_float16s(Words stored, int half) {
  const auto all = __m512i(stored);
  return _mm512_maskz_cvtph_ps(kAllSixteen, half == 0
                                                ? __builtin_shufflevector(all, all, 0, 1, 2, 3)
                                                : __builtin_shufflevector(all, all, 4, 5, 6, 7));
}
WEFT_SUM_INLINE Words float16s_of(Floats low, Floats high) {
  return Words(join(_mm512_maskz_cvtps_ph(kAllSixteen, low, _MM_FROUND_TO_NEAREST_INT),
                    _mm512_maskz_cvtps_ph(kAllSixteen, high, _MM_FROUND_TO_NEAREST_INT)));
}
WEFT_SUM_INLINE Shorts interleave(Words low_halves, Words high_halves) {
  return Shorts((low_halves & 0xffff) | (high_halves & 0xffff0000));
}
WEFT_SUM_INLINE Shorts mean_rounded_up(Shorts one, Shorts other) {
  return Shorts(_mm512_avg_epu16(__m512i(one), __m512i(other)));
}
WEFT_SUM_INLINE Shorts excess(Shorts one, Shorts over) {
  return Shorts(_mm512_subs_epu16(__m512i(one), __m512i(over)));
}
WEFT_SUM_INLINE bool share_a_bit(Words one, Words other) {
  return _mm512_test_epi32_mask(__m512i(one), __m512i(other)) != 0;
}
WEFT_SUM_INLINE void stream(std::byte* to, Words words) {
  _mm512_stream_si512(reinterpret_cast<__m512i*>(to), __m512i(words));
}

}  // namespace

bool sum_with_avx512(const SumJob& job) {
  return do_job(job);
}

}  // namespace weft

#endif
