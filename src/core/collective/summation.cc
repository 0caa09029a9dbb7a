#include "core/collective/summation.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <type_traits>

#include "core/collective/formats.h"

namespace weft {
namespace {

// A float32 has no more range than a bfloat16, so a sum in it could overflow where the mean fits.
struct HalfDouble {
  using Stored = uint32_t;

  static double widen(uint32_t stored) { return std::bit_cast<double>(uint64_t{stored} << 32); }

  static uint32_t narrow(double value) {
    const auto bits = std::bit_cast<uint64_t>(value);
    return static_cast<uint32_t>((bits + 0x7fffffff + ((bits >> 32) & 1)) >> 32);
  }
};

// The running totals of so many elements fit in the first cache beside their operands.
constexpr size_t kBatch = 1024;

// Running totals of one batch of elements in `Format`, whose wide form is `Wide`.
template <typename Format, typename Wide, typename Total>
class PlainTotals {
 public:
  static constexpr size_t kSize = sizeof(typename Format::Stored);
  static constexpr size_t kWideSize = sizeof(typename Wide::Stored);

  void clear(size_t index) { totals_[index] = -Total{0}; }  // Minus zero changes no addend.

  template <typename As>
  void add(size_t index, const std::byte* narrow, auto weight) {
    totals_[index] += static_cast<Total>(load<As>(narrow)) * static_cast<Total>(weight);
  }
  void add_wide(size_t index, const std::byte* wide, auto factor) {
    add<Wide>(index, wide, factor);
  }

  template <typename As>
  void put(size_t index, std::byte* to, int divisor) const {
    using Number = decltype(load<As>(to));
    store<As>(to, static_cast<Number>(totals_[index] / static_cast<Total>(divisor)));
  }
  void put_wide(size_t index, std::byte* to) const { put<Wide>(index, to, 1); }

 private:
  alignas(64) std::array<Total, kBatch> totals_;
};

// The same for float64, which has no wider type. A total is high * kScale + low: `high` is scaled
// down so that it cannot overflow, and `low` collects all that scaling and rounding take from it.
template <int kBinades>
class CompensatedTotals {
 public:
  static constexpr size_t kSize = 8;
  static constexpr size_t kWideSize = 16;

  void clear(size_t index) { high_[index] = low_[index] = -0.0; }

  template <typename As>
  void add(size_t index, const std::byte* narrow, int weight) {
    const double value = load<As>(narrow);
    const double high = value / kScale;
    const double low = value - high * kScale;
    if (weight == 1) return accumulate(index, high, low);
    const double head = head_of(high);
    accumulate(index, head * weight, low * weight);
    accumulate(index, high == head ? -0.0 : (high - head) * weight, 0);
  }

  template <typename As>
  void add(size_t index, const std::byte* narrow, double factor) {
    const double value = load<As>(narrow);
    const double product = value * factor;
    const bool overflows = std::isinf(product) && std::isfinite(factor);
    const double high = overflows ? value / kScale * factor : product / kScale;
    accumulate(index, high, overflows ? 0 : product - high * kScale);
  }

  // The factor is a power of two.
  void add_wide(size_t index, const std::byte* wide, auto factor) {
    accumulate(index, load<Double>(wide) * factor, load<Double>(wide + kSize) * factor);
  }

  template <typename As>
  void put(size_t index, std::byte* to, int divisor) const {
    const double quotient = high_[index] / divisor;
    const double head = head_of(quotient);
    const double remainder = high_[index] - head * divisor - (quotient - head) * divisor;
    const double rest = (remainder * kScale + low_[index]) / divisor;
    // Beside the largest number only the first order is safe, and beside the least only the second.
    const double value =
        std::abs(quotient) > 1 ? (quotient + rest / kScale) * kScale : quotient * kScale + rest;
    // The rest is NaN if the total is infinite, and a rest of zero would lose the sign of a zero.
    store<As>(to, std::abs(rest) > 0 ? value : quotient * kScale);
  }

  void put_wide(size_t index, std::byte* to) const {
    store<Double>(to, high_[index]);
    store<Double>(to + kSize, low_[index]);
  }

 private:
  using Double = Native<double>;
  static constexpr double kScale = std::bit_cast<double>(uint64_t{1023 + kBinades} << 52);

  // The first 26 bits. Both they and the others can be multiplied by a number of ranks exactly.
  static double head_of(double value) {
    return std::bit_cast<double>(std::bit_cast<uint64_t>(value) >> 27 << 27);
  }

  // Knuth's two-sum gives the exact error of an addition.
  void accumulate(size_t index, double high, double low) {
    const double sum = high_[index] + high;
    const double added = sum - high_[index];
    const double error = (high_[index] - (sum - added)) + (high - added);
    high_[index] = sum;
    low_[index] += low + error * kScale;
  }

  alignas(64) std::array<double, kBatch> high_;
  alignas(64) std::array<double, kBatch> low_;
};

template <typename Step>
void for_each_element(size_t count, Step step) {
#pragma omp simd
  for (size_t index = 0; index < count; ++index) step(index);
}

// Gives the common factor of 1 a loop of its own, from which the compiler drops the arithmetic.
template <typename Step>
void for_each_element(size_t count, auto factor, Step step) {
  if (factor == 1) return for_each_element(count, [=](size_t index) { step(index, 1); });
  for_each_element(count, [=](size_t index) { step(index, factor); });
}

template <typename Format, typename Totals>
void add_narrow(Totals& totals, const std::byte* from, size_t count, auto weight) {
  if constexpr (std::is_same_v<Format, Float16>) {
    alignas(64) std::array<std::byte, kBatch * sizeof(float)> floats;
    Float16::widen_all(floats.data(), from, count);
    add_narrow<Native<float>>(totals, floats.data(), count, weight);
  } else {
    for_each_element(count, weight, [&totals, from](size_t index, auto factor) {
      totals.template add<Format>(index, from + index * sizeof(typename Format::Stored), factor);
    });
  }
}

template <typename Format, typename Totals>
void put_narrow(const Totals& totals, std::byte* to, size_t count, int divisor) {
  if constexpr (std::is_same_v<Format, Float16>) {
    alignas(64) std::array<std::byte, kBatch * sizeof(float)> floats;
    put_narrow<Native<float>>(totals, floats.data(), count, divisor);
    Float16::narrow_all(to, floats.data(), count);
  } else {
    for_each_element(count, divisor, [&totals, to](size_t index, int factor) {
      totals.template put<Format>(index, to + index * sizeof(typename Format::Stored), factor);
    });
  }
}

struct Sum {
  std::span<const Partial> partials;
  Reduction reduction;
  std::byte* to;
  bool to_wide;
  size_t elements;

  bool is_average() const { return reduction == Reduction::kAverage; }
};

template <typename Format, typename Totals>
void add_batch(const Sum& sum, size_t first, size_t count) {
  Totals totals;
  for_each_element(count, [&totals](size_t index) { totals.clear(index); });
  int ranks = 0;
  for (const Partial& partial : sum.partials) {
    ranks += partial.ranks;
    if (partial.is_wide) {
      const std::byte* from = partial.bytes + first * Totals::kWideSize;
      for_each_element(count, partial.factor, [&totals, from](size_t index, auto factor) {
        totals.add_wide(index, from + index * Totals::kWideSize, factor);
      });
    } else if (partial.factor != 1) {
      if constexpr (std::is_floating_point_v<decltype(load<Format>(nullptr))>) {
        add_narrow<Format>(totals, partial.bytes + first * Totals::kSize, count, partial.factor);
      }
    } else {
      add_narrow<Format>(totals, partial.bytes + first * Totals::kSize, count,
                         sum.is_average() ? partial.ranks : 1);
    }
  }
  if (sum.to_wide) {
    std::byte* to = sum.to + first * Totals::kWideSize;
    for_each_element(count, [&totals, to](size_t index) {
      totals.put_wide(index, to + index * Totals::kWideSize);
    });
  } else {
    put_narrow<Format>(totals, sum.to + first * Totals::kSize, count, sum.is_average() ? ranks : 1);
  }
}

template <typename Format, typename Totals>
void add_all(const Sum& sum) {
  for (size_t first = 0; first < sum.elements; first += kBatch) {
    const size_t count = std::min(kBatch, sum.elements - first);
    run_vectorised([&] { add_batch<Format, Totals>(sum, first, count); });
  }
}

template <typename Format, typename Wide, typename Total = typename Wide::Stored>
void add_plainly(const Sum& sum) {
  add_all<Format, PlainTotals<Format, Wide, Total>>(sum);
}

void add_compensated(const Sum& sum) {
  constexpr int kForRanks = 24;
  constexpr int kForProducts = kForRanks + binades_for_products(Element::kFloat64);
  if (sum.reduction == Reduction::kPremultipliedSum) {
    return add_all<Native<double>, CompensatedTotals<kForProducts>>(sum);
  }
  add_all<Native<double>, CompensatedTotals<kForRanks>>(sum);
}

void add(Element element, const Sum& sum) {
  switch (element) {
    case Element::kFloat32:
      return add_plainly<Native<float>, Native<double>>(sum);
    case Element::kFloat64:
      return add_compensated(sum);
    case Element::kBfloat16:
      return add_plainly<Bfloat16, HalfDouble, double>(sum);
    case Element::kFloat16:
      return add_plainly<Float16, Native<float>, double>(sum);
    case Element::kInt32:
      return add_plainly<Native<int32_t>, Native<int64_t>>(sum);
    case Element::kInt64:
      return add_plainly<Native<int64_t>, Native<__int128_t>>(sum);
    case Element::kInt8:
      return add_plainly<Native<int8_t>, Native<int32_t>>(sum);
    case Element::kInt16:
      return add_plainly<Native<int16_t>, Native<int64_t>>(sum);
    case Element::kUint16:
      return add_plainly<Native<uint16_t>, Native<uint64_t>>(sum);
    case Element::kUint32:
      return add_plainly<Native<uint32_t>, Native<uint64_t>>(sum);
    case Element::kUint64:
      return add_plainly<Native<uint64_t>, Native<__uint128_t>>(sum);
    case Element::kByte:
    case Element::kBool:
      return add_plainly<Native<uint8_t>, Native<uint32_t>>(sum);
  }
}

}  // namespace

void combine(Element element, Reduction reduction, std::span<const Partial> partials, std::byte* to,
             bool to_wide, size_t bytes) {
  const auto is_plain = [](const Partial& each) { return !each.is_wide && each.factor == 1; };
  const bool are_plain = !to_wide && std::ranges::all_of(partials, is_plain);
  if (are_plain && partials.size() == 1) {
    std::memcpy(to, partials.front().bytes, bytes);
    return;
  }
  const bool is_average = reduction == Reduction::kAverage;
  const bool would_round_again = is_sum(reduction) && is_float(element) && partials.size() > 2;
  if (!are_plain || is_average || would_round_again) {
    return add(element, {partials, reduction, to, to_wide, bytes / size_of(element)});
  }
  const std::byte* so_far = partials.front().bytes;
  for (const Partial& partial : partials.subspan(1)) {
    reduce(element, reduction, to, so_far, partial.bytes, bytes);
    so_far = to;
  }
}

}  // namespace weft
