#include "daemon/native/kernel_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace weft::kernel_queue_test {
namespace {

constexpr int64_t kPacket = 9000;
constexpr Duration kStep = 10us;

struct Outcome {
  double share_of_link = 0;
  Duration longest_queue{};
};

// A lane that always has more to send, for the second half of 400 ms. `stuck` bytes never leave.
Outcome saturate(double bits_per_second, int64_t stuck = 0) {
  const double each_step = bits_per_second / 8 * to_seconds(kStep);
  constexpr int kSteps = 20'000;
  double queued = 0;
  KernelQueue queue(4 * kPacket, [&](int) { return static_cast<int64_t>(queued) + stuck; });
  Outcome outcome;
  Instant now;
  for (int step = -kSteps; step < kSteps; ++step, now += kStep) {
    for (queue.review(now); !queue.is_full(); queued += kPacket) {
      queue.add(kPacket);
      queue.note_socket(3);
    }
    const double sent = std::min(queued, each_step);
    queued -= sent;
    if (step < 0) continue;
    outcome.share_of_link += sent / each_step / kSteps;
    outcome.longest_queue = std::max(outcome.longest_queue, scaled(kStep, queued / each_step));
  }
  return outcome;
}

TEST(KernelQueue, KeepsALinkOfAnyRateBusyWithAShortQueue) {
  for (const double rate : {250e6, 1e9, 10e9, 100e9}) {
    const Outcome outcome = saturate(rate);
    EXPECT_GT(outcome.share_of_link, 0.99) << rate;
    EXPECT_LT(outcome.longest_queue, 3ms) << rate;
  }
}

TEST(KernelQueue, PacketsThatWaitForADeadNeighbourDoNotHoldUpTheRest) {
  for (const double rate : {250e6, 10e9}) {
    for (int64_t stuck = 10'000; stuck < 2'000'000; stuck += stuck / 4) {
      EXPECT_GT(saturate(rate, stuck).share_of_link, 0.95) << rate << " " << stuck;
    }
  }
}

}  // namespace
}  // namespace weft::kernel_queue_test
