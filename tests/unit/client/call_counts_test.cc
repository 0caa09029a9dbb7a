#include "client/call_counts.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace weft::clients {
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
  EXPECT_EQ(counts.entries(), 4);
}

}  // namespace
}  // namespace weft::clients
