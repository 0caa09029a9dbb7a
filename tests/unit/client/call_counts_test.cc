#include "client/call_counts.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "core/base/random.h"

namespace weft::clients::call_counts_test {
namespace {

TEST(CallCounts, AreThoseOfAPlainMap) {
  Random random(1);
  CallCounts counts;
  std::map<Sequence, uint64_t> plain;
  for (int call = 0; call < 5000; ++call) {
    const Sequence queue = with_tag(random.below(3), static_cast<uint32_t>(random.below(40) - 20));
    ASSERT_EQ(counts.of(queue), plain[queue]);
    counts.set(queue, ++plain[queue]);
  }
}

TEST(CallCounts, DoNotGrowWithTagsThatCountSteps) {
  CallCounts counts;
  for (uint32_t step = 0; step < 10'000; ++step) {
    counts.set(with_tag(8, step), 1);
    counts.set(with_tag(9, 10'000 - step), 1);
  }
  EXPECT_EQ(counts.runs(), 2);
}

TEST(CallCounts, TakeUnderTwentyBytesForEachScatteredTag) {
  constexpr uint32_t kTags = 50'000;
  const auto queue_of = [](uint32_t step) { return with_tag(8, step * 2'654'435'761U); };
  const size_t before = mallinfo2().uordblks;
  CallCounts counts;
  for (uint32_t step = 0; step < kTags; ++step) counts.set(queue_of(step), 1 + step % 3);
  EXPECT_LT(mallinfo2().uordblks, before + 20 * kTags);
  for (uint32_t step = 0; step < 2 * kTags; ++step) {
    ASSERT_EQ(counts.of(queue_of(step)), step < kTags ? 1 + step % 3 : 0);
  }
}

TEST(CallCounts, GoBeyondThirtyTwoBits) {
  CallCounts counts;
  for (const uint64_t count : {uint64_t{UINT32_MAX}, uint64_t{1} << 32, uint64_t{1} << 40}) {
    counts.set(8, count);
    EXPECT_EQ(counts.of(8), count);
  }
}

}  // namespace
}  // namespace weft::clients::call_counts_test
