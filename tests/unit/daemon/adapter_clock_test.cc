#include "daemon/bypass/adapter_clock.h"

#include <gtest/gtest.h>

namespace weft::bypass::adapter_clock_test {
namespace {

class AdapterClockTest : public testing::TestWithParam<double> {
 protected:
  uint64_t stamp(Instant time) const {
    return first_stamp_ + static_cast<uint64_t>(to_seconds(time - Instant()) * GetParam());
  }

  void poll_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      clock_.translate(stamp(now_ - 500ns), now_ - 1us, now_);
    }
  }

  // Of a frame that has waited for 900 us, and came 100 us after the queue was empty.
  double error_after_a_wait() {
    const Instant arrival = now_ + 100us;
    return std::abs(to_seconds(clock_.translate(stamp(arrival), now_, now_ + 1ms) - arrival));
  }

  AdapterClock clock_;
  Instant now_{1h};
  uint64_t first_stamp_ = uint64_t{1} << 62;
};

TEST_P(AdapterClockTest, DatesAFrameThatWaitedOnceItKnowsTheRate) {
  EXPECT_NEAR(error_after_a_wait(), 900e-6, 1e-9);
  poll_for(300ms);
  EXPECT_LT(error_after_a_wait(), 1e-6);
}

TEST_P(AdapterClockTest, RecoversWhenTheAdaptersClockIsSet) {
  for (const uint64_t first_stamp : {uint64_t{1} << 50, uint64_t{0}, uint64_t{1} << 62}) {
    first_stamp_ = first_stamp;
    poll_for(600ms);
    EXPECT_LT(error_after_a_wait(), 1e-6);
  }
}

INSTANTIATE_TEST_SUITE_P(TicksPerSecond, AdapterClockTest, testing::Values(78.125e6, 1.00005e9));

}  // namespace
}  // namespace weft::bypass::adapter_clock_test
