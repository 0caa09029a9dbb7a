#include "core/collective/quick_sum.h"

#if defined(__x86_64__)

#include <immintrin.h>

#include <algorithm>
#include <bit>

#define WEFT_AVX2_INLINE [[gnu::target("avx2,f16c"), gnu::always_inline]] inline

namespace weft {
namespace {

// A format turns one vector of its elements into kParts vectors of floats, in an order of its own,
// and back. NaNs may come out as anything.

struct Float32Vectors {
  static constexpr int kParts = 1;
  static constexpr uint32_t kSigns = 0x80000000;
  static constexpr uint32_t kBinade = 1 << 23;

  WEFT_AVX2_INLINE static __m256 widen(__m256i stored, int /*part*/) {
    return _mm256_castsi256_ps(stored);
  }
  WEFT_AVX2_INLINE static __m256i narrow(const __m256* parts) {
    return _mm256_castps_si256(parts[0]);
  }
};

struct Bfloat16Vectors {
  static constexpr int kParts = 2;
  static constexpr uint32_t kSigns = 0x80008000;
  static constexpr uint32_t kBinade = 0x00010001 << 7;

  WEFT_AVX2_INLINE static __m256 widen(__m256i stored, int part) {
    return _mm256_castsi256_ps(part == 0 ? _mm256_slli_epi32(stored, 16)
                                         : stored & _mm256_set1_epi32(-0x10000));
  }

  // To the nearest, ties to even: up if the dropped half exceeds 0x8000 less the last kept bit.
  WEFT_AVX2_INLINE static __m256i narrow(const __m256* parts) {
    const __m256i even = _mm256_castps_si256(parts[0]);
    const __m256i odd = _mm256_castps_si256(parts[1]);
    const __m256i kept = _mm256_blend_epi16(_mm256_srli_epi32(even, 16), odd, 0xaa);
    const __m256i dropped = _mm256_blend_epi16(even, _mm256_slli_epi32(odd, 16), 0xaa);
    const __m256i bias = (kept & _mm256_set1_epi16(1)) | _mm256_set1_epi16(0x7ffe);
    return _mm256_add_epi16(kept, _mm256_srli_epi16(_mm256_avg_epu16(dropped, bias), 15));
  }
};

struct Float16Vectors {
  static constexpr int kParts = 2;
  static constexpr uint32_t kSigns = 0x80008000;
  static constexpr uint32_t kBinade = 0x00010001 << 10;

  WEFT_AVX2_INLINE static __m256 widen(__m256i stored, int part) {
    return _mm256_cvtph_ps(part == 0 ? _mm256_castsi256_si128(stored)
                                     : _mm256_extracti128_si256(stored, 1));
  }
  WEFT_AVX2_INLINE static __m256i narrow(const __m256* parts) {
    return _mm256_set_m128i(_mm256_cvtps_ph(parts[1], _MM_FROUND_TO_NEAREST_INT),
                            _mm256_cvtps_ph(parts[0], _MM_FROUND_TO_NEAREST_INT));
  }
};

WEFT_AVX2_INLINE __m256i load(const std::byte* bytes) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(bytes));
}

// The greatest magnitudes that have been seen. They are compared in 16 bits whatever the format,
// since the upper half of a float32 has its whole exponent.
template <typename Format>
class Greatest {
 public:
  WEFT_AVX2_INLINE __m256i note(__m256i stored) {
    greatest_ = _mm256_max_epu16(greatest_, stored & _mm256_set1_epi32(~Format::kSigns));
    return stored;
  }

  WEFT_AVX2_INLINE bool spares(int binades) const {
    const __m256i room = _mm256_set1_epi32(static_cast<int>((binades + 1) * Format::kBinade));
    return _mm256_testz_si256(_mm256_add_epi16(greatest_, room),
                              _mm256_set1_epi32(static_cast<int>(Format::kSigns))) != 0;
  }

 private:
  __m256i greatest_{};
};

// One addition, which needs no more precision than a float's.
template <typename Format>
struct SumOfTwo {
  const std::byte* first;
  const std::byte* second;

  WEFT_AVX2_INLINE __m256i at(size_t offset, bool fetches, Greatest<Format>& greatest) const {
    if (fetches) {
      fetch_line(first, offset + kFetchAhead);
      fetch_line(second, offset + kFetchAhead);
    }
    const __m256i one = greatest.note(load(first + offset));
    const __m256i other = greatest.note(load(second + offset));
    __m256 sums[Format::kParts];
#pragma GCC unroll 2
    for (int part = 0; part < Format::kParts; ++part) {
      sums[part] = Format::widen(one, part) + Format::widen(other, part);
    }
    return Format::narrow(sums);
  }
};

template <typename Format, bool kIsAverage>
struct SumOfMany {
  std::span<const Partial> operands;
  unsigned ranks = 1;

  // Division is slow, and by a power of two a multiplication gives the same.
  WEFT_AVX2_INLINE __m128 finish(__m256d total) const {
    if (!kIsAverage) return _mm256_cvtpd_ps(total);
    return _mm256_cvtpd_ps((ranks & (ranks - 1)) == 0 ? total * (1.0 / ranks)
                                                      : total / static_cast<double>(ranks));
  }

  WEFT_AVX2_INLINE __m256i at(size_t offset, bool fetches, Greatest<Format>& greatest) const {
    const __m256d nothing = _mm256_set1_pd(-0.0);  // Minus zero changes no addend.
    __m256d low[] = {nothing, nothing};
    __m256d high[] = {nothing, nothing};
    for (const Partial& operand : operands) {
      if (fetches) fetch_line(operand.bytes, offset + kFetchAhead);
      const __m256i stored = greatest.note(load(operand.bytes + offset));
      const double weight = kIsAverage ? operand.ranks : 1;
#pragma GCC unroll 2
      for (int part = 0; part < Format::kParts; ++part) {
        const __m256 floats = Format::widen(stored, part);
        low[part] += _mm256_cvtps_pd(_mm256_castps256_ps128(floats)) * weight;
        high[part] += _mm256_cvtps_pd(_mm256_extractf128_ps(floats, 1)) * weight;
      }
    }
    __m256 sums[Format::kParts];
#pragma GCC unroll 2
    for (int part = 0; part < Format::kParts; ++part) {
      sums[part] = _mm256_set_m128(finish(high[part]), finish(low[part]));
    }
    return Format::narrow(sums);
  }
};

// Short floats of about one size have an exact sum in a float32, which takes half the work of a
// float64. A vector whose operands lie further apart is summed again.
template <typename Format, bool kIsAverage>
class SumOfManyShort {
 public:
  explicit SumOfManyShort(SumOfMany<Format, kIsAverage> sum) : sum_(sum) {
    const size_t weight = kIsAverage ? sum.ranks : sum.operands.size();
    const int spare_bits = std::countr_zero(Float32Vectors::kBinade) - kMantissaBits -
                           static_cast<int>(std::bit_width(weight - 1));
    too_far_apart_ = static_cast<int16_t>(std::max(spare_bits, 0) << kMantissaBits);
  }

  // With fewer bits to spare, most vectors of normally distributed numbers would be summed twice.
  bool is_likely_to_pay() const { return too_far_apart_ >= 10 << kMantissaBits; }

  WEFT_AVX2_INLINE __m256i at(size_t offset, bool fetches, Greatest<Format>& greatest) const {
    const __m256i ones = _mm256_set1_epi16(-1);
    __m256 sums[] = {_mm256_set1_ps(-0.0F), _mm256_set1_ps(-0.0F)};
    __m256i most{};
    __m256i least = ones;  // Of the magnitudes less one, so that zeros do not count.
    for (const Partial& operand : sum_.operands) {
      if (fetches) fetch_line(operand.bytes, offset + kFetchAhead);
      const __m256i stored = load(operand.bytes + offset);
      const __m256i magnitudes = stored & _mm256_set1_epi32(~Format::kSigns);
      most = _mm256_max_epu16(most, magnitudes);
      least = _mm256_min_epu16(least, _mm256_add_epi16(magnitudes, ones));
      const auto weight = static_cast<float>(kIsAverage ? operand.ranks : 1);
      sums[0] += Format::widen(stored, 0) * weight;
      sums[1] += Format::widen(stored, 1) * weight;
    }
    const __m256i are_exact =
        _mm256_cmpgt_epi16(_mm256_set1_epi16(too_far_apart_), _mm256_subs_epu16(most, least));
    if (_mm256_movemask_epi8(are_exact) != -1) return sum_.at(offset, false, greatest);
    greatest.note(most);
    if (kIsAverage) {
      sums[0] /= static_cast<float>(sum_.ranks);
      sums[1] /= static_cast<float>(sum_.ranks);
    }
    return Format::narrow(sums);
  }

 private:
  static constexpr int kMantissaBits = std::countr_zero(Format::kBinade);

  SumOfMany<Format, kIsAverage> sum_;
  int16_t too_far_apart_;
};

struct Target {
  std::byte* to;
  size_t bytes;
  Stores stores;
  int spare_binades;
};

template <typename Format, typename Sum>
[[gnu::target("avx2,f16c")]] bool write(const Sum sum, const Target target) {
  constexpr size_t kVector = sizeof(__m256i);
  const bool is_streamed = streams(target.stores, target.to, target.bytes);
  Greatest<Format> greatest;
  for (size_t next = 0; next < target.bytes; next += kCacheLine) {
    const size_t at = std::min(next, target.bytes - kCacheLine);  // The last may repeat some.
    const __m256i first = greatest.note(sum.at(at, true, greatest));
    const __m256i second = greatest.note(sum.at(at + kVector, false, greatest));
    std::byte* const line = target.to + at;
    if (is_streamed) {
      _mm256_stream_si256(reinterpret_cast<__m256i*>(line), first);
      _mm256_stream_si256(reinterpret_cast<__m256i*>(line + kVector), second);
    } else {
      fetch_line(line, kFetchAhead);
      _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(line), first);
      _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(line + kVector), second);
    }
  }
  return greatest.spares(target.spare_binades);
}

template <typename Format, bool kIsAverage>
bool write_many(const SumOfMany<Format, kIsAverage>& sum, const Target& target) {
  if constexpr (Format::kParts > 1) {
    const SumOfManyShort shorter(sum);
    if (shorter.is_likely_to_pay()) return write<Format>(shorter, target);
  }
  return write<Format>(sum, target);
}

template <typename Format>
bool sum_as(Reduction reduction, std::span<const Partial> operands, const Target& target) {
  if (reduction == Reduction::kAverage) {
    unsigned ranks = 0;
    for (const Partial& operand : operands) ranks += operand.ranks;
    return write_many(SumOfMany<Format, true>{operands, ranks}, target);
  }
  if (operands.size() > 2) return write_many(SumOfMany<Format, false>{operands}, target);
  return write<Format>(SumOfTwo<Format>{operands[0].bytes, operands[1].bytes}, target);
}

}  // namespace

bool QuickSum::operator()(std::span<const Partial> operands, std::byte* to, size_t bytes,
                          Stores stores) const {
  const auto is_plain = [](const Partial& each) { return !each.is_wide && each.factor == 1; };
  if (!is_sum(reduction) || operands.size() < 2 || bytes < kCacheLine ||
      !std::ranges::all_of(operands, is_plain) || !__builtin_cpu_supports("avx2")) {
    return false;
  }
  const Target target{to, bytes, stores, spare_binades};
  switch (element) {
    case Element::kFloat32:
      return sum_as<Float32Vectors>(reduction, operands, target);
    case Element::kBfloat16:
      return sum_as<Bfloat16Vectors>(reduction, operands, target);
    case Element::kFloat16:
      return sum_as<Float16Vectors>(reduction, operands, target);
    default:
      return false;
  }
}

}  // namespace weft

#else

bool weft::QuickSum::operator()(std::span<const Partial>, std::byte*, size_t, Stores) const {
  return false;
}

#endif
