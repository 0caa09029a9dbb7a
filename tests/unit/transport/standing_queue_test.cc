#include "core/transport/standing_queue.h"

#include <gtest/gtest.h>

#include <vector>

#include "example_fabric.h"

namespace weft::standing_queue_test {
namespace {

// When a sender that starts at `start` pauses, if a queue of 20 us stands from `onset` on.
std::vector<Instant> pauses_of(Instant start, Instant onset, Instant end) {
  const Timing timing(example_fabric());
  StandingQueue queue;
  std::vector<Instant> pauses;
  for (Instant now = start; now < end; now += timing.packet) {
    queue.add_delay(now < onset ? Duration() : Duration(20us), timing, now);
    if (queue.take_if_due(timing, /*in_flight=*/2, now) > 0s) pauses.push_back(now);
  }
  return pauses;
}

TEST(StandingQueue, CostsNothingWhileThereIsNone) {
  EXPECT_TRUE(pauses_of(Instant(1s), kNever, Instant(1s + 10ms)).empty());
}

TEST(StandingQueue, SendersThatBeganAtDifferentTimesPauseTogetherAndWithinThePromise) {
  const Instant onset(1s + 3ms);
  const std::vector<Instant> first = pauses_of(Instant(1s), onset, onset + 5ms);
  const std::vector<Instant> second = pauses_of(Instant(1s + 370us), onset, onset + 5ms);
  ASSERT_EQ(first.size(), second.size());
  ASSERT_GE(first.size(), 5U);
  for (size_t index = 0; index < first.size(); ++index) {
    EXPECT_LT(std::chrono::abs(first[index] - second[index]), 2us);
    EXPECT_LT(first[index] - (index == 0 ? onset : first[index - 1]), 1ms);
  }
}

}  // namespace
}  // namespace weft::standing_queue_test
