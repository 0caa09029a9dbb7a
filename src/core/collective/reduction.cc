#include "core/collective/reduction.h"

#include <array>
#include <cstring>
#include <type_traits>

#include "core/collective/short_floats.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace weft {
namespace {

// A format that the processor computes in as it is stored.
template <typename Number>
struct Native {
  using Stored = Number;
  static Number widen(Number stored) { return stored; }
  static Number narrow(Number value) { return value; }
};

template <typename Visitor>
void with_format(Element element, Visitor visit) {
  switch (element) {
    case Element::kFloat32:
      return visit(Native<float>{});
    case Element::kFloat64:
      return visit(Native<double>{});
    case Element::kBfloat16:
      return visit(Bfloat16{});
    case Element::kFloat16:
      return visit(Float16{});
    case Element::kInt32:
      return visit(Native<int32_t>{});
    case Element::kInt64:
      return visit(Native<int64_t>{});
    case Element::kByte:
      return visit(Native<uint8_t>{});
  }
}

template <typename Format>
[[gnu::always_inline]] inline auto load(const std::byte* bytes) {
  typename Format::Stored stored;
  std::memcpy(&stored, bytes, sizeof stored);
  return Format::widen(stored);
}

template <typename Format, typename Number>
[[gnu::always_inline]] inline void store(std::byte* bytes, Number value) {
  const typename Format::Stored stored = Format::narrow(value);
  std::memcpy(bytes, &stored, sizeof stored);
}

// Signed overflow is undefined, so integers are added and multiplied without their signs.
template <typename Number>
auto wrapping(Number value) {
  if constexpr (std::is_integral_v<Number>) {
    return static_cast<std::make_unsigned_t<Number>>(value);
  } else {
    return value;
  }
}

template <Reduction kReduction, typename Number>
[[gnu::always_inline]] inline Number combine(Number first, Number second) {
  if constexpr (kReduction == Reduction::kSum) {
    return static_cast<Number>(wrapping(first) + wrapping(second));
  } else if constexpr (kReduction == Reduction::kProduct) {
    return static_cast<Number>(wrapping(first) * wrapping(second));
  } else {
    const bool first_wins = kReduction == Reduction::kMin ? first < second : first > second;
    const bool first_is_nan = first != first;
    return (first_wins | first_is_nan) ? first : second;
  }
}

template <typename Format, Reduction kReduction>
[[gnu::always_inline]] inline void reduce_loop(std::byte* to, const std::byte* first,
                                               const std::byte* second, size_t bytes) {
  constexpr size_t kSize = sizeof(typename Format::Stored);
  const size_t count = bytes / kSize;
#pragma omp simd
  for (size_t index = 0; index < count; ++index) {
    const size_t at = index * kSize;
    store<Format>(to + at,
                  combine<kReduction>(load<Format>(first + at), load<Format>(second + at)));
  }
}

#if defined(__x86_64__)
template <typename Format, Reduction kReduction>
[[gnu::target("avx2,f16c")]] void reduce_with_avx2(std::byte* to, const std::byte* first,
                                                   const std::byte* second, size_t bytes) {
  size_t at = 0;
  if constexpr (std::is_same_v<Format, Float16> && kReduction == Reduction::kSum) {
    // Every processor with AVX2 converts float16 itself, many times faster.
    for (; at + sizeof(__m128i) <= bytes; at += sizeof(__m128i)) {
      const __m128i left = _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(first + at));
      const __m128i right = _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(second + at));
      const __m256 sum = _mm256_add_ps(_mm256_cvtph_ps(left), _mm256_cvtph_ps(right));
      _mm_storeu_si128(reinterpret_cast<__m128i_u*>(to + at),
                       _mm256_cvtps_ph(sum, _MM_FROUND_TO_NEAREST_INT));
    }
  }
  reduce_loop<Format, kReduction>(to + at, first + at, second + at, bytes - at);
}
#endif

template <typename Format, Reduction kReduction>
void reduce_as(std::byte* to, const std::byte* first, const std::byte* second, size_t bytes) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) {
    return reduce_with_avx2<Format, kReduction>(to, first, second, bytes);
  }
#endif
  reduce_loop<Format, kReduction>(to, first, second, bytes);
}

}  // namespace

int size_of(Element element) {
  int size = 0;
  with_format(element, [&]<typename Format>(Format) { size = sizeof(typename Format::Stored); });
  return size;
}

std::string_view name_of(Element element) {
  static constexpr std::array kNames = {"float32", "float64", "bfloat16", "float16",
                                        "int32",   "int64",   "bytes"};
  const auto index = static_cast<size_t>(element);
  return index < kNames.size() ? kNames[index] : "";
}

std::string_view name_of(Reduction reduction) {
  static constexpr std::array kNames = {"sum", "average", "product", "min", "max"};
  const auto index = static_cast<size_t>(reduction);
  return index < kNames.size() ? kNames[index] : "";
}

void reduce(Element element, Reduction reduction, std::byte* to, const std::byte* first,
            const std::byte* second, size_t bytes) {
  with_format(element, [&]<typename Format>(Format) {
    switch (reduction) {
      case Reduction::kSum:
      case Reduction::kAverage:
        return reduce_as<Format, Reduction::kSum>(to, first, second, bytes);
      case Reduction::kProduct:
        return reduce_as<Format, Reduction::kProduct>(to, first, second, bytes);
      case Reduction::kMin:
        return reduce_as<Format, Reduction::kMin>(to, first, second, bytes);
      case Reduction::kMax:
        return reduce_as<Format, Reduction::kMax>(to, first, second, bytes);
    }
  });
}

void divide(Element element, std::byte* values, size_t bytes, int divisor) {
  with_format(element, [=]<typename Format>(Format) {
    constexpr size_t kSize = sizeof(typename Format::Stored);
    const size_t count = bytes / kSize;
#pragma omp simd
    for (size_t index = 0; index < count; ++index) {
      std::byte* value = values + index * kSize;
      store<Format>(value, load<Format>(value) / divisor);
    }
  });
}

}  // namespace weft
