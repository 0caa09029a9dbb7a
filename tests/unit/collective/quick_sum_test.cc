#include "core/collective/quick_sum.h"

#include <gtest/gtest.h>

#include <cstring>
#include <vector>

#include "core/base/random.h"
#include "core/collective/headroom.h"

namespace weft::quick_sum_test {
namespace {

using Bytes = std::vector<std::byte>;

struct Layout {
  Element element;
  int mantissa_bits;

  int size() const { return size_of(element); }
  uint32_t sign() const { return 1U << (8 * size() - 1); }
  uint32_t binade() const { return 1U << mantissa_bits; }
  uint32_t infinity() const { return sign() - binade(); }
};

class QuickSumTest : public testing::TestWithParam<std::tuple<Layout, QuickSum::Vectors>> {
 protected:
  void SetUp() override {
    if (vectors > QuickSum::widest_vectors()) GTEST_SKIP() << "this processor lacks them";
  }

  // From `binades` in a row, so that sums have ties and cancel.
  Bytes draw(size_t count, uint32_t least, uint32_t binades) {
    Bytes numbers(count * layout.size());
    for (size_t at = 0; at < numbers.size(); at += layout.size()) {
      const uint64_t bits = least + random.below(uint64_t{binades} * layout.binade()) +
                            random.below(2) * layout.sign();
      std::memcpy(&numbers[at], &bits, layout.size());
    }
    return numbers;
  }

  Layout layout = std::get<Layout>(GetParam());
  QuickSum::Vectors vectors = std::get<QuickSum::Vectors>(GetParam());
  Random random{1};
};

// Hosts with different processors must give the same bits.
TEST_P(QuickSumTest, GivesTheBitsOfTheGeneralLoopsAndWritesNothingElse) {
  for (int trial = 0; trial < 4000; ++trial) {
    const QuickSum quick{layout.element, trial % 2 == 0 ? Reduction::kSum : Reduction::kAverage, 0,
                         vectors};
    const bool is_aligned = random.chance(0.5);
    const size_t count = is_aligned ? 32 * (1 + random.below(8)) : 32 + random.below(200);
    const uint32_t usable = layout.infinity() / layout.binade() - 5;
    const uint32_t binades = 1 + random.below(random.chance(0.8) ? 3 : usable);
    const uint32_t least = random.below(usable - binades + 1) * layout.binade();
    std::vector<Bytes> inputs(random.chance(0.5) ? 2 : 3 + random.below(14));
    std::vector<Partial> operands;
    for (Bytes& input : inputs) {
      input = draw(count, least, binades);
      operands.push_back({input.data(), 1 + static_cast<int>(random.below(4))});
    }

    const size_t bytes = inputs.front().size();
    const size_t start = is_aligned ? kCacheLine : 1 + random.below(kCacheLine);
    alignas(kCacheLine) std::array<std::byte, 1280> found{};
    std::array expected = found;
    combine(quick.element, quick.reduction, operands, &expected[start], false, bytes);
    ASSERT_TRUE(quick(operands, &found[start], bytes, static_cast<Stores>(random.below(2))));
    ASSERT_TRUE(found == expected) << "trial " << trial;
  }
}

TEST_P(QuickSumTest, LeavesAloneJustWhatHeadroomWouldNotCallOrdinary) {
  constexpr size_t kCount = 41;
  for (const int ranks : {1, 2, 8, 1000}) {
    const Headroom headroom(layout.element, Reduction::kSum,
                            static_cast<int>(std::bit_width(ranks - 1U)));
    const QuickSum quick{layout.element, Reduction::kSum, headroom.binades(), vectors};
    const uint32_t limit = layout.infinity() - headroom.binades() * layout.binade();
    for (size_t index = 0; index < kCount; ++index) {
      const auto takes = [&](uint32_t one, uint32_t other) {
        Bytes first(kCount * layout.size()), second = first, sum = first;
        std::memcpy(&first[index * layout.size()], &one, layout.size());
        std::memcpy(&second[index * layout.size()], &other, layout.size());
        EXPECT_EQ(headroom.are_ordinary(first.data(), first.size()), one % layout.sign() < limit);
        const std::array<Partial, 2> both{{{first.data()}, {second.data()}}};
        return quick(both, sum.data(), sum.size(), Stores::kCached);
      };
      EXPECT_TRUE(takes(layout.sign() + limit - 1, 0));
      EXPECT_FALSE(takes(limit - 1, limit - 1));
      EXPECT_FALSE(takes(limit, layout.sign() + limit - 1));
      EXPECT_FALSE(takes(limit - 1, layout.sign() + limit));
      EXPECT_FALSE(takes(layout.sign() - 1, 0)) << "a NaN";
    }
  }
}

TEST_P(QuickSumTest, NoticesAHugeNumberAnywhereInAStride) {
  constexpr size_t kBytes = 7 * kCacheLine;
  const QuickSum quick{layout.element, Reduction::kSum, 2, vectors};
  const uint32_t huge = layout.infinity() - 1;
  const uint32_t opposite = layout.sign() + huge;
  for (size_t at = 0; at < kBytes; at += layout.size()) {
    Bytes first(kBytes), second(kBytes), zeros(kBytes), sum(kBytes);
    const std::array<Partial, 3> all{{{first.data()}, {zeros.data()}, {second.data()}}};
    ASSERT_TRUE(quick(all, sum.data(), kBytes, Stores::kCached));
    std::memcpy(&first[at], &huge, layout.size());
    std::memcpy(&second[at], &opposite, layout.size());
    ASSERT_FALSE(quick(all, sum.data(), kBytes, Stores::kCached)) << at;
  }
}

// A sum in too few bits would lose the small number's last one.
TEST_P(QuickSumTest, KeepsASmallNumberBesideLargeOnesThatCancel) {
  const uint32_t large = layout.infinity() - 5 * layout.binade() - 1;
  const auto filled = [&](uint32_t bits) {
    Bytes numbers(kCacheLine);
    for (size_t at = 0; at < kCacheLine; at += layout.size())
      std::memcpy(&numbers[at], &bits, layout.size());
    return numbers;
  };
  const Bytes plus = filled(large);
  const Bytes minus = filled(layout.sign() + large);
  for (size_t pairs = 1; pairs <= 16; ++pairs) {
    for (uint32_t apart = 0; apart <= 24; ++apart) {
      const Bytes small = filled(large - apart * layout.binade());
      std::vector operands(pairs, Partial{plus.data()});
      operands.push_back({small.data()});
      operands.insert(operands.end(), pairs, {minus.data()});
      Bytes sum(kCacheLine);
      const QuickSum quick{layout.element, Reduction::kSum, 0, vectors};
      ASSERT_TRUE(quick(operands, sum.data(), sum.size(), Stores::kCached));
      ASSERT_TRUE(sum == small) << pairs << " pairs, " << apart << " binades apart";
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Floats, QuickSumTest,
    testing::Combine(testing::Values(Layout{Element::kFloat32, 23}, Layout{Element::kBfloat16, 7},
                                     Layout{Element::kFloat16, 10}),
                     testing::Values(QuickSum::Vectors::kAvx2, QuickSum::Vectors::kAvx512)),
    [](const auto& each) {
      const bool is_wide = std::get<1>(each.param) == QuickSum::Vectors::kAvx512;
      return std::string(name_of(std::get<0>(each.param).element)) +
             (is_wide ? "_avx512" : "_avx2");
    });

TEST(CopySlot, CopiesExactlyItsBytesAtEveryLengthAndAlignment) {
  Random random(1);
  Bytes from(3 * kCacheLine + 2);
  for (std::byte& byte : from) byte = static_cast<std::byte>(random.next() | 1);
  for (const Stores stores : {Stores::kCached, Stores::kStreaming}) {
    for (size_t start = 1; start <= kCacheLine; ++start) {
      for (size_t bytes = 0; bytes < from.size(); ++bytes) {
        alignas(kCacheLine) std::array<std::byte, 5 * kCacheLine> found{};
        std::array expected = found;
        std::memcpy(&expected[start], &from[1], bytes);
        copy_slot(&found[start], &from[1], bytes, stores);
        ASSERT_TRUE(found == expected) << bytes << " bytes at " << start;
      }
    }
  }
}

}  // namespace
}  // namespace weft::quick_sum_test
