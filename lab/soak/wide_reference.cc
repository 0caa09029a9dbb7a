#include "lab/soak/wide_reference.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "core/collective/counts.h"
#include "core/collective/summation.h"
#include "lab/sim/inexact_data.h"

namespace weft::soak {
namespace {

using DataKind = sim::InexactData::Kind;

// With fewer, the ratio of two RMS errors is too much a matter of chance.
constexpr uint64_t kLeastElementsForRms = 4096;

class Reference {
 public:
  explicit Reference(const sim::Task& task)
      : call_(task.collective),
        data_(call_.element, task.data_seed),
        ranks_(task.roster->ranks()) {}

  std::optional<std::string> compare(uint64_t index, uint64_t word) {
    return is_float(call_.element) ? compare_float(index, sim::float_of(call_.element, word))
                                   : compare_integer(index, sim::integer_of(call_.element, word));
  }

  // Of the normally distributed elements that have been compared.
  std::optional<std::string> find_excess_rms() const {
    if (normal_elements_ < kLeastElementsForRms) return std::nullopt;
    if (std::abs(growth_) > 0.2 * std::sqrt(squares_ * normal_elements_)) {
      return "the errors lean to one side, so some rounding is not to the nearest";
    }
    if (squares_ <= rms_limit() * rms_limit() * squares_of_one_rounding_) return std::nullopt;
    return fmt::format("the RMS error is {:.2f} times that of one rounding, not at most {:.2f}",
                       std::sqrt(squares_ / squares_of_one_rounding_), rms_limit());
  }

 private:
  std::optional<std::string> compare_integer(uint64_t index, int64_t got) const {
    __int128_t sum = 0;
    for (int rank = 0; rank < ranks_; ++rank) {
      sum += sim::integer_of(call_.element, data_.word(rank, index));
    }
    const int64_t right = sim::integer_of(call_.element, static_cast<uint64_t>(sum / divisor_));
    if (got == right) return std::nullopt;
    return fmt::format("element {} is {}, not {}", index, got, right);
  }

  std::optional<std::string> compare_float(uint64_t index, double got) {
    long double exact = 0;
    long double magnitude = 0;
    for (int rank = 0; rank < ranks_; ++rank) {
      const long double factor = data_.factor(rank, call_.reduction);
      const long double term = factor * sim::float_of(call_.element, data_.word(rank, index));
      exact += term;
      magnitude += std::abs(term);
    }
    exact /= divisor_;
    magnitude /= divisor_;
    const DataKind kind = data_.kind_at(index);
    if (kind == DataKind::kNormal) note_error(got, exact);
    if (is_close(kind, got, exact, magnitude)) return std::nullopt;
    return fmt::format("element {} is {}, not {}", index, got, exact);
  }

  bool is_close(DataKind kind, double got, long double exact, long double magnitude) const {
    if (!std::isfinite(exact)) return got == exact || (std::isnan(got) && std::isnan(exact));
    const int allowed = roundings_at(magnitude);
    long double tolerance = allowed * (magnitude * unit_roundoff_ + limits_.least / 2.0L);
    if (call_.reduction != Reduction::kAverage) {
      if (std::isinf(got)) return (got > 0 ? exact : -exact) + tolerance > limits_.greatest;
    } else if (kind == DataKind::kEqual && exact != 0) {
      tolerance = std::max(std::ldexp(2 * unit_roundoff_, std::ilogb(exact)), limits_.least);
    }
    return std::abs(got - exact) <= tolerance;
  }

  void note_error(double got, long double exact) {
    const double best =
        sim::float_of(call_.element, sim::nearest_word(call_.element, static_cast<double>(exact)));
    ++normal_elements_;
    growth_ += std::abs(got) - std::abs(exact);
    squares_ += (got - exact) * (got - exact);
    squares_of_one_rounding_ += (best - exact) * (best - exact);
  }

  bool is_auto() const {
    return call_.kind != CollectiveKind::kAllReduce || chooses_by_size(call_.algorithm);
  }

  // Those of a balanced tree and a division: the factors that are drawn multiply exactly. `auto` is
  // promised twice the RMS error of one rounding, which allows it four.
  int roundings() const {
    const int depth = static_cast<int>(std::bit_width(ranks_ - 1U)) + (divisor_ > 1 ? 1 : 0);
    return std::max(is_auto() ? 4 : 1, depth);
  }

  // At the top of their range, partial sums give up their last bit for more range.
  int roundings_at(long double magnitude) const {
    const bool is_premultiplied =  // Those of float16 are wide.
        call_.reduction == Reduction::kPremultipliedSum && call_.element != Element::kFloat16;
    const int binades = static_cast<int>(std::bit_width(ranks_ - 1U)) +
                        (is_premultiplied ? binades_for_products(call_.element) : 0);
    if (std::ldexp(magnitude, binades) <= limits_.greatest) return roundings();
    return std::max(4, (is_premultiplied ? 2 : 1) * roundings());
  }

  double rms_limit() const {
    // A tree itself must pass, so its limit is raised by six standard deviations of the estimate.
    return is_auto() && size_of(call_.element) == 2 ? 2 : 1.15 * std::sqrt(roundings());
  }

  const Collective& call_;
  const sim::InexactData data_;
  const int ranks_;
  const int divisor_ = call_.reduction == Reduction::kAverage ? ranks_ : 1;
  const sim::FloatLimits limits_ = sim::limits_of(call_.element);
  const double unit_roundoff_ = std::ldexp(1, -limits_.digits);

  uint64_t normal_elements_ = 0;
  long double growth_ = 0;  // Of their magnitudes, added up.
  long double squares_ = 0;
  long double squares_of_one_rounding_ = 0;
};

}  // namespace

std::optional<std::string> find_inaccuracy(const sim::Task& task, int rank,
                                           std::span<const std::byte> output) {
  const Collective& call = task.collective;
  const uint64_t size = size_of(call.element);
  const uint64_t first = call.kind == CollectiveKind::kReduceScatter
                             ? Parts(call, *task.roster).of(rank).offset / size
                             : 0;
  Reference reference(task);
  for (uint64_t index = 0; index < output.size() / size; ++index) {
    const uint64_t word = sim::word_at(call.element, output, index);
    if (auto flaw = reference.compare(first + index, word)) return flaw;
  }
  return reference.find_excess_rms();
}

}  // namespace weft::soak
