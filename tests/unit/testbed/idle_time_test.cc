#include "lab/testbed/nodes/idle_time.h"

#include <gtest/gtest.h>

#include <vector>

#include "core/base/random.h"

namespace weft::idle_time_test {
namespace {

Instant at(uint64_t microseconds) {
  return Instant() + static_cast<int64_t>(microseconds) * 1us;
}

// Beside a model that keeps a flag for every microsecond.
TEST(IdleTime, GivesEachIdleMomentOnceAndToNoPacketThatCameAfterIt) {
  Random random(1);
  IdleTime idle;
  std::vector<bool> is_idle;
  int carried = 0;
  for (int round = 0; round < 20'000; ++round) {
    const uint64_t gap = random.below(20);
    idle.add(at(is_idle.size()), at(is_idle.size() + gap));
    is_idle.insert(is_idle.end(), gap, true);
    is_idle.insert(is_idle.end(), 1 + random.below(10), false);
    const uint64_t horizon = is_idle.size() - std::min<uint64_t>(is_idle.size(), 300);
    idle.forget_before(at(horizon));

    const uint64_t came = horizon + random.below(is_idle.size() - horizon);
    const uint64_t length = 1 + random.below(15);
    std::optional<Instant> start;
    std::optional<Instant> end;
    for (uint64_t moment = came, left = length; moment < is_idle.size() && !end; ++moment) {
      if (!is_idle[moment]) continue;
      is_idle[moment] = false;
      if (!start) start = at(moment);
      if (--left == 0) end = at(moment + 1);
    }
    ASSERT_EQ(idle.first_from(at(came)), start);
    if (start) {
      ASSERT_EQ(idle.take(*start, at(length) - at(0)), end);
    }
    carried += end.has_value();
  }
  EXPECT_GT(carried, 10'000);
  EXPECT_LT(carried, 19'900);
}

}  // namespace
}  // namespace weft::idle_time_test
