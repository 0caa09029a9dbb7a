#include "daemon/run_governor.h"

#include <gtest/gtest.h>

namespace weft::run_governor_test {
namespace {

// A hundred turns of a millisecond, of which this part is work.
int run_length_under(double load, RunGovernor& governor, Instant& now) {
  for (int turn = 0; turn < 100; ++turn, now += 1ms) {
    governor.note_turn(now, now + scaled(1ms, load), 60);
  }
  return governor.run_length();
}

TEST(RunGovernor, UsesRunsOnlyWhileTheProcessorIsTheLimit) {
  RunGovernor governor(15);
  Instant now;
  EXPECT_EQ(run_length_under(0.6, governor, now), 1);
  EXPECT_EQ(run_length_under(0.95, governor, now), 15);
  EXPECT_EQ(run_length_under(0.6, governor, now), 15);
  EXPECT_EQ(run_length_under(0.3, governor, now), 1);
}

TEST(RunGovernor, KeepsThemThroughAPauseBetweenOperations) {
  RunGovernor governor(15);
  Instant now;
  EXPECT_EQ(run_length_under(0.95, governor, now), 15);
  now += 1s;
  for (int turn = 0; turn < 100; ++turn, now += 1ms) {
    governor.note_turn(now, now + 1ms, 60);
    ASSERT_EQ(governor.run_length(), 15);
  }
}

TEST(RunGovernor, NeverUsesThemWhereMessagesHoldOnePacket) {
  RunGovernor governor(1);
  Instant now;
  EXPECT_EQ(run_length_under(1, governor, now), 1);
}

// Each turn sends so many packets in 100 us.
int run_length_after_waits(Duration idle, Duration late, int packets) {
  RunGovernor governor(15);
  Instant now;
  for (int sent = 0; sent < 10'000; sent += packets, now += 100us) {
    now += idle + late;
    governor.note_wait(idle, late);
    governor.note_turn(now, now + 100us, packets);
  }
  return governor.run_length();
}

TEST(RunGovernor, HasNoTimeToSpareWhileItWaitsForACoreOrForTheNextOperation) {
  EXPECT_EQ(run_length_after_waits({}, 300us, 30), 15);
  EXPECT_EQ(run_length_after_waits(20ms, {}, 400), 15);
}

TEST(RunGovernor, HasNoneBetweenManyShortOperationsThatWaitForALatePeer) {
  RunGovernor governor(15);
  Instant now;
  const auto turn = [&](Duration idle, int packets) {
    governor.note_wait(idle, {});
    const Instant began = now + idle;
    now = began + packets * 8us;
    governor.note_turn(began, now, packets);
  };
  for (int operation = 0; operation < 200; ++operation) {
    turn(5ms, 1);
    for (int open = 0; open < 4; ++open) turn(600us, 1);
    turn(50us, 45);
  }
  EXPECT_EQ(governor.run_length(), 15);
}

TEST(RunGovernor, HasWhileItWaitsForTheLinkOrSeldomSends) {
  EXPECT_EQ(run_length_after_waits(200us, {}, 30), 1);
  EXPECT_EQ(run_length_after_waits(20ms, {}, 4), 1);
}

}  // namespace
}  // namespace weft::run_governor_test
