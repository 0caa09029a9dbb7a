// Side lanes that leave their commands waiting, as their threads do on a busy machine.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft::lane_commands_test {
namespace {

constexpr int kLanes = 3;
constexpr OperationId kMessage{1, kFirstSendSequence};
constexpr Duration kTimeout = 10s;

class LateLanes : public testing::Test {
 protected:
  LateLanes() { hosts_.run_for(1s); }

  void exchange(const OperationId& id, int slots) {
    hosts_.receive(0, 1, id, kTimeout, kLanes, slots);
    hosts_.send(0, 1, id, kTimeout, kLanes, slots);
  }

  BareHosts hosts_{{1, 1, 2}, kLanes};
};

TEST_F(LateLanes, AreNotLockedToStartOrEndAnOperation) {
  const int locks = hosts_.locks_taken();
  exchange(kMessage, /*slots=*/10);
  hosts_.run_for(100ms);
  ASSERT_TRUE(hosts_.has_succeeded(0, kMessage) && hosts_.has_succeeded(1, kMessage));
  EXPECT_EQ(hosts_.locks_taken(), locks);
}

TEST_F(LateLanes, HoldBackAFailureUntilTheyHaveLetGo) {
  hosts_.receive(0, 1, kMessage, kTimeout, kLanes);
  hosts_.run_for(10ms);
  hosts_.deafen_lanes(1);
  hosts_.host(1).abort(kMessage.group, {0, 1}, {ErrorCode::kAborted, "given up"}, hosts_.now());
  hosts_.run_for(100ms);
  EXPECT_EQ(hosts_.ending(1, kMessage), nullptr);
  EXPECT_NE(hosts_.host(0).outcomes().failure_of(kMessage.group), nullptr) << "peers need not wait";

  hosts_.deafen_lanes(1, false);
  hosts_.run_for(BareHosts::kTick);
  ASSERT_NE(hosts_.ending(1, kMessage), nullptr);
  EXPECT_EQ(hosts_.first_error(), "given up");
  EXPECT_FALSE(hosts_.has_slice_of(1, kMessage));
}

// A lane's driver may still point into the memory of a slice that has just ended.
TEST_F(LateLanes, HoldBackASuccessUntilTheyHaveLetGo) {
  exchange(kMessage, /*slots=*/1000);
  hosts_.run_for(3 * BareHosts::kTick);
  hosts_.deafen_lanes(0);
  hosts_.run_for(1s);
  ASSERT_TRUE(hosts_.has_succeeded(1, kMessage));
  EXPECT_EQ(hosts_.ending(0, kMessage), nullptr);

  hosts_.deafen_lanes(0, false);
  hosts_.run_for(BareHosts::kTick);
  EXPECT_TRUE(hosts_.has_succeeded(0, kMessage));
}

TEST_F(LateLanes, HaveLetGoWhenARequestHasBeenWithdrawn) {
  hosts_.receive(0, 1, kMessage, kTimeout, kLanes);
  hosts_.run_for(10ms);
  hosts_.deafen_lanes(1);
  ASSERT_TRUE(hosts_.has_slice_of(1, kMessage));
  EXPECT_TRUE(hosts_.host(1).withdraw(kMessage, {ErrorCode::kAborted, "left"}, hosts_.now()));
  EXPECT_FALSE(hosts_.has_slice_of(1, kMessage));
}

TEST_F(LateLanes, KeepARequestThatOnlyTheyHaveBegunFromBeingWithdrawn) {
  hosts_.loses = [](const Packet& packet) {
    return packet.lane == 0 && packet.kind == PacketKind::kData;
  };
  exchange(kMessage, /*slots=*/100'000);
  hosts_.run_for(20ms);
  hosts_.deafen_lanes(1);
  EXPECT_FALSE(hosts_.host(1).withdraw(kMessage, {ErrorCode::kAborted, "left"}, hosts_.now()));
}

// Only a side lane knows whom the operation waits for.
TEST_F(LateLanes, AreHeardBeforeATimeoutNamesItsCulprit) {
  Request request = hosts_.request(kMessage, {0, 1}, kTimeout);
  request.schedule.incoming = {hosts_.streams(0, kLanes).back()};
  hosts_.host(1).submit(request, hosts_.now());
  for (int turn = 0; turn < 1100; ++turn) {
    hosts_.deafen_lanes(1, turn % 5 != 0);
    hosts_.run_for(10ms);
  }
  ASSERT_NE(hosts_.ending(1, kMessage), nullptr);
  EXPECT_THAT(hosts_.first_error(),
              testing::HasSubstr("host0 has sent nothing, and has not started it"));
}

// Host0's answer that it has succeeded comes when the lanes' last report is that it owes data.
TEST(StaleStatus, DoesNotMakeAPeersSuccessAMismatch) {
  constexpr OperationId kCall{1, 0};
  BareHosts hosts({1, 1, 3}, kLanes);
  Request gather = hosts.request(kCall, {0, 1, 2}, kTimeout);
  gather.schedule.incoming = hosts.streams(0, kLanes);
  gather.schedule.incoming.push_back(hosts.streams(2).front());
  hosts.host(1).submit(gather, hosts.now());
  std::optional<Packet> query;
  hosts.loses = [&](const Packet& packet) {
    const bool is_query =
        packet.kind == PacketKind::kProgressQuery && packet.destination == NodeId::host(0);
    if (is_query) query = packet.with_own_payload();
    return is_query;
  };
  while (!query) hosts.run_for(BareHosts::kTick);
  hosts.send(0, 1, kCall, kTimeout, kLanes);
  hosts.run_for(20ms);
  ASSERT_TRUE(hosts.has_succeeded(0, kCall));

  const int reports = hosts.packets_sent(PacketKind::kProgressReport);
  hand_in(hosts.host(0), *query, hosts.now());
  hosts.run_for(20ms);
  ASSERT_GT(hosts.packets_sent(PacketKind::kProgressReport), reports);
  hosts.send(2, 1, kCall, kTimeout);
  hosts.run_for(20ms);
  EXPECT_TRUE(hosts.has_succeeded(1, kCall)) << hosts.first_error();
}

}  // namespace
}  // namespace weft::lane_commands_test
