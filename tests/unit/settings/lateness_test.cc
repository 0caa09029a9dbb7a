#include "core/settings/lateness.h"

#include <gtest/gtest.h>

namespace weft::lateness_test {
namespace {

class LatenessTest : public testing::Test {
 protected:
  void stall(Duration length) { lateness.note_wait(length, now += length); }

  void answer_promptly_for(Duration time) {
    for (const Instant end = now + time; now < end;) lateness.note_answer(0, 1ms, now += 100ms);
  }

  LatenessEstimate lateness{10ms};
  Instant now = Instant() + 1s;
};

TEST_F(LatenessTest, OneStallTeachesNothingHoweverManyPacketsWaitedInIt) {
  stall(1s);
  for (Duration wait = 900ms; wait > 0s; wait -= 100ms) lateness.note_wait(wait, now += 1ms);
  EXPECT_EQ(lateness.value(), 0s);
}

TEST_F(LatenessTest, StallsThatRecurAreLearnt) {
  stall(100ms);
  stall(150ms);
  EXPECT_EQ(lateness.value(), 150ms);
}

TEST_F(LatenessTest, StallsThatAreFarApartAreNot) {
  stall(100ms);
  now += 10s;
  stall(100ms);
  EXPECT_EQ(lateness.value(), 0s);
}

TEST_F(LatenessTest, ALongPauseAfterAShortStallCountsForLittle) {
  stall(20ms);
  stall(5s);
  EXPECT_LT(lateness.value(), 100ms);
}

TEST_F(LatenessTest, ItTakesThreeLateSources) {
  for (int round = 0; round < 10; ++round) lateness.note_answer(round % 2, 90ms, now += 100ms);
  EXPECT_EQ(lateness.value(), 0s);
  lateness.note_answer(2, 70ms, now);
  EXPECT_EQ(lateness.value(), 70ms);
}

TEST_F(LatenessTest, SourcesThatAreLateAtDifferentTimesHaveTheirOwnTrouble) {
  for (uint64_t source = 0; source < 10; ++source) lateness.note_answer(source, 90ms, now += 1s);
  EXPECT_EQ(lateness.value(), 0s);
}

TEST_F(LatenessTest, PromptAnswersEndItAndSilenceDoesNot) {
  stall(100ms);
  stall(100ms);
  now += 10min;
  answer_promptly_for(100ms);
  EXPECT_EQ(lateness.value(), 50ms);
  answer_promptly_for(1min);
  EXPECT_EQ(lateness.value(), 0s);
}

}  // namespace
}  // namespace weft::lateness_test
