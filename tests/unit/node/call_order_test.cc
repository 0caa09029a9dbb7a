// The calls of one queue get the link in their order, and a group's queues take turns.

#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft::call_order_test {
namespace {

constexpr int kCalls = 8;
constexpr int kSlots = 2000;
constexpr Duration kTimeout = 10s;

constexpr OperationId collective(uint64_t number) {
  return {1, number};
}

constexpr OperationId message(uint32_t tag) {
  return {1, send_sequence(0, 1, tag, 0)};
}

class CallOrder : public testing::Test {
 protected:
  // A first call opens the windows.
  void SetUp() override {
    hosts_.limit_link(0, 50'000);
    start({2, 0});
    end_of({2, 0});
    began_ = hosts_.now();
  }

  void start(const OperationId& id, HostId to = 1, Duration timeout = kTimeout) {
    hosts_.send(0, to, id, timeout, /*lanes=*/1, kSlots);
    hosts_.receive(0, to, id, timeout, /*lanes=*/1, kSlots);
  }

  // In seconds since the test's own calls began.
  double end_of(const OperationId& id) {
    while (hosts_.ending(0, id) == nullptr) hosts_.run_for(10ms);
    EXPECT_TRUE(hosts_.has_succeeded(0, id)) << hosts_.first_error();
    return to_seconds(hosts_.ending(0, id)->at - began_);
  }

  BareHosts hosts_{{1, 1, 3}, /*lanes=*/1};
  Instant began_;
};

TEST_F(CallOrder, EachCallEndsWhenItsOwnBytesAndThoseBeforeItHaveGone) {
  for (int call = 0; call < kCalls; ++call) start(collective(call));
  const double each = end_of(collective(kCalls - 1)) / kCalls;
  for (int call = 0; call < kCalls; ++call) {
    EXPECT_NEAR(end_of(collective(call)), (call + 1) * each, each / 4) << call;
  }
}

// As one does whose plan has changed.
TEST_F(CallOrder, ACallThatIsSubmittedLateGoesBeforeThoseBehindIt) {
  for (int call = 1; call < kCalls; ++call) start(collective(call));
  start(collective(0));
  EXPECT_LT(end_of(collective(0)), end_of(collective(1)));
  EXPECT_LT(end_of(collective(0)), end_of(collective(kCalls - 1)) / 4);
}

TEST_F(CallOrder, AnotherQueueHasHalfOfTheLinkHoweverManyCallsWait) {
  for (int call = 0; call < kCalls; ++call) start(collective(call));
  start(message(7));
  const double each = end_of(collective(kCalls - 1)) / (kCalls + 1);
  EXPECT_NEAR(end_of(message(7)), 2 * each, each / 4);
  EXPECT_NEAR(end_of(collective(0)), 2 * each, each / 4);
}

TEST_F(CallOrder, ACallThatCannotSendHoldsUpNoOther) {
  hosts_.send(0, 2, collective(0), kTimeout, /*lanes=*/1, kSlots);
  start(collective(1));
  end_of(collective(1));
  EXPECT_EQ(hosts_.ending(0, collective(0)), nullptr);
}

// Its receiver has no part in the earlier calls, and gets nothing for several timeouts.
TEST_F(CallOrder, ACallDoesNotTimeOutBehindThoseThatAdvance) {
  constexpr Duration kShortTimeout = 200ms;
  for (int call = 0; call < kCalls; ++call) start(collective(call), 1, kShortTimeout);
  start(collective(kCalls), 2, kShortTimeout);
  EXPECT_GT(end_of(collective(kCalls)), 4 * to_seconds(kShortTimeout));
  EXPECT_TRUE(hosts_.has_succeeded(2, collective(kCalls)));
}

}  // namespace
}  // namespace weft::call_order_test
