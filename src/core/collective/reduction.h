#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace weft {

enum class Element : uint8_t {
  kFloat32,
  kFloat64,
  kBfloat16,
  kFloat16,
  kInt32,
  kInt64,
  kByte,
  kInt8,
  kInt16,
  kUint16,
  kUint32,
  kUint64,
  kBool,
};

constexpr bool is_float(Element element) {
  return element <= Element::kFloat16;
}

// Sums and products of integers wrap around, and bytes are unsigned. The average of integers is the
// exact one, rounded towards zero. A NaN wins in kMin and kMax. In a premultiplied sum, each rank
// has a factor of its own.
enum class Reduction : uint8_t {
  kSum,
  kAverage,
  kProduct,
  kMin,
  kMax,
  kAnd,
  kOr,
  kXor,
  kPremultipliedSum
};

constexpr bool is_bitwise(Reduction reduction) {
  return reduction >= Reduction::kAnd && reduction <= Reduction::kXor;
}

// A sum that is not divided at the end.
constexpr bool is_total(Reduction reduction) {
  return reduction == Reduction::kSum || reduction == Reduction::kPremultipliedSum;
}

// These may be given any bits that a client sent: an unknown value has size 0, or an empty name.
int size_of(Element element);
std::string_view name_of(Element element);
std::string_view name_of(Reduction reduction);

// to = first (reduction) second, element by element. For an average, see summation.h.
// No pointer need be aligned, and `to` may be the same as either operand.
void reduce(Element element, Reduction reduction, std::byte* to, const std::byte* first,
            const std::byte* second, size_t bytes);

}  // namespace weft
