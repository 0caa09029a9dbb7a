// A call that is never made is blamed on a host that has lost its ranks, if the group has one.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft {
namespace {

constexpr OperationId kCollective{1, 0};
constexpr OperationId kMessage{1, kFirstSendSequence};
constexpr Duration kTimeout = 2s;
constexpr int kSlots = 10'000;

// Host 0 sends to hosts 1 and 2, slowly. Host 1 restarts, which only host 0 can notice.
class LostPeer : public testing::Test {
 protected:
  LostPeer() {
    hosts_.limit_link(0, 5'000);
    Request send = hosts_.request(kCollective, {0, 1, 2, 3}, kTimeout);
    send.schedule.outgoing = {hosts_.streams(1, 1, kSlots)[0], hosts_.streams(2, 1, kSlots)[0]};
    hosts_.host(0).submit(send, hosts_.now());
    resumed_ = hosts_.receive(0, 1, kCollective, kTimeout, 1, kSlots);
    hosts_.receive(0, 2, kCollective, kTimeout, 1, kSlots);
    hosts_.run_for(kTimeout / 4);
    hosts_.restart(1);
  }

  // Host 3 waits for a message that host 2 does not send. Host 1's rank may come back meanwhile.
  std::optional<HostId> culprit(std::optional<Duration> returns_after = std::nullopt) {
    hosts_.receive(2, 3, kMessage, kTimeout);
    if (returns_after) {
      hosts_.run_for(*returns_after);
      hosts_.host(1).submit(resumed_, hosts_.now());
    }
    hosts_.run_for(scaled(kTimeout, 1.1));
    const BareHosts::Ending* ending = hosts_.ending(3, kMessage);
    return ending != nullptr && !ending->status ? ending->status.error().culprit : std::nullopt;
  }

  BareHosts hosts_{{1, 1, 4}, 1};
  Request resumed_;
};

TEST_F(LostPeer, IsNamedInAnotherQueueThoughItsOperationStillAdvances) {
  EXPECT_EQ(culprit(), 1) << hosts_.first_error();
  EXPECT_THAT(hosts_.first_error(), testing::HasSubstr("host2 has sent nothing"));
}

TEST_F(LostPeer, IsNotNamedIfItsRankSoonComesBack) {
  EXPECT_EQ(culprit(kTimeout / 4), 2) << hosts_.first_error();
}

}  // namespace
}  // namespace weft
