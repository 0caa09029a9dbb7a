#include "lab/testbed/nodes/turn_takers.h"

#include <gtest/gtest.h>

#include <thread>

namespace weft::turn_takers_test {
namespace {

TEST(TurnTakers, TurnsGoOnBesideOneThatHasLostItsCore) {
  WakeLimiter limiter(1ms);
  std::condition_variable_any has_turned;
  int turns = 0;
  bool is_stalled = false;
  bool has_gone_on = false;
  const auto wait = [&](bool may_block) {
    EXPECT_FALSE(may_block && is_stalled);
    return turns < 10;
  };
  TurnTakers takers(limiter, {wait, [&] {
                                if (++turns == 1) std::this_thread::sleep_for(100ms);  // Busy.
                                has_turned.notify_all();
                                if (turns != 2) return;
                                is_stalled = true;
                                has_gone_on = has_turned.wait_for(takers.mutex(), 10s,
                                                                  [&] { return turns > 2; });
                                is_stalled = false;
                              }});
  takers.run(4);
  EXPECT_TRUE(has_gone_on);
}

TEST(TurnTakers, ThreadsShareOneTick) {
  constexpr int kTurns = 100;
  constexpr int kSaved = 33;
  WakeLimiter limiter(2ms);
  int turns = 0;
  TurnTakers takers(limiter, {[&](bool) { return turns < kTurns; },
                              [&] {
                                ++turns;
                                takers.mutex().unlock();
                                std::this_thread::sleep_for(4ms);
                                takers.mutex().lock();
                              }});
  const Instant began = clock_now();
  takers.run(4);
  EXPECT_GE(clock_now() - began, (kTurns - kSaved) * 2ms);
}

}  // namespace
}  // namespace weft::turn_takers_test
