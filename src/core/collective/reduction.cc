#include "core/collective/reduction.h"

#include <algorithm>
#include <array>
#include <type_traits>

#include "core/collective/formats.h"

namespace weft {
namespace {

// Signed overflow is undefined, so integers are added and multiplied without their signs.
template <typename Number>
auto wrapping(Number value) {
  if constexpr (std::is_integral_v<Number>) {
    return static_cast<std::make_unsigned_t<decltype(+value)>>(value);
  } else {
    return value;
  }
}

template <Reduction kReduction, typename Number>
[[gnu::always_inline]] inline Number reduce_one(Number first, Number second) {
  if constexpr (kReduction == Reduction::kSum) {
    return static_cast<Number>(wrapping(first) + wrapping(second));
  } else if constexpr (kReduction == Reduction::kProduct) {
    return static_cast<Number>(wrapping(first) * wrapping(second));
  } else if constexpr (kReduction == Reduction::kAnd) {
    return first & second;
  } else if constexpr (kReduction == Reduction::kOr) {
    return first | second;
  } else if constexpr (kReduction == Reduction::kXor) {
    return first ^ second;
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
                  reduce_one<kReduction>(load<Format>(first + at), load<Format>(second + at)));
  }
}

template <typename Format, Reduction kReduction>
void reduce_as(std::byte* to, const std::byte* first, const std::byte* second, size_t bytes) {
  if constexpr (std::is_same_v<Format, Float16>) {
    constexpr size_t kAtOnce = 512;
    alignas(64) std::array<std::byte, 2 * kAtOnce> left;
    alignas(64) std::array<std::byte, 2 * kAtOnce> right;
    for (size_t at = 0; at < bytes; at += kAtOnce) {
      const size_t count = std::min(kAtOnce, bytes - at) / 2;
      Float16::widen_all(left.data(), first + at, count);
      Float16::widen_all(right.data(), second + at, count);
      reduce_as<Native<float>, kReduction>(left.data(), left.data(), right.data(), 4 * count);
      Float16::narrow_all(to + at, left.data(), count);
    }
  } else {
    run_vectorised([=] { reduce_loop<Format, kReduction>(to, first, second, bytes); });
  }
}

}  // namespace

int size_of(Element element) {
  int size = 0;
  with_format(element, [&]<typename Format>(Format) { size = sizeof(typename Format::Stored); });
  return size;
}

std::string_view name_of(Element element) {
  static constexpr std::array kNames = {"float32", "float64", "bfloat16", "float16", "int32",
                                        "int64",   "bytes",   "int8",     "int16",   "uint16",
                                        "uint32",  "uint64",  "bool"};
  const auto index = static_cast<size_t>(element);
  return index < kNames.size() ? kNames[index] : "";
}

std::string_view name_of(Reduction reduction) {
  static constexpr std::array kNames = {"sum", "average", "product",          "min", "max", "and",
                                        "or",  "xor",     "premultiplied sum"};
  const auto index = static_cast<size_t>(reduction);
  return index < kNames.size() ? kNames[index] : "";
}

void reduce(Element element, Reduction reduction, std::byte* to, const std::byte* first,
            const std::byte* second, size_t bytes) {
  with_format(element, [&]<typename Format>(Format) {
    switch (reduction) {
      case Reduction::kSum:
      case Reduction::kAverage:
      case Reduction::kPremultipliedSum:
        return reduce_as<Format, Reduction::kSum>(to, first, second, bytes);
      case Reduction::kProduct:
        return reduce_as<Format, Reduction::kProduct>(to, first, second, bytes);
      case Reduction::kMin:
        return reduce_as<Format, Reduction::kMin>(to, first, second, bytes);
      case Reduction::kMax:
        return reduce_as<Format, Reduction::kMax>(to, first, second, bytes);
      case Reduction::kAnd:
        return reduce_as<Native<uint8_t>, Reduction::kAnd>(to, first, second, bytes);
      case Reduction::kOr:
        return reduce_as<Native<uint8_t>, Reduction::kOr>(to, first, second, bytes);
      case Reduction::kXor:
        return reduce_as<Native<uint8_t>, Reduction::kXor>(to, first, second, bytes);
    }
  });
}

}  // namespace weft
