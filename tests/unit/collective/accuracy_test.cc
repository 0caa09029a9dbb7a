// Sums and averages that are not exact in their type: the real schedules and arithmetic, against a
// wide reference.

#include <gtest/gtest.h>

#include <cfloat>
#include <cmath>
#include <numbers>

#include "core/collective/short_floats.h"
#include "unit/collective/trial.h"

namespace weft::accuracy_test {
namespace {

using enum CollectiveKind;
using enum Element;
using enum Reduction;

using Exact = long double;  // Holds any element, and has 11 bits more than a float64.

constexpr std::array kFloats = {kBfloat16, kFloat16, kFloat32, kFloat64};
constexpr std::array kIntegers = {kByte, kInt8, kInt16, kUint16, kInt32, kUint32, kInt64, kUint64};

template <typename Stored>
Stored stored_at(const Bytes& bytes, size_t index) {
  Stored stored;
  std::memcpy(&stored, &bytes[index * sizeof stored], sizeof stored);
  return stored;
}

Exact value_at(Element element, const Bytes& bytes, size_t index) {
  switch (element) {
    case kBfloat16:
      return Bfloat16::widen(stored_at<uint16_t>(bytes, index));
    case kFloat16:
      return Float16::widen(stored_at<uint16_t>(bytes, index));
    case kFloat32:
      return stored_at<float>(bytes, index);
    case kFloat64:
      return stored_at<double>(bytes, index);
    case kInt32:
      return stored_at<int32_t>(bytes, index);
    case kInt64:
      return stored_at<int64_t>(bytes, index);
    case kInt8:
      return stored_at<int8_t>(bytes, index);
    case kInt16:
      return stored_at<int16_t>(bytes, index);
    case kUint16:
      return stored_at<uint16_t>(bytes, index);
    case kUint32:
      return stored_at<uint32_t>(bytes, index);
    case kUint64:
      return stored_at<uint64_t>(bytes, index);
    case kBool:
    case kByte:
      return stored_at<uint8_t>(bytes, index);
  }
  return NAN;
}

void append(Element element, Bytes& bytes, Exact value) {
  const auto put = [&](auto stored) {
    const auto more = std::as_bytes(std::span(&stored, 1));
    for (const std::byte byte : more) bytes.push_back(byte);
  };
  switch (element) {
    case kBfloat16:
      return put(Bfloat16::narrow(static_cast<float>(value)));
    case kFloat16:
      return put(Float16::narrow(static_cast<float>(value)));
    case kFloat32:
      return put(static_cast<float>(value));
    case kFloat64:
      return put(static_cast<double>(value));
    case kInt32:
      return put(static_cast<int32_t>(value));
    case kInt64:
      return put(static_cast<int64_t>(value));
    case kInt8:
      return put(static_cast<int8_t>(value));
    case kInt16:
      return put(static_cast<int16_t>(value));
    case kUint16:
      return put(static_cast<uint16_t>(value));
    case kUint32:
      return put(static_cast<uint32_t>(value));
    case kUint64:
      return put(static_cast<uint64_t>(value));
    case kBool:
    case kByte:
      return put(static_cast<uint8_t>(value));
  }
}

Exact rounded(Element element, Exact value) {
  Bytes bytes;
  append(element, bytes, value);
  return value_at(element, bytes, 0);
}

std::vector<Exact> extremes_of(Element element) {
  switch (element) {
    case kBfloat16:
      return {0x1.fep127, -0x1.fep127, 0x1p-133, -0.0, INFINITY};
    case kFloat16:
      return {65504, -65504, 0x1p-24, -0.0, INFINITY};
    case kFloat32:
      return {FLT_MAX, -FLT_MAX, FLT_TRUE_MIN, -0.0, INFINITY};
    case kFloat64:
      return {DBL_MAX, -DBL_MAX, DBL_TRUE_MIN, -0.0, INFINITY, 1.1 * DBL_MIN, 1.1e-301};
    case kInt32:
      return {INT32_MAX, INT32_MIN};
    case kInt64:
      return {INT64_MAX, INT64_MIN};
    case kInt8:
      return {INT8_MAX, INT8_MIN};
    case kInt16:
      return {INT16_MAX, INT16_MIN};
    case kUint16:
      return {UINT16_MAX, 0};
    case kUint32:
      return {UINT32_MAX, 0};
    case kUint64:
      return {UINT64_MAX, 0};
    case kBool:
    case kByte:
      return {255, 0};
  }
  return {};
}

// The extremes, and then random bits.
Bytes hard_values(Element element, size_t size, Random& random) {
  Bytes bytes;
  for (const Exact value : extremes_of(element)) append(element, bytes, value);
  while (bytes.size() < size) bytes.push_back(static_cast<std::byte>(random.next()));
  bytes.resize(size);
  return bytes;
}

// A trial of any reducing call, with a relief where one is possible, and on one lane or several.
struct AverageTrial : Trial {
  AverageTrial(Element element, uint64_t seed)
      : Trial(seed % 10 < 2 ? kReduceScatter : kAllReduce,
              static_cast<Algorithm>(std::max<int>(seed % 10, 3) - 3), seed),
        roster(roster_of(hosts, settings)) {
    collective.element = element;
    collective.reduction = kAverage;
    collective.count = 8 + collective.count % 700;
    settings.lanes = random.chance(0.3) ? 3 : 1;
    settings.tuning.least_slice = 1;
    // Otherwise it would only repeat the plans of kAuto. On such a fabric it takes exchanges.
    if (collective.algorithm == Algorithm::kAutoFixed) {
      settings.link_rate = Rate::from_bits_per_second(100e9);
      settings.cheap_packets = true;
    }
    const Relief of_first = relief_of({hosts[0]}, roster);
    if (seed % 10 == 2 && plan(collective, roster, hosts[0], settings, of_first)) relief = of_first;
  }

  // The whole result, as the ranks have it between them.
  Bytes run(const std::vector<Bytes>& inputs, const std::vector<double>& factors = {}) {
    Executor executor(collective, roster, settings, inputs, random.next(), relief);
    if (!factors.empty()) executor.premultiply(factors);
    EXPECT_EQ(executor.run(), "");
    return result_of(executor, collective, roster);
  }

  static Bytes result_of(const Executor& executor, const Collective& call, const Roster& roster) {
    Bytes result = executor.output_of(0);
    for (int rank = 1; rank < roster.ranks(); ++rank) {
      const Bytes& output = executor.output_of(rank);
      if (call.kind != kAllReduce) {
        result.insert(result.end(), output.begin(), output.end());
      } else {
        EXPECT_TRUE(output == result) << "rank " << rank << " has other bits";
      }
    }
    return result;
  }

  Roster roster;
  Relief relief;
};

TEST(Average, OfEqualValuesIsThatValue) {
  for (const Element element : kFloats) {
    for (uint64_t seed = 0; seed < 100; ++seed) {
      AverageTrial trial(element, seed);
      SCOPED_TRACE(describe(trial.collective, trial.roster) + ", seed " + std::to_string(seed));
      const Bytes input = hard_values(
          element, buffer_sizes(trial.collective, trial.roster, 0).input_bytes, trial.random);
      const Bytes result = trial.run(std::vector(trial.roster.ranks(), input));
      for (size_t index = 0; index < input.size() / size_of(element); ++index) {
        const Exact given = value_at(element, input, index);
        const Exact got = value_at(element, result, index);
        ASSERT_TRUE(std::isnan(given) ? std::isnan(got)
                                      : got == given && std::signbit(got) == std::signbit(given))
            << given << " became " << got;
      }
    }
  }
}

TEST(Average, OfIntegersIsTheExactOneRoundedTowardsZero) {
  for (const Element element : kIntegers) {
    for (uint64_t seed = 0; seed < 100; ++seed) {
      AverageTrial trial(element, seed);
      SCOPED_TRACE(describe(trial.collective, trial.roster) + ", seed " + std::to_string(seed));
      std::vector<Bytes> inputs = random_inputs(trial.collective, trial.roster, trial.random);
      for (Bytes& input : inputs) input = hard_values(element, input.size(), trial.random);
      const Bytes result = trial.run(inputs);
      for (size_t index = 0; index < result.size() / size_of(element); ++index) {
        __int128_t sum = 0;
        for (const Bytes& input : inputs)
          sum += static_cast<__int128_t>(value_at(element, input, index));
        ASSERT_EQ(value_at(element, result, index), static_cast<Exact>(sum / trial.roster.ranks()));
      }
    }
  }
}

// Every partial of these is exact, so the results must be too. They lie side by side in a slot.
std::vector<Exact> terms_at_the_ends_of_the_range(Element element, int rank, int ranks) {
  const Exact greatest = extremes_of(element)[0];
  const Exact least = extremes_of(element)[2];
  const Exact large = std::ldexp(1.0L, std::ilogb(greatest));
  const int sign = rank < ranks / 2 ? -1 : 1;
  const bool is_last = rank == ranks - 1;
  return {sign * large,
          least,
          rank % 2 == 0 ? large : -large,
          is_last ? -greatest : 0,
          large,
          is_last ? -INFINITY : large,
          is_last ? NAN : large,
          -0.0};
}

// No finite input is near the end of the range, though a partial may come to be.
std::vector<Exact> terms_beside_infinities(Element element, int rank, int ranks) {
  const int binades = std::bit_width(static_cast<unsigned>(ranks - 1));
  const bool is_last = rank == ranks - 1;
  return {INFINITY,
          rank == 0 ? -INFINITY : 1,
          is_last ? INFINITY : -1,
          rank == 0 ? INFINITY : (is_last ? -INFINITY : 0),
          rank == ranks / 2 ? NAN : 0,
          is_last ? 3.0 : 0,
          extremes_of(element)[2],
          ranks % 2 == 0 ? 0 : std::ldexp(1.0L, std::ilogb(extremes_of(element)[0]) - binades),
          -0.0};
}

void check_sum_at_the_ends_of_the_range(
    AverageTrial& trial, const std::vector<double>& factors = {},
    decltype(&terms_beside_infinities) terms_of = terms_at_the_ends_of_the_range) {
  SCOPED_TRACE(describe(trial.collective, trial.roster));
  const Element element = trial.collective.element;
  const int ranks = trial.roster.ranks();
  std::vector<Bytes> inputs(ranks);
  std::vector<Exact> sums(
      buffer_sizes(trial.collective, trial.roster, 0).input_bytes / size_of(element), -0.0L);
  for (int rank = 0; rank < ranks; ++rank) {
    const std::vector<Exact> terms = terms_of(element, rank, ranks);
    for (size_t index = 0; index < sums.size(); ++index) {
      append(element, inputs[rank], terms[index % terms.size()]);
      sums[index] += (factors.empty() ? 1 : factors[rank]) * terms[index % terms.size()];
    }
  }
  const Bytes result = trial.run(inputs, factors);
  for (size_t index = 0; index < sums.size(); ++index) {
    const Exact right = rounded(element, sums[index]);
    const Exact got = value_at(element, result, index);
    ASSERT_TRUE(std::isnan(right) ? std::isnan(got)
                                  : got == right && std::signbit(got) == std::signbit(right))
        << "element " << index << " is " << got << ", not " << right;
  }
}

TEST(Sum, OverflowsOnlyIfTheTotalDoes) {
  for (const Element element : kFloats) {
    for (uint64_t seed = 0; seed < 100; ++seed) {
      AverageTrial trial(element, seed);
      trial.collective.reduction = kSum;
      SCOPED_TRACE("seed " + std::to_string(seed));
      check_sum_at_the_ends_of_the_range(trial);
      check_sum_at_the_ends_of_the_range(trial, {}, terms_beside_infinities);
    }
  }
}

// Factors of 1 on all ranks, on some and on none, since that one needs no product.
TEST(PremultipliedSum, IsRightAtTheEndsOfTheRangeWhateverEachRanksFactor) {
  for (const Element element : kFloats) {
    for (uint64_t seed = 0; seed < 150; ++seed) {
      AverageTrial trial(element, seed);
      trial.collective.reduction = kPremultipliedSum;
      std::vector<double> factors(trial.roster.ranks());
      for (double& factor : factors) factor = trial.random.below(2) < seed % 3 ? 1 : -1;
      SCOPED_TRACE("seed " + std::to_string(seed));
      check_sum_at_the_ends_of_the_range(trial, factors);
    }
  }
}

// The first half of the ranks cancels the second, but for what rank 0 holds back.
TEST(PremultipliedSum, OverflowsOnlyIfTheTotalDoes) {
  for (const Element element : kFloats) {
    for (uint64_t seed = 0; seed < 100; ++seed) {
      AverageTrial trial(element, seed);
      trial.collective.reduction = kPremultipliedSum;
      SCOPED_TRACE(describe(trial.collective, trial.roster) + ", seed " + std::to_string(seed));
      const int ranks = trial.roster.ranks();
      const double factor = seed % 3 == 0 ? 0x1p32 : 4;
      const Exact large = std::ldexp(1.0L, std::ilogb(extremes_of(element)[0]));
      std::vector<double> factors;
      std::vector<Bytes> inputs(ranks);
      std::vector<Exact> sums(buffer_sizes(trial.collective, trial.roster, 0).input_bytes /
                              size_of(element));
      for (int rank = 0; rank < ranks; ++rank) {
        factors.push_back(2 * rank + 1 == ranks ? 0 : 2 * rank < ranks ? factor : -factor);
        const Exact of_last = rank == ranks - 1 ? large : 0;
        const std::array<Exact, 4> terms = {large, rank == 0 ? 0.75 * large : of_last, of_last, 1};
        for (size_t index = 0; index < sums.size(); ++index) {
          append(element, inputs[rank], terms[index % terms.size()]);
          sums[index] += factors.back() * terms[index % terms.size()];
        }
      }
      const Bytes result = trial.run(inputs, factors);
      for (size_t index = 0; index < sums.size(); ++index) {
        ASSERT_EQ(value_at(element, result, index), rounded(element, sums[index])) << index;
      }
    }
  }
}

// Planning a ring of this size for every host would take minutes, so this does only its arithmetic.
TEST(Average, OfEqualValuesIsWithinTheLastPlaceAfterTheLongestRing) {
  constexpr size_t kCount = 64;
  for (const Element element : kFloats) {
    for (const int ranks_on_host : {1, 7, 8}) {
      Random random(ranks_on_host);
      const size_t size = kCount * size_of(element);
      const Bytes input = hard_values(element, size, random);
      Bytes own(2 * size);
      combine(element, kAverage, std::vector(ranks_on_host, Partial{input.data()}), own.data(),
              true, size);
      Bytes total = own;
      Bytes next(2 * size);
      for (int hosts = 1; hosts < 16384; ++hosts) {
        const std::array both = {Partial{total.data(), hosts * ranks_on_host, true},
                                 Partial{own.data(), ranks_on_host, true}};
        combine(element, kAverage, both, next.data(), hosts < 16383, size);
        total.swap(next);
      }
      for (size_t index = 0; index < kCount; ++index) {
        if (std::isnan(value_at(element, input, index))) continue;
        uint64_t given = 0;
        uint64_t got = 0;
        std::memcpy(&given, &input[index * size_of(element)], size_of(element));
        std::memcpy(&got, &total[index * size_of(element)], size_of(element));
        EXPECT_LE(std::max(given, got) - std::min(given, got), 1u)
            << name_of(element) << " " << index;
      }
    }
  }
}

struct Fabric {
  Shape shape;
  int hosts = shape.hosts();  // Drawn at random, so that fewer leave the racks uneven.
  int ranks_on_host = 1;
  int slow_hosts = 0;
  int lanes = 1;
  double factor = 1;  // Of a premultiplied sum.
  uint8_t slow_rate = 25;
  std::function<Exact(Exact draw, Exact common)> input;  // Of a rank's own draw, and of rank 0's.
};

struct Errors {
  double of_call = 0;         // RMS, over that of rounding the exact result once.
  double of_tree = 0;         // The same for a balanced tree of additions.
  double in_last_places = 0;  // The call's RMS error over the exact result's RMS, times 2^23.
  double lean = 0;            // The call's mean error away from zero, over its RMS error.
};

Exact tree_sum(Element element, std::span<const Exact> terms) {
  if (terms.size() == 1) return terms[0];
  const size_t half = terms.size() / 2;
  return rounded(element,
                 tree_sum(element, terms.first(half)) + tree_sum(element, terms.subspan(half)));
}

// Each rank has a stretch of one long row of draws. Half of those mirror the rest, so that no sum
// of many drifts away from zero.
std::vector<Bytes> normal_inputs(const Collective& call, const Roster& roster, Random& random) {
  constexpr size_t kDraws = 1 << 18;
  static std::array<Bytes, kFloats.size()> pools;
  Bytes& pool = pools[static_cast<size_t>(call.element)];
  if (pool.empty()) {
    for (const int sign : {1, -1, 1}) {
      Random draws(0);
      for (size_t draw = 0; draw < kDraws; ++draw) {
        const double radius = std::sqrt(-2 * std::log(1 - draws.unit()));
        append(call.element, pool, sign * radius * std::cos(2 * std::numbers::pi * draws.unit()));
      }
    }
  }
  std::vector<Bytes> inputs;
  for (int rank = 0; rank < roster.ranks(); ++rank) {
    const std::byte* first = &pool[random.below(2 * kDraws) * size_of(call.element)];
    inputs.emplace_back(first, first + buffer_sizes(call, roster, rank).input_bytes);
  }
  return inputs;
}

// On slow links a tensor of a few slots is a large one.
enum class Size : uint8_t { kSmall, kLarge };

Errors errors_of(const Collective& call, const Fabric& fabric, Size size, int payload_bytes) {
  const Settings settings{
      .shape = fabric.shape,
      .link_rate = Rate::from_bits_per_second(size == Size::kSmall ? 4e12 : 1e6),
      .payload_bytes = payload_bytes,
      .lanes = fabric.lanes,
      .tuning = {.least_slice = 1}};
  Random random(fabric.hosts);
  std::vector<HostId> members = first_hosts(fabric.shape.hosts());
  random.shuffle(members);
  members.resize(fabric.hosts);
  std::vector<HostId> hosts;
  for (const HostId host : members) hosts.insert(hosts.end(), fabric.ranks_on_host, host);
  const Roster roster = roster_of(hosts, settings);

  members.resize(size == Size::kLarge ? fabric.slow_hosts : 0);
  const Relief relief = relief_of(members, roster, fabric.slow_rate);
  std::vector<Bytes> inputs = normal_inputs(call, roster, random);
  for (int rank = roster.ranks(); fabric.input && rank-- > 0;) {
    Bytes shaped;
    for (size_t index = 0; index < call.count; ++index) {
      append(call.element, shaped,
             fabric.input(value_at(call.element, inputs[rank], index),
                          value_at(call.element, inputs[0], index)));
    }
    inputs[rank] = shaped;
  }
  Executor executor(call, roster, settings, std::move(inputs), 0, relief);
  executor.premultiply(std::vector(roster.ranks(), fabric.factor));
  EXPECT_EQ(executor.run(Executor::Manner::kSmoothly), "");
  const Bytes result = AverageTrial::result_of(executor, call, roster);

  const size_t count = result.size() / size_of(call.element);
  const bool is_named = call.algorithm != Algorithm::kAuto;
  std::vector<Exact> sums(count);
  std::vector<std::vector<Exact>> terms(count);
  for (int rank = 0; rank < roster.ranks(); ++rank) {
    for (size_t index = 0; index < count; ++index) {
      const Exact term = fabric.factor * value_at(call.element, executor.input_of(rank), index);
      sums[index] += term;
      if (is_named) terms[index].push_back(term);
    }
  }
  const int divisor = call.reduction == kAverage ? roster.ranks() : 1;
  Exact squares = 0;
  Exact once = 0;
  Exact of_call = 0;
  Exact of_tree = 0;
  Exact growth = 0;
  for (size_t index = 0; index < count; ++index) {
    const Exact exact = sums[index] / divisor;
    const auto squared_error = [&](Exact value) {
      return std::pow(rounded(call.element, value) - exact, 2);
    };
    squares += exact * exact;
    once += squared_error(exact);
    of_call += squared_error(value_at(call.element, result, index));
    growth += std::abs(value_at(call.element, result, index)) - std::abs(exact);
    if (is_named) of_tree += squared_error(tree_sum(call.element, terms[index]) / divisor);
  }
  return {static_cast<double>(std::sqrt(of_call / once)),
          static_cast<double>(std::sqrt(of_tree / once)),
          static_cast<double>(std::sqrt(of_call / squares) / FLT_EPSILON),
          static_cast<double>(growth / std::sqrt(of_call * count))};
}

TEST(ShortFloatsByAuto, ErrAtMostTwiceAsMuchAsOneRounding) {
  const std::vector<Fabric> fabrics = {{{1, 1, 1}, 1, 8},
                                       {{2, 2, 2}, 4, 2},
                                       {{6, 2, 2}, 12, 2},
                                       {{1, 2, 37}, 37, 3},
                                       {{101, 4, 1}, 101, 2},
                                       {{10, 2, 32}},
                                       {{12, 8, 16}, 97, 8},
                                       {{8, 8, 8}, 64, 8, 1},
                                       {{8, 8, 8}, 61, 2, 20},
                                       {{8, 4, 16}, 127, 3, 2, 4},
                                       {{8, 2, 4}, 32, 2, 24, 1, 1, 75}};
  for (const Fabric& fabric : fabrics) {
    for (const auto& [element, reduction] :
         {std::pair(kBfloat16, kAverage), std::pair(kFloat16, kSum)}) {
      for (const Size size : {Size::kSmall, Size::kLarge}) {
        const Collective call{.element = element, .reduction = reduction, .count = 8000};
        EXPECT_LE(errors_of(call, fabric, size, 512).of_call, 2) << fabric.hosts << " hosts";
        if (fabric.slow_hosts > 0 || fabric.hosts > 100) continue;
        Collective scatter = call;
        scatter.kind = kReduceScatter;
        scatter.count /= static_cast<uint64_t>(fabric.hosts) * fabric.ranks_on_host;
        EXPECT_LE(errors_of(scatter, fabric, size, 16).of_call, 2) << fabric.hosts << " hosts";
      }
    }
  }
}

TEST(ShortFloatsByAuto, ErrNoMoreWhenRootedUnevenOrPremultiplied) {
  Fabric fabric{{7, 4, 8}, 47, 3};
  const Collective all{.element = kBfloat16, .count = 8000};
  const Collective rooted{.kind = kReduce, .element = kBfloat16, .count = 8000, .root = 5};
  Collective uneven{.kind = kReduceScatter, .element = kBfloat16};
  for (int rank = 0; rank < 47 * 3; ++rank) uneven.counts.push_back(rank);
  for (const double factor : {1.0, 0.3}) {
    fabric.factor = factor;
    for (const Size size : {Size::kSmall, Size::kLarge}) {
      for (Collective call : {all, rooted, uneven}) {
        if (factor != 1) call.reduction = kPremultipliedSum;
        EXPECT_LE(errors_of(call, fabric, size, 512).of_call, 1.9) << name_of(call.kind);
      }
    }
  }
}

TEST(ShortFloatsByAuto, ErrNoMoreOn16384HostsOf8Ranks) {
  const Collective call{.element = kBfloat16, .reduction = kAverage, .count = 512};
  EXPECT_LE(errors_of(call, {{256, 64, 64}, 16384, 8}, Size::kLarge, 512).of_call, 2);
}

TEST(NamedAlgorithms, ErrNoMoreThanABalancedTree) {
  constexpr double kSamplingError = 1.06;
  using enum Algorithm;
  for (const Algorithm algorithm :
       {kRing, kHalvingDoubling, kRecursiveDoubling, kCirculant, kTwoLevel}) {
    for (const Element element : kFloats) {
      for (const Reduction reduction : {kSum, kAverage}) {
        const Collective call{
            .algorithm = algorithm, .element = element, .reduction = reduction, .count = 3000};
        const Fabric fabric{{6, 4, 8}, algorithm == kHalvingDoubling ? 32 : 43, 3};
        const Errors errors = errors_of(call, fabric, Size::kLarge, 512);
        EXPECT_LE(errors.of_call, kSamplingError * errors.of_tree)
            << name_of(algorithm) << " " << name_of(element) << " " << name_of(reduction);
      }
    }
  }
}

TEST(Float32Ring, ErrsNoMoreThanABalancedTreeWhateverTheSignsAndSizes) {
  const Collective call{.algorithm = Algorithm::kRing, .count = 2000};
  for (const int hosts : {4, 9, 64, 300}) {
    SCOPED_TRACE(hosts);
    Fabric fabric{.shape = {10, 4, 32}, .hosts = hosts, .lanes = hosts == 9 ? 3 : 1};
    for (const Exact mean : {0, 3}) {
      for (const Exact scale : {1.0L, FLT_MAX / (6.0L * hosts)}) {
        fabric.input = [=](Exact draw, Exact) { return scale * (mean + draw); };
        const Errors errors = errors_of(call, fabric, Size::kLarge, 208);
        const int allowed = scale == 1 ? 1 : 2;  // Headroom takes a bit from the largest.
        EXPECT_LE(errors.of_call, allowed * errors.of_tree) << mean << " " << scale;
      }
    }
    fabric.input = [](Exact, Exact common) { return common; };
    EXPECT_LE(errors_of(call, fabric, Size::kLarge, 208).in_last_places, 0.5);
  }
}

// By chance alone, the lean of n errors has a standard deviation of 1 / sqrt(n).
constexpr uint64_t kCountForLean = 20'000;
constexpr double kMostLean = 0.03;

TEST(Float32Ring, LeansToNeitherSideOnAnyNumberOfHosts) {
  for (const int hosts : {4, 5, 6, 7, 8, 9, 11, 14, 19, 27, 48}) {
    Collective call{.algorithm = Algorithm::kRing, .count = kCountForLean};
    Fabric fabric{.shape = {6, 4, 8}, .hosts = hosts, .lanes = hosts == 9 ? 3 : 1};
    if (hosts % 3 == 2) {
      call.reduction = kPremultipliedSum;
      fabric.factor = 0.3;
      fabric.ranks_on_host = 2;
    }
    for (const Exact mean : {0, 3}) {
      for (const Exact scale : {1.0L, FLT_MAX / (9.0L * hosts)}) {
        fabric.input = [=](Exact draw, Exact) { return scale * (mean + draw); };
        EXPECT_NEAR(errors_of(call, fabric, Size::kLarge, 4096).lean, 0, kMostLean)
            << hosts << " hosts, mean " << mean << ", scale " << scale;
      }
    }
  }
}

TEST(EveryAlgorithm, LeansToNeitherSideInAnyType) {
  using enum Algorithm;
  for (const Algorithm algorithm :
       {kAuto, kRing, kHalvingDoubling, kRecursiveDoubling, kCirculant, kTwoLevel}) {
    for (const Element element : kFloats) {
      for (const Reduction reduction : {kSum, kAverage}) {
        const Collective call{.algorithm = algorithm,
                              .element = element,
                              .reduction = reduction,
                              .count = kCountForLean};
        const Fabric fabric{{3, 2, 2}, algorithm == kHalvingDoubling ? 4 : 6, 2};
        EXPECT_NEAR(errors_of(call, fabric, Size::kLarge, 4096).lean, 0, kMostLean)
            << name_of(algorithm) << " " << name_of(element) << " " << name_of(reduction);
      }
    }
  }
}

TEST(Float32Ring, PaysFewBytesForItsGuardBits) {
  for (const auto& [hosts, most] : {std::pair(3, 1.0), {16, 1.018}, {64, 1.031}, {2048, 1.069}}) {
    const Settings settings = full_size();
    const Roster roster = roster_of(first_hosts(hosts), settings);
    const auto sent = [&](Element element) {
      const Collective call{
          .algorithm = Algorithm::kRing, .element = element, .count = 750'000'000};
      return plan(call, roster, 0, settings)->outgoing.front().length(settings.slot_bytes());
    };
    EXPECT_LE(1.0 * sent(kFloat32) / sent(kInt32), most);
  }
}

TEST(ShortFloatsByAuto, TakeNoMoreBytesFrom16MiBHoweverLongTheRoundTrip) {
  constexpr uint64_t kSize = 16 << 20;
  for (const Shape shape : {Shape{8, 8, 8}, Shape{61, 4, 1}, Shape{3, 1, 29}}) {
    for (const Duration hop : {Duration(1us), Duration(1ms)}) {
      Settings settings = full_size();
      settings.shape = shape;
      settings.hop_delay = hop;
      const Roster roster = roster_of(first_hosts(59), settings);
      for (const auto& [kind, element, reduction] : {std::tuple(kAllReduce, kBfloat16, kAverage),
                                                     {kAllReduce, kFloat16, kSum},
                                                     {kReduceScatter, kBfloat16, kAverage}}) {
        const Collective call{.kind = kind,
                              .element = element,
                              .reduction = reduction,
                              .count = divide_up(kSize / 2, kind == kAllReduce ? 1 : 59)};
        for (const HostId host : roster.hosts()) {
          uint64_t sent = 0;
          const Schedule schedule = *plan(call, roster, host, settings);
          for (const Stream& stream : schedule.outgoing)
            sent += stream.length(settings.slot_bytes());
          EXPECT_LE(sent, 1.05 * (kind == kAllReduce ? 2 : 1) * kSize * 58 / 59);
        }
      }
    }
  }
}

TEST(Auto, KeepsItsScheduleAndScratchSmallOn16384Hosts) {
  for (const Shape shape :
       {Shape{256, 64, 64}, Shape{64, 256, 256}, Shape{16384, 4, 1}, Shape{1, 1, 16384}}) {
    Settings settings = full_size();
    settings.shape = shape;
    const Roster roster = roster_of(first_hosts(16381), settings);
    for (const auto& [size, most_ranges] :
         {std::pair(128'000'000u, 10'000u), {3'000'000'000u, 250'000u}}) {
      const Schedule schedule =
          *plan({.element = kBfloat16, .count = size / 2}, roster, 5000, settings);
      size_t ranges = 0;
      for (const Stream& stream : schedule.outgoing) ranges += stream.ranges.size();
      for (const Stream& stream : schedule.incoming) ranges += stream.ranges.size();
      EXPECT_LE(ranges, most_ranges) << shape.leaves;
      EXPECT_LE(schedule.outgoing.size(), 1000u) << shape.leaves;
      EXPECT_LE(schedule.scratch_bytes, 80'000'000u) << shape.leaves;
    }
  }
}

}  // namespace
}  // namespace weft::accuracy_test
