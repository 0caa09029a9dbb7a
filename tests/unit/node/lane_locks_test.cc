#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft::lane_locks_test {
namespace {

constexpr int kLanes = 3;
constexpr OperationId kMessage{1, kFirstSendSequence};

// The receiver was late, so a query to it stays unanswered. Once the message flows nothing else
// speaks against it, and a report has to ask every lane whether it answers opens.
TEST(LaneLocks, AreNeverTakenTwiceForAPeerThatWasLate) {
  BareHosts hosts({1, 1, 2}, kLanes);
  hosts.send(0, 1, kMessage, 10s, kLanes, /*slots=*/2000);
  hosts.run_for(3s);
  hosts.receive(0, 1, kMessage, 10s, kLanes, /*slots=*/2000);
  while (hosts.ending(0, kMessage) == nullptr) {
    hosts.run_for(BareHosts::kTick);
    hosts.host(0).operations(hosts.now());
  }
  EXPECT_TRUE(hosts.has_succeeded(0, kMessage)) << hosts.first_error();
}

}  // namespace
}  // namespace weft::lane_locks_test
