#pragma once

// QuickSum's loops, for any width of vector.
//
// A file that includes this first defines WEFT_SUM_TARGET, the instructions that it may use, and
// WEFT_SUM_VECTOR_BYTES. All is private to that file, so the linker cannot give its code to a
// processor that lacks them.

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/collective/vector_sums/sum_job.h"

#define WEFT_SUM_INLINE [[gnu::target(WEFT_SUM_TARGET), gnu::always_inline]] inline

namespace weft {
namespace {  // NOLINT(cert-dcl59-cpp, google-build-namespaces)

inline constexpr size_t kVector = WEFT_SUM_VECTOR_BYTES;
inline constexpr size_t kVectorsInLine = kCacheLine / kVector;

using Shorts = uint16_t __attribute__((vector_size(kVector)));
using Words = uint32_t __attribute__((vector_size(kVector)));
using Floats = float __attribute__((vector_size(kVector)));
using Doubles = double __attribute__((vector_size(kVector)));

// That file defines these, for which the compiler would not find the one instruction.
WEFT_SUM_INLINE Doubles doubles_of(Floats floats, int half);
WEFT_SUM_INLINE Floats floats_of(Doubles low, Doubles high);
WEFT_SUM_INLINE Floats floats_of_float16s(Words stored, int half);
WEFT_SUM_INLINE Words float16s_of(Floats low, Floats high);
WEFT_SUM_INLINE Shorts interleave(Words low_halves, Words high_halves);
WEFT_SUM_INLINE Shorts mean_rounded_up(Shorts one, Shorts other);
WEFT_SUM_INLINE Shorts excess(Shorts one, Shorts over);  // Or zero.
WEFT_SUM_INLINE bool share_a_bit(Words one, Words other);
WEFT_SUM_INLINE void stream(std::byte* to, Words words);

// A format turns one vector of its elements into kParts vectors of floats, in an order of its own,
// and back. NaNs may come out as anything.

struct Float32Vectors {
  static constexpr int kParts = 1;
  static constexpr uint32_t kSigns = 0x80000000;
  static constexpr uint32_t kBinade = 1 << 23;

  WEFT_SUM_INLINE static Floats widen(Words stored, int /*part*/) { return Floats(stored); }
  WEFT_SUM_INLINE static Words narrow(const Floats* parts) { return Words(parts[0]); }
};

struct Bfloat16Vectors {
  static constexpr int kParts = 2;
  static constexpr uint32_t kSigns = 0x80008000;
  static constexpr uint32_t kBinade = 0x00010001 << 7;

  WEFT_SUM_INLINE static Floats widen(Words stored, int part) {
    return Floats(part == 0 ? stored << 16 : stored & 0xffff0000);
  }

  // To the nearest, ties to even: up if the dropped half exceeds 0x8000 less the last kept bit.
  WEFT_SUM_INLINE static Words narrow(const Floats* parts) {
    const auto even = Words(parts[0]);
    const auto odd = Words(parts[1]);
    const Shorts kept = interleave(even >> 16, odd);
    const Shorts dropped = interleave(even, odd << 16);
    return Words(kept + (mean_rounded_up(dropped, (kept & 1) | 0x7ffe) >> 15));
  }
};

struct Float16Vectors {
  static constexpr int kParts = 2;
  static constexpr uint32_t kSigns = 0x80008000;
  static constexpr uint32_t kBinade = 0x00010001 << 10;

  WEFT_SUM_INLINE static Floats widen(Words stored, int part) {
    return floats_of_float16s(stored, part);
  }
  WEFT_SUM_INLINE static Words narrow(const Floats* parts) {
    return float16s_of(parts[0], parts[1]);
  }
};

WEFT_SUM_INLINE Words load_words(const std::byte* bytes) {
  Words words;
  std::memcpy(&words, bytes, sizeof(words));
  return words;
}

// The loads of a stride, the first of each line with a request for what comes later.
WEFT_SUM_INLINE Words load_in_stride(const std::byte* stride, size_t vector,
                                     size_t ahead = kFetchAhead) {
  if (vector % kVectorsInLine == 0) fetch_line(stride, vector * kVector + ahead);
  return load_words(stride + vector * kVector);
}

// The greatest magnitudes that have been seen. They are compared in 16 bits whatever the format,
// since the upper half of a float32 has its whole exponent.
template <typename Format>
class Greatest {
 public:
  WEFT_SUM_INLINE Words note(Words stored) {
    const auto magnitudes = Shorts(stored & ~Format::kSigns);
    greatest_ = greatest_ > magnitudes ? greatest_ : magnitudes;
    return stored;
  }

  WEFT_SUM_INLINE bool spares(int binades) const {
    const auto room = Shorts(Words{} + (binades + 1) * Format::kBinade);
    return !share_a_bit(Words(greatest_ + room), Words{} + Format::kSigns);
  }

 private:
  Shorts greatest_{};
};

// A sum gives the results of kCount vectors in a row, a stride. Its kStride is the most whose
// totals fit in registers. With dozens of operands, a longer stride leaves the memory fewer streams
// to serve at once.

// One addition, which needs no more precision than a float's.
template <typename Format>
struct SumOfTwo {
  static constexpr size_t kStride = kVectorsInLine;

  const std::byte* first;
  const std::byte* second;

  template <size_t kCount>
  WEFT_SUM_INLINE void at(size_t offset, Words* results, Greatest<Format>& greatest) const {
#pragma GCC unroll 2
    for (size_t vector = 0; vector < kCount; ++vector) {
      const Words one = greatest.note(load_in_stride(first + offset, vector));
      const Words other = greatest.note(load_in_stride(second + offset, vector));
      Floats sums[Format::kParts];
#pragma GCC unroll 2
      for (int part = 0; part < Format::kParts; ++part) {
        sums[part] = Format::widen(one, part) + Format::widen(other, part);
      }
      results[vector] = Format::narrow(sums);
    }
  }
};

template <typename Format, bool kIsAverage>
struct SumOfMany {
  static constexpr size_t kStride = 4 / Format::kParts;

  std::span<const Partial> operands;
  unsigned ranks = 1;

  // Many operands keep the memory busy with less of each on its way. A sum is often of one slot,
  // whose start nobody has asked for, and whose sequel has not landed yet.
  size_t ahead = std::clamp(4 * kFetchAhead / operands.size(), kFetchAhead / 8, kFetchAhead);

  // Division is slow, and by a power of two a multiplication gives the same.
  WEFT_SUM_INLINE Doubles finish(Doubles total) const {
    if (!kIsAverage) return total;
    return (ranks & (ranks - 1)) == 0 ? total * (1.0 / ranks) : total / static_cast<double>(ranks);
  }

  template <size_t kCount>
  WEFT_SUM_INLINE void at(size_t offset, Words* results, Greatest<Format>& greatest) const {
    constexpr size_t kFloats = kCount * Format::kParts;
    Doubles low[kFloats];
    Doubles high[kFloats];
#pragma GCC unroll 4
    for (size_t index = 0; index < kFloats; ++index) {
      low[index] = high[index] = -Doubles{};  // Minus zero changes no addend.
    }
    for (const Partial& operand : operands) {
      const double weight = kIsAverage ? operand.ranks : 1;
      Words stored{};
#pragma GCC unroll 4
      for (size_t index = 0; index < kFloats; ++index) {
        const int part = index % Format::kParts;
        if (part == 0) {
          stored =
              greatest.note(load_in_stride(operand.bytes + offset, index / Format::kParts, ahead));
        }
        low[index] += doubles_of(Format::widen(stored, part), 0) * weight;
        high[index] += doubles_of(Format::widen(stored, part), 1) * weight;
      }
    }
    Floats sums[kFloats];
#pragma GCC unroll 4
    for (size_t index = 0; index < kFloats; ++index) {
      sums[index] = floats_of(finish(low[index]), finish(high[index]));
    }
#pragma GCC unroll 4
    for (size_t vector = 0; vector < kCount; ++vector) {
      results[vector] = Format::narrow(&sums[vector * Format::kParts]);
    }
  }
};

// Short floats of about one size have an exact sum in a float32, which takes half the work of a
// float64. A vector whose operands lie further apart is summed again.
template <typename Format, bool kIsAverage>
class SumOfManyShort {
 public:
  static constexpr size_t kStride = 2;

  explicit SumOfManyShort(SumOfMany<Format, kIsAverage> sum) : sum_(sum) {
    const size_t weight = kIsAverage ? sum.ranks : sum.operands.size();
    const int spare_bits = std::countr_zero(Float32Vectors::kBinade) - kMantissaBits -
                           static_cast<int>(std::bit_width(weight - 1));
    too_far_apart_ = static_cast<uint16_t>(std::max(spare_bits, 0) << kMantissaBits);
  }

  // With fewer bits to spare, most vectors of normally distributed numbers would be summed twice.
  bool is_likely_to_pay() const { return too_far_apart_ >= 10 << kMantissaBits; }

  template <size_t kCount>
  WEFT_SUM_INLINE void at(size_t offset, Words* results, Greatest<Format>& greatest) const {
    Totals totals[kCount];
    for (const Partial& operand : sum_.operands) {
      const auto weight = static_cast<float>(kIsAverage ? operand.ranks : 1);
#pragma GCC unroll 2
      for (size_t vector = 0; vector < kCount; ++vector) {
        totals[vector].add(load_in_stride(operand.bytes + offset, vector, sum_.ahead), weight);
      }
    }
#pragma GCC unroll 2
    for (size_t vector = 0; vector < kCount; ++vector) {
      const auto& [first_part, second_part, most, least] = totals[vector];
      const auto furthest_apart = static_cast<uint16_t>(too_far_apart_ - 1);
      const Shorts too_far = excess(excess(most, least), Shorts{} + furthest_apart);
      if (share_a_bit(Words(too_far), Words(too_far))) {
        sum_.template at<1>(offset + vector * kVector, &results[vector], greatest);
        continue;
      }
      greatest.note(Words(most));
      const auto divisor = static_cast<float>(kIsAverage ? sum_.ranks : 1);
      const Floats sums[] = {first_part / divisor, second_part / divisor};
      results[vector] = Format::narrow(sums);
    }
  }

 private:
  static constexpr int kMantissaBits = std::countr_zero(Format::kBinade);

  struct Totals {
    Floats first_part = -Floats{};
    Floats second_part = -Floats{};
    Shorts most{};
    Shorts least = ~Shorts{};  // Of the magnitudes less one, so that zeros do not count.

    WEFT_SUM_INLINE void add(Words stored, float weight) {
      const auto magnitudes = Shorts(stored & ~Format::kSigns);
      const Shorts less_one = magnitudes - 1;
      most = most > magnitudes ? most : magnitudes;
      least = least < less_one ? least : less_one;
      first_part += Format::widen(stored, 0) * weight;
      second_part += Format::widen(stored, 1) * weight;
    }
  };

  SumOfMany<Format, kIsAverage> sum_;
  uint16_t too_far_apart_;
};

template <size_t kCount, typename Format, typename Sum>
WEFT_SUM_INLINE void write_stride(const Sum& sum, std::byte* to, size_t offset, bool is_streamed,
                                  Greatest<Format>& greatest) {
  Words results[kCount];
  sum.template at<kCount>(offset, results, greatest);
#pragma GCC unroll 4
  for (size_t vector = 0; vector < kCount; ++vector) {
    std::byte* const place = to + offset + vector * kVector;
    greatest.note(results[vector]);
    if (is_streamed) {
      stream(place, results[vector]);
    } else {
      if (vector % kVectorsInLine == 0) fetch_line(place, kFetchAhead);
      std::memcpy(place, &results[vector], kVector);
    }
  }
}

template <typename Format, typename Sum>
[[gnu::target(WEFT_SUM_TARGET)]] bool write(const Sum sum, const SumJob& job) {
  std::byte* const to = job.to;
  const size_t bytes = job.bytes;
  const bool is_streamed = streams(job.stores, to, bytes);
  Greatest<Format> greatest;
  size_t next = 0;
  for (; next + Sum::kStride * kVector <= bytes; next += Sum::kStride * kVector) {
    write_stride<Sum::kStride>(sum, to, next, is_streamed, greatest);
  }
  for (; next < bytes; next += kCacheLine) {  // The last may repeat some.
    write_stride<kVectorsInLine>(sum, to, std::min(next, bytes - kCacheLine), is_streamed,
                                 greatest);
  }
  return greatest.spares(job.how.spare_binades);
}

template <typename Format, bool kIsAverage>
bool write_many(const SumOfMany<Format, kIsAverage>& sum, const SumJob& job) {
  if constexpr (Format::kParts > 1) {
    const SumOfManyShort shorter(sum);
    if (shorter.is_likely_to_pay()) return write<Format>(shorter, job);
  }
  return write<Format>(sum, job);
}

template <typename Format>
bool sum_as(const SumJob& job) {
  const std::span operands = job.operands;
  if (job.how.reduction == Reduction::kAverage) {
    unsigned ranks = 0;
    for (const Partial& operand : operands) ranks += operand.ranks;
    return write_many(SumOfMany<Format, true>{operands, ranks}, job);
  }
  if (operands.size() > 2) return write_many(SumOfMany<Format, false>{operands}, job);
  return write<Format>(SumOfTwo<Format>{operands[0].bytes, operands[1].bytes}, job);
}

inline bool do_job(const SumJob& job) {
  switch (job.how.element) {
    case Element::kFloat32:
      return sum_as<Float32Vectors>(job);
    case Element::kBfloat16:
      return sum_as<Bfloat16Vectors>(job);
    case Element::kFloat16:
      return sum_as<Float16Vectors>(job);
    default:
      return false;
  }
}

}  // namespace
}  // namespace weft
