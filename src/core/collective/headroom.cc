#include "core/collective/headroom.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <memory>
#include <vector>

#include "core/base/cache.h"
#include "core/collective/formats.h"

namespace weft {
namespace {

// The codes of a partial, which are the bits of a float as a signed integer. A large one stands for
// a float that has been scaled down by 2^binades.
template <typename Integer, int kMantissaBits>
class Codes {
 public:
  using Bits = Integer;
  static constexpr Bits kMinusZero = std::numeric_limits<Bits>::min();

  explicit Codes(int binades)
      : scaling_(static_cast<Bits>(binades * kBinade)),
        first_large_(static_cast<Bits>(
            std::min<uint64_t>(static_cast<uint64_t>(kInfinity - scaling_) + kBinade, kNan))) {}

  static Bits magnitude_of(Bits bits) { return bits & kNan; }
  bool is_large(Bits bits) const { return magnitude_of(bits) >= first_large_; }

  // Added to a magnitude, this reaches the sign unless the number is ordinary.
  Bits margin() const { return static_cast<Bits>(scaling_ + kBinade); }

  // Between codes and elements, for numbers that are ordinary or not finite. decode() marks all
  // others in `needing`, and leaves elements as they are.
  using Vector [[gnu::vector_size(32)]] = Bits;
  void decode(Vector& numbers, bool are_codes, Vector& needing) const {
    const Vector magnitudes = numbers & kNan;
    const Bits infinity = are_codes ? kCodeOfInfinity : kInfinity;
    needing |= (magnitudes >= static_cast<Bits>(kInfinity - scaling_)) & (magnitudes < infinity);
    numbers = magnitudes == infinity ? (numbers & kMinusZero) | kInfinity : numbers;
  }
  static void encode(Vector& numbers) {
    const Vector magnitudes = numbers & kNan;
    numbers = magnitudes == kInfinity ? numbers | kCodeOfInfinity : numbers;
    numbers = magnitudes > kInfinity ? Vector{} + kNan : numbers;
  }

  Bits scaled_from(Bits code) const {
    const Bits magnitude = magnitude_of(code);
    if (magnitude == kNan) return code;
    if (magnitude == kCodeOfInfinity) return with_sign_of(code, kInfinity);
    if (magnitude == kCodeOfGreatest) return with_sign_of(code, kInfinity - 1 - scaling_);
    return with_sign_of(code, first_large_ - scaling_ + 2 * steps_in(magnitude - first_large_));
  }

  // `rest` is what the exact sum has beyond `scaled`, and keeps it from being rounded twice.
  Bits code_for(Bits scaled, Bits rest) const {
    const Bits magnitude = magnitude_of(scaled);
    if (magnitude > kInfinity) return kNan;
    if (magnitude == kInfinity) return with_sign_of(scaled, kCodeOfInfinity);
    if (magnitude == kInfinity - 1 - scaling_) return with_sign_of(scaled, kCodeOfGreatest);
    const int64_t excess = magnitude - (first_large_ - scaling_);
    const bool rounds_up = magnitude_of(rest) == 0 ? (excess & 2) != 0 : (rest < 0) == (scaled < 0);
    return with_sign_of(scaled, first_large_ + steps_in((excess + (rounds_up ? 1 : 0)) / 2));
  }

 private:
  static constexpr Bits kBinade = Bits{1} << kMantissaBits;
  static constexpr Bits kNan = std::numeric_limits<Bits>::max();
  static constexpr Bits kInfinity = kNan - kBinade + 1;
  static constexpr Bits kCodeOfInfinity = kNan - 1;
  static constexpr Bits kCodeOfGreatest = kNan - 2;

  static Bits with_sign_of(Bits bits, int64_t magnitude) {
    return static_cast<Bits>((bits & kMinusZero) | magnitude);
  }
  int64_t steps_in(int64_t steps) const {
    return std::min<int64_t>(steps, scaling_ - kBinade / 2 - 1);
  }

  Bits scaling_;
  Bits first_large_;
};

template <typename Visitor>
auto with_codes(Element element, int binades, Visitor visit) {
  switch (element) {
    case Element::kBfloat16:
      return visit(Codes<int16_t, 7>(binades));
    case Element::kFloat16:
      return visit(Codes<int16_t, 10>(binades));
    case Element::kFloat32:
      return visit(Codes<int32_t, 23>(binades));
    default:
      return visit(Codes<int64_t, 52>(binades));
  }
}

// Takes a word of numbers at a time. No sum carries beyond its number's sign.
bool reaches_a_sign(std::span<const std::byte> numbers, uint64_t signs, uint64_t margins) {
  using Words [[gnu::vector_size(32)]] = uint64_t;
  uint64_t reached = 0;
  run_vectorised([&] {
    const size_t whole = numbers.size() / sizeof(Words) * sizeof(Words);
    Words last{};
    std::memcpy(&last, numbers.data() + whole, numbers.size() - whole);
    Words sums = (last & ~signs) + margins;
    for (size_t at = 0; at < whole; at += sizeof(Words)) {
      fetch_line(numbers.data(), at + kFetchAhead);
      Words next;
      std::memcpy(&next, numbers.data() + at, sizeof(next));
      sums |= (next & ~signs) + margins;
    }
    reached = sums[0] | sums[1] | sums[2] | sums[3];
  });
  return (reached & signs) != 0;
}

bool is_partial(const Partial& operand) {
  return operand.ranks > 1 && !operand.is_wide;
}

template <typename Bits>
std::byte* bytes_of(std::vector<Bits>& numbers) {
  return std::as_writable_bytes(std::span(numbers)).data();
}

// Copies numbers into the given form. False if any is finite and not ordinary.
template <typename Coding>
bool recode(const Coding& given, const std::byte* from, bool from_codes, std::span<std::byte> to,
            bool to_codes) {
  using Vector = typename Coding::Vector;
  std::array<uint64_t, sizeof(Vector) / sizeof(uint64_t)> marks;
  run_vectorised([&] {
    Vector needing{};
    const auto convert = [=, codes = given, &needing](size_t at, size_t bytes) {
      Vector numbers{};
      std::memcpy(&numbers, from + at, bytes);
      codes.decode(numbers, from_codes, needing);
      if (to_codes) Coding::encode(numbers);
      std::memcpy(to.data() + at, &numbers, bytes);
    };
    const size_t whole = to.size() / sizeof(Vector) * sizeof(Vector);
    for (size_t at = 0; at < whole; at += sizeof(Vector)) convert(at, sizeof(Vector));
    convert(whole, to.size() - whole);
    std::memcpy(marks.data(), &needing, sizeof(needing));
  });
  return marks == decltype(marks){};
}

// Once gradients have overflowed, whole tensors are infinite or NaN, which needs no headroom. The
// operands must be too few to overflow by themselves. False if any other number does need it.
template <typename Coding>
bool add_beside_infinities(const Coding& codes, Element element, Reduction reduction,
                           std::span<const Partial> operands, std::span<std::byte> to,
                           Headroom::Form form) {
  const auto elements = std::make_unique_for_overwrite<std::byte[]>(operands.size() * to.size());
  std::vector<Partial> terms;
  for (const Partial& operand : operands) {
    const std::span own(&elements[terms.size() * to.size()], to.size());
    if (operand.is_wide || operand.factor != 1 ||
        !recode(codes, operand.bytes, is_partial(operand), own, false)) {
      return false;
    }
    terms.push_back({own.data()});
  }
  combine(element, reduction, terms, to.data(), form == Headroom::Form::kWide, to.size());
  return form != Headroom::Form::kPartial || recode(codes, to.data(), false, to, true);
}

// The wide form has the range to scale the large numbers up, and their sum down again.
template <typename Coding>
void add_large(const Coding& codes, Element element, Reduction reduction, double scale,
               std::span<const Partial> operands, std::span<std::byte> to, Headroom::Form form) {
  using Bits = typename Coding::Bits;
  const size_t count = to.size() / sizeof(Bits);
  const auto add = [&](std::span<const Partial> terms, std::byte* result, bool is_wide = false) {
    combine(element, reduction, terms, result, is_wide, to.size());
  };

  std::vector<std::vector<Bits>> parts;
  std::vector<Partial> terms;
  for (const Partial& operand : operands) {
    if (!is_partial(operand)) {
      terms.push_back(operand);
      continue;
    }
    std::vector<Bits>& small_then_large = parts.emplace_back(2 * count, Coding::kMinusZero);
    for (size_t index = 0; index < count; ++index) {
      const Bits code = load<Native<Bits>>(operand.bytes + index * sizeof(Bits));
      const bool is_large = codes.is_large(code);
      small_then_large[is_large ? count + index : index] =
          is_large ? codes.scaled_from(code) : code;
    }
    terms.push_back({bytes_of(small_then_large)});
    terms.push_back({bytes_of(small_then_large) + to.size(), 1, false, scale});
  }
  if (form == Headroom::Form::kWide) return add(terms, to.data(), true);

  std::vector<Bits> wide(2 * count);
  add(terms, bytes_of(wide), true);
  add(std::array{Partial{bytes_of(wide), 1, true}}, to.data());
  if (form == Headroom::Form::kElement) return;

  std::vector<Bits> scaled(count);
  std::vector<Bits> rest(count);
  add(std::array{Partial{bytes_of(wide), 1, true, 1 / scale}}, bytes_of(scaled));
  add(std::array{Partial{bytes_of(wide), 1, true}, Partial{bytes_of(scaled), 1, false, -scale}},
      bytes_of(rest));
  for (size_t index = 0; index < count; ++index) {
    std::byte* sum = &to[index * sizeof(Bits)];
    if (!codes.is_large(load<Native<Bits>>(sum))) continue;
    store<Native<Bits>>(sum, codes.code_for(scaled[index], rest[index]));
  }
}

}  // namespace

bool Headroom::are_ordinary(const std::byte* numbers, size_t bytes) const {
  return with_codes(element_, binades_, [&]<typename Coding>(const Coding& codes) {
    using Bits = std::make_unsigned_t<typename Coding::Bits>;
    constexpr uint64_t kInEach = UINT64_MAX / std::numeric_limits<Bits>::max();
    return !reaches_a_sign({numbers, bytes}, kInEach * static_cast<Bits>(Coding::kMinusZero),
                           kInEach * static_cast<Bits>(codes.margin()));
  });
}

void Headroom::add(std::span<const Partial> operands, std::byte* to, Form form,
                   size_t bytes) const {
  // The sum comes first, since it brings the operands into the cache at no further cost.
  combine(element_, reduction_, operands, to, form == Form::kWide, bytes);
  const auto was_read_rightly = [&](const Partial& operand) {
    return !is_partial(operand) || are_ordinary(operand.bytes, bytes);
  };
  if (std::ranges::all_of(operands, was_read_rightly) &&
      (form != Form::kPartial || are_ordinary(to, bytes))) {
    return;
  }
  with_codes(element_, binades_, [&](const auto& codes) {
    const double scale = std::ldexp(1.0, binades_);
    if (static_cast<double>(operands.size()) > scale ||
        !add_beside_infinities(codes, element_, reduction_, operands, {to, bytes}, form)) {
      add_large(codes, element_, reduction_, scale, operands, {to, bytes}, form);
    }
  });
}

}  // namespace weft
