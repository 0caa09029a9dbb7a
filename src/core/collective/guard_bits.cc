#include "core/collective/guard_bits.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cfloat>
#include <cmath>

#include "core/collective/formats.h"
#include "core/collective/split.h"

namespace weft {
namespace {

constexpr unsigned kMostGuardBits = 7;

// A float64 has so many more than a float32.
constexpr unsigned kSpareBits = DBL_MANT_DIG - FLT_MANT_DIG;

// A partial gains its first bit at `onset` / 2^kMostGuardBits hosts, and another with each
// doubling.
unsigned bits_at(unsigned hosts, unsigned onset) {
  return std::min<unsigned>(kMostGuardBits, std::bit_width((hosts << kMostGuardBits) / onset));
}

// The hardest inputs have one sign, so that a partial of i hosts out of N is i/N of the total. Its
// rounding then has (i/N)^2 of the variance of the total's, and each guard bit leaves a quarter of
// that. A balanced tree's partials have 1 - 2/N together.
bool errs_less_than_a_tree(unsigned hosts, unsigned onset) {
  constexpr double kMargin = 0.85;  // For a total at the top of its binade, where most hops are.
  double variance = 0;
  for (unsigned count = 2; count < hosts; ++count) {
    variance += 1.0 * count * count / (1 << 2 * bits_at(count, onset));
  }
  return variance <= kMargin * hosts * (hosts - 2);
}

// The low `bits` of every field of `field` bits in a word.
uint64_t low_bits_of_each(unsigned field, unsigned bits) {
  return UINT64_MAX / (UINT64_MAX >> (64 - field)) * ((uint64_t{1} << bits) - 1);
}

// Moves the guard bits of eight elements between a byte for each and the low end of the word.
class Octets {
 public:
  explicit Octets(unsigned bits)
      : gap_(8 - bits),
        of_one_(low_bits_of_each(16, bits)),
        of_two_(low_bits_of_each(32, 2 * bits)),
        of_four_(low_bits_of_each(64, 4 * bits)) {}

  uint64_t packed(uint64_t word) const {
    word = (word & of_one_) | (word & ~of_one_) >> gap_;
    word = (word & of_two_) | (word & ~of_two_) >> 2 * gap_;
    return (word & of_four_) | (word & ~of_four_) >> 4 * gap_;
  }
  uint64_t unpacked(uint64_t word) const {
    word &= UINT64_MAX >> 8 * gap_;
    word = (word & of_four_) | (word & ~of_four_) << 4 * gap_;
    word = (word & of_two_) | (word & ~of_two_) << 2 * gap_;
    return (word & of_one_) | (word & ~of_one_) << gap_;
  }

 private:
  unsigned gap_;
  uint64_t of_one_;
  uint64_t of_two_;
  uint64_t of_four_;
};

// Converts every `from_step` bytes to `to_step`. Whole words are read and written while they fit.
template <typename Convert>
void convert_words(std::span<const std::byte> from, size_t from_step, std::span<std::byte> to,
                   size_t to_step, Convert convert) {
  using Word = Native<uint64_t>;
  size_t read = 0;
  size_t written = 0;
  for (; read + 8 <= from.size() && written + 8 <= to.size();
       read += from_step, written += to_step) {
    store<Word>(&to[written], convert(load<Word>(&from[read])));
  }
  for (; written < to.size(); read += from_step, written += to_step) {
    uint64_t word = 0;
    std::memcpy(&word, &from[read], std::min(from_step, from.size() - read));
    word = convert(word);
    std::memcpy(&to[written], &word, std::min(to_step, to.size() - written));
  }
}

// The partials are of type `Number`. Those that are `is_large` have one bit less.
template <typename Number, typename Own, typename IsLarge>
void add(const GuardedSum sum, IsLarge is_large) {
  const auto exact_at = [=](size_t index) {
    const double partial = load<Native<Number>>(sum.partial + index * sizeof(Number));
    const uint32_t guard = static_cast<uint32_t>(sum.guards[index])
                           << (kSpareBits - sum.bits + is_large(partial));
    return std::bit_cast<double>(std::bit_cast<uint64_t>(partial) | guard) +
           load<Native<Own>>(sum.own.bytes + index * sizeof(Own));
  };
  const size_t count = sum.guards.size();
  if (sum.to_bits == 0) {
#pragma omp simd
    for (size_t index = 0; index < count; ++index) {
      store<Native<float>>(sum.to + index * sizeof(float), static_cast<float>(exact_at(index)));
    }
    return;
  }
  const uint32_t mask = (1U << sum.to_bits) - 1;
  // With these variables inside the marked loop, GCC would use vectors of half the width.
  const auto round_at = [=](size_t index, uint32_t threshold) {
    const double exact = exact_at(index);
    const unsigned spare = kSpareBits + is_large(exact);
    const unsigned dropped = spare - sum.to_bits;
    const uint64_t rounded = std::bit_cast<uint64_t>(exact) + (threshold >> (32 - dropped));
    sum.to_guards[index] = static_cast<std::byte>(static_cast<uint32_t>(rounded) >> dropped & mask);
    store<Native<Number>>(sum.to + index * sizeof(Number),
                          static_cast<Number>(std::bit_cast<double>(rounded >> spare << spare)));
  };
  uint32_t threshold = golden_fraction(sum.position_in_ring + sum.first_element);
#pragma omp simd linear(threshold : golden_fraction(1))
  for (size_t index = 0; index < count; ++index) {
    round_at(index, threshold);
    threshold += golden_fraction(1);
  }
}

template <typename Number, typename IsLarge>
void add_as(const GuardedSum& sum, IsLarge is_large) {
  run_vectorised([&] {
    sum.own.is_wide ? add<Number, double>(sum, is_large) : add<Number, float>(sum, is_large);
  });
}

// Codes of large partials are no floats, so they go through the wide form.
void add_large(const GuardedSum& sum, const Headroom& headroom) {
  const size_t bytes = sum.guards.size() * sizeof(float);
  std::vector<std::byte> partial(2 * bytes);
  std::vector<std::byte> result(2 * bytes);
  headroom.add(std::array{Partial{sum.partial, 2}}, partial.data(), Headroom::Form::kWide, bytes);
  GuardedSum wide = sum;
  wide.partial = partial.data();
  if (sum.to_bits > 0) wide.to = result.data();
  const double least_large = std::ldexp(2.0, FLT_MAX_EXP - headroom.binades());
  add_as<double>(wide, [=](double value) { return std::abs(value) >= least_large ? 1U : 0U; });
  if (sum.to_bits == 0) return;
  headroom.add(std::array{Partial{wide.to, 1, true}}, sum.to, Headroom::Form::kPartial, bytes);
}

}  // namespace

std::vector<unsigned> guard_bits_in_ring(int hosts) {
  std::vector<unsigned> bits(hosts + 1);
  unsigned enough = 1;
  for (unsigned too_late = hosts << kMostGuardBits; too_late - enough > 1;) {
    const unsigned onset = (enough + too_late) / 2;
    (errs_less_than_a_tree(hosts, onset) ? enough : too_late) = onset;
  }
  for (int count = 2; count < hosts; ++count) bits[count] = bits_at(count, enough);
  return bits;
}

void make_room_for_guard_bits(Schedule& schedule, int slot_bytes) {
  const std::vector<Stream> before = schedule.incoming;
  for (auto* each_way : {&schedule.incoming, &schedule.outgoing}) {
    for (Stream& stream : *each_way) {
      uint64_t start = 0;
      for (Range& range : stream.ranges) {
        range.start = start;
        range.guard_bits = range.from.guard_bits;
        range.length = range.in_stream(range.length, slot_bytes);
        start += round_up(+range.length, slot_bytes);
        stream.layout = mix(stream.layout, range.guard_bits);
        for (Gate& gate : range.gates) {
          if (gate.is_open()) continue;
          const std::vector<Range>& ranges = before[gate.stream].ranges;
          const auto found = std::ranges::lower_bound(ranges, +gate.offset, {}, &Range::start);
          WEFT_CHECK(each_way == &schedule.outgoing && found->start == gate.offset);
          const Range& awaited = schedule.incoming[gate.stream].ranges[found - ranges.begin()];
          gate.offset = awaited.start;
          gate.guard_bits = awaited.guard_bits;
        }
      }
    }
  }
}

void pack_guard_bits(std::span<const std::byte> guards, unsigned bits, std::byte* packed) {
  convert_words(guards, 8, {packed, divide_up(guards.size() * bits, 8)}, bits,
                [octets = Octets(bits)](uint64_t word) { return octets.packed(word); });
}

void unpack_guard_bits(const std::byte* packed, unsigned bits, std::span<std::byte> guards) {
  if (bits == 0) return std::fill(guards.begin(), guards.end(), std::byte{0});
  convert_words({packed, divide_up(guards.size() * bits, 8)}, bits, guards, 8,
                [octets = Octets(bits)](uint64_t word) { return octets.unpacked(word); });
}

void GuardedSum::run(const Headroom& headroom) const {
  add_as<float>(*this, [](double) { return 0U; });
  const size_t bytes = guards.size() * sizeof(float);
  if (headroom.are_ordinary(partial, bytes) && headroom.are_ordinary(to, bytes)) return;
  add_large(*this, headroom);
}

}  // namespace weft
