#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "core/collective/reduction.h"

namespace weft::sim {

// Of a floating-point type.
struct FloatLimits {
  int digits = 0;
  double least = 0;  // The smallest denormal.
  double greatest = 0;
};

FloatLimits limits_of(Element element);

// An element is handled as the low bits of a word.
uint64_t word_at(Element element, std::span<const std::byte> bytes, uint64_t index);
double float_of(Element element, uint64_t word);
int64_t integer_of(Element element, uint64_t word);
uint64_t nearest_word(Element element, double value);

// Inputs whose sums are not exact in their type. The seed gives each index one of these kinds.
class InexactData {
 public:
  enum class Kind : uint8_t {
    kNormal,     // Floats that are about normally distributed, or any integers.
    kEqual,      // The same on every rank, and of any size.
    kHuge,       // Of one sign, and so large that two overflow or wrap.
    kOpposed,    // As large, with either sign.
    kTiny,       // Denormals, or integers around zero.
    kNotFinite,  // Some ranks have an infinity or a NaN.
  };

  InexactData(Element element, uint64_t seed) : element_(element), seed_(seed) {}

  Kind kind_at(uint64_t index) const;
  uint64_t word(int rank, uint64_t index) const;
  double factor(int rank, Reduction reduction) const;  // Its products are exact.
  void fill(std::span<std::byte> input, int rank) const;

 private:
  uint64_t float_word(Kind kind, uint64_t common, uint64_t own) const;
  uint64_t integer_word(Kind kind, uint64_t common, uint64_t own) const;

  Element element_;
  uint64_t seed_;
  int bytes_ = size_of(element_);
  uint64_t sign_bit_ = uint64_t{1} << (8 * bytes_ - 1);
  uint64_t greatest_ =
      is_float(element_) ? nearest_word(element_, limits_of(element_).greatest) : sign_bit_ - 1;
};

}  // namespace weft::sim
