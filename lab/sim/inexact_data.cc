#include "lab/sim/inexact_data.h"

#include <array>
#include <bit>
#include <cfloat>
#include <cstring>

#include "core/base/random.h"
#include "core/collective/short_floats.h"

namespace weft::sim {
namespace {

// The sum of four uniform draws, with noise that fills even a float64's digits.
double bell_shaped(uint64_t bits) {
  const uint64_t sum =
      (bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff) + (bits >> 48);
  return (static_cast<double>(sum) - 2 * 0xffff + static_cast<double>(bits >> 1) * 0x1p-63) / 37837;
}

}  // namespace

FloatLimits limits_of(Element element) {
  if (element == Element::kBfloat16) return {8, 0x1p-133, 0x1.fep127};
  if (element == Element::kFloat16) return {11, 0x1p-24, 65504};
  if (element == Element::kFloat32) return {FLT_MANT_DIG, FLT_TRUE_MIN, FLT_MAX};
  return {DBL_MANT_DIG, DBL_TRUE_MIN, DBL_MAX};
}

uint64_t word_at(Element element, std::span<const std::byte> bytes, uint64_t index) {
  const int size = size_of(element);
  uint64_t word = 0;
  std::memcpy(&word, &bytes[index * size], size);
  return word;
}

double float_of(Element element, uint64_t word) {
  if (element == Element::kBfloat16) return Bfloat16::widen(static_cast<uint16_t>(word));
  if (element == Element::kFloat16) return Float16::widen(static_cast<uint16_t>(word));
  if (element == Element::kFloat32) return std::bit_cast<float>(static_cast<uint32_t>(word));
  return std::bit_cast<double>(word);
}

int64_t integer_of(Element element, uint64_t word) {
  if (element == Element::kByte) return static_cast<uint8_t>(word);
  return element == Element::kInt32 ? static_cast<int32_t>(word) : static_cast<int64_t>(word);
}

uint64_t nearest_word(Element element, double value) {
  if (element == Element::kFloat64) return std::bit_cast<uint64_t>(value);
  const auto single = static_cast<float>(value);
  if (element == Element::kBfloat16) return Bfloat16::narrow(single);
  return element == Element::kFloat16 ? Float16::narrow(single) : std::bit_cast<uint32_t>(single);
}

InexactData::Kind InexactData::kind_at(uint64_t index) const {
  const uint64_t drawn = mix(seed_ + index) % 16;
  return drawn > static_cast<uint64_t>(Kind::kNotFinite) ? Kind::kNormal : static_cast<Kind>(drawn);
}

uint64_t InexactData::word(int rank, uint64_t index) const {
  const uint64_t common = mix(~seed_ + index);
  const uint64_t own = mix(common + rank);
  return is_float(element_) ? float_word(kind_at(index), common, own)
                            : integer_word(kind_at(index), common, own);
}

double InexactData::factor(int rank, Reduction reduction) const {
  constexpr std::array<double, 4> kFactors = {1, 1, -1, 2};
  if (reduction != Reduction::kPremultipliedSum) return 1;
  return kFactors[mix(seed_, rank) % kFactors.size()];
}

// Magnitudes are in the order of their bits. After the greatest come infinity, and then the NaNs.
uint64_t InexactData::float_word(Kind kind, uint64_t common, uint64_t own) const {
  const uint64_t fraction = own & ((uint64_t{1} << (limits_of(element_).digits - 1)) - 1);
  switch (kind) {
    case Kind::kEqual:
      return (common & sign_bit_) | (common >> 61 == 0 ? greatest_ : mix(common) % greatest_);
    case Kind::kHuge:
      return (common & sign_bit_) | (greatest_ - fraction);
    case Kind::kOpposed:
      return (own & sign_bit_) | (greatest_ - fraction);
    case Kind::kTiny:
      return (own & sign_bit_) | fraction;
    case Kind::kNotFinite:
      if (own % 16 > 3) break;
      if (common % 2 == 0) return (common & sign_bit_) | (greatest_ + 1);
      return (own & sign_bit_) | (greatest_ + 1 + own % 2);
    case Kind::kNormal:
      break;
  }
  return nearest_word(element_, bell_shaped(own));
}

uint64_t InexactData::integer_word(Kind kind, uint64_t common, uint64_t own) const {
  const uint64_t near_greatest = (element_ == Element::kByte ? UINT8_MAX : greatest_) - own % 3;
  switch (kind) {
    case Kind::kEqual:
      return common;
    case Kind::kHuge:
      return common % 2 == 0 ? near_greatest : ~near_greatest;
    case Kind::kOpposed:
      return own % 2 == 0 ? near_greatest : ~near_greatest;
    case Kind::kTiny:
      return own % 9 - 4;
    default:
      return own;
  }
}

void InexactData::fill(std::span<std::byte> input, int rank) const {
  for (uint64_t index = 0; index < input.size() / bytes_; ++index) {
    const uint64_t drawn = word(rank, index);
    std::memcpy(&input[index * bytes_], &drawn, bytes_);
  }
}

}  // namespace weft::sim
