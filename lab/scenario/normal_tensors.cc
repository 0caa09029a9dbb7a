#include "lab/scenario/normal_tensors.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <vector>

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/collective/short_floats.h"

namespace weft {
namespace {

constexpr size_t kChunkElements = 1024;

// With so many, three roundings (a ratio of 1.73) stay six standard deviations below the limit.
constexpr uint64_t kLeastElementsForRms = 4096;

// A look-up by 16 random bits is far cheaper than a fresh draw.
const std::vector<uint16_t>& normal_values() {
  static const std::vector<uint16_t> values = [] {
    std::vector<uint16_t> drawn;
    for (Random random(0); drawn.size() <= UINT16_MAX;) {
      const double radius = std::sqrt(-2 * std::log(1 - random.unit()));
      const auto value = static_cast<float>(radius * std::cos(std::numbers::pi * random.unit()));
      drawn.insert(drawn.end(), {Bfloat16::narrow(value), Bfloat16::narrow(-value)});
    }
    return drawn;
  }();
  return values;
}

// A rounding errs by up to 2^-8 of a partial sum, whose usual size is at most the terms' norm. The
// limit is about 14 standard deviations of the error that is allowed.
bool is_outlier(double error, double exact, double norm) {
  return !(std::abs(error) <= 2 * 0x1p-8 * (std::abs(exact) + 6 * norm));
}

}  // namespace

SumError& SumError::operator+=(const SumError& other) {
  elements += other.elements;
  outliers += other.outliers;
  squares += other.squares;
  squares_of_one_rounding += other.squares_of_one_rounding;
  return *this;
}

bool SumError::has_excess_rms() const {
  return elements >= kLeastElementsForRms && squares > 2 * 2 * squares_of_one_rounding;
}

void NormalTensors::fill(std::span<uint16_t> part, uint64_t start, int rank) const {
  const std::vector<uint16_t>& values = normal_values();
  uint64_t counter = mix(seed_, rank) + start;
  for (uint16_t& element : part) element = values[static_cast<uint16_t>(mix(counter++))];
}

bool NormalTensors::is_input(std::span<const uint16_t> tensor, int rank) const {
  std::vector<uint16_t> expected(tensor.size());
  fill_input(expected, rank);
  return std::ranges::equal(tensor, expected);
}

SumError NormalTensors::error_in_share(std::span<const uint16_t> sum, int rank) const {
  const size_t first = sum.size() * rank / ranks_;
  return error_in_part(sum.subspan(first, sum.size() * (rank + 1) / ranks_ - first), first);
}

SumError NormalTensors::error_in_part(std::span<const uint16_t> part, uint64_t first) const {
  SumError error;
  for (size_t at = 0; at < part.size(); at += kChunkElements) {
    error += error_in(part.subspan(at, std::min(kChunkElements, part.size() - at)), first + at);
  }
  return error;
}

SumError NormalTensors::error_in(std::span<const uint16_t> part, uint64_t start) const {
  std::array<uint16_t, kChunkElements> input;
  std::array<double, kChunkElements> exact{};
  std::array<double, kChunkElements> squared_norm{};
  for (int rank = 0; rank < ranks_; ++rank) {
    if (std::ranges::count(absent_ranks_, rank) > 0) continue;
    fill(std::span(input).first(part.size()), start, rank);
    for (size_t index = 0; index < part.size(); ++index) {
      const double term = Bfloat16::widen(input[index]);
      exact[index] += term;
      squared_norm[index] += term * term;
    }
  }
  SumError all{.elements = part.size()};
  for (size_t index = 0; index < part.size(); ++index) {
    const double error = Bfloat16::widen(part[index]) - exact[index];
    const double least =
        Bfloat16::widen(Bfloat16::narrow(static_cast<float>(exact[index]))) - exact[index];
    all.outliers += is_outlier(error, exact[index], std::sqrt(squared_norm[index])) ? 1 : 0;
    all.squares += error * error;
    all.squares_of_one_rounding += least * least;
  }
  return all;
}

uint64_t NormalTensors::digest_of(std::span<const uint16_t> sum) {
  return hash_of(std::string_view(reinterpret_cast<const char*>(sum.data()), sum.size_bytes()), 0);
}

}  // namespace weft
