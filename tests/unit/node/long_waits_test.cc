#include <gtest/gtest.h>

#include <numeric>

#include "unit/node/bare_hosts.h"

namespace weft::long_waits_test {
namespace {

constexpr OperationId message(uint64_t number, uint64_t queue = 0) {
  return {1, kFirstSendSequence + (queue << kSendNumberBits) + number};
}

// Small and large messages alternate, so the side lane has a slice of every other one only.
TEST(ALongJob, SurvivesALostLastAcknowledgementOnASideLane) {
  constexpr int kLanes = 2;
  constexpr uint64_t kAtOnce = 16;
  constexpr uint64_t kQueues = 64;
  BareHosts hosts({1, 1, 2}, kLanes);
  // A rank that has sent to many others: each leaves a run of its own.
  for (uint64_t queue = 0; queue < 65'000; ++queue) {
    const uint64_t sequence = message(0, kQueues + 1 + queue).sequence;
    hosts.host(1).restore_successes(1, BareRankMemory().own_incarnation(), sequence, sequence);
  }
  for (uint64_t number = 0; number < 2 * kAtOnce; ++number) {
    for (uint64_t queue = 1; queue <= kQueues; ++queue) {
      const int lanes = number % 2 == 0 ? 1 : kLanes;
      hosts.send(0, 1, message(number, queue), 10s, lanes);
      hosts.receive(0, 1, message(number, queue), 10s, lanes);
    }
  }
  hosts.run_for(5s);
  ASSERT_TRUE(hosts.has_succeeded(0, message(2 * kAtOnce - 1, kQueues))) << hosts.first_error();

  bool has_arrived = false;
  hosts.loses = [&](const Packet& packet) {
    has_arrived |= packet.lane == 1 && packet.kind == PacketKind::kData;
    return has_arrived && packet.lane == 1 && packet.kind == PacketKind::kAck;
  };
  hosts.send(0, 1, message(0), 10s, kLanes);
  hosts.receive(0, 1, message(0), 10s, kLanes);
  hosts.run_for(100ms);
  ASSERT_TRUE(hosts.has_succeeded(1, message(0)));
  hosts.loses = nullptr;
  hosts.run_for(11s);
  EXPECT_TRUE(hosts.has_succeeded(0, message(0))) << hosts.first_error();
}

TEST(ALongJob, KeepsNoWordOfASenderThatHasBeenServed) {
  BareHosts hosts({1, 1, 2}, 1);
  for (const uint64_t queue : {0, 1}) hosts.send(0, 1, message(0, queue), 10s);
  hosts.run_for(2s);
  const EarlyOpens& early = hosts.host(1).early_opens();
  ASSERT_EQ(early.queried_operations(1).size(), 2);
  hosts.receive(0, 1, message(0), 10s);
  hosts.run_for(100ms);
  EXPECT_FALSE(early.is_awaited(message(0)));

  const OperationId past = message(0, 1);
  EXPECT_TRUE(early.is_awaited(past));
  hosts.host(1).restore_successes(1, BareRankMemory().own_incarnation(), past.sequence,
                                  past.sequence);
  EXPECT_FALSE(early.is_awaited(past));
}

TEST(AChainOfPatientHosts, PassesNewsOnAsFastAsItsLastNeedsIt) {
  constexpr HostId kLast = 31;
  constexpr OperationId kCall{1, 0};
  BareHosts hosts({1, 1, kLast + 1}, 1);
  hosts.limit_link(0, 5'000);
  hosts.send(0, 1, kCall, 1800s, 1, /*slots=*/100'000);
  // In this order each host asks just before the one that it waits for.
  for (HostId host = kLast; host > 0; --host) {
    hosts.receive(host - 1, host, kCall, host == kLast ? 2s : 1800s, 1, /*slots=*/100'000);
    hosts.run_for(10ms);
  }
  hosts.run_for(6s);
  ASSERT_EQ(hosts.first_error(), "");
  hosts.freeze(0);
  hosts.run_for(2200ms);
  EXPECT_NE(hosts.ending(kLast, kCall), nullptr);
}

// The parameter is the receiver's timeout, in milliseconds.
class ASenderThatHasWaitedLong : public testing::TestWithParam<int> {};

TEST_P(ASenderThatHasWaitedLong, SoonFindsItsReceiverAfterARestart) {
  constexpr int kLanes = 2;
  BareHosts hosts({1, 1, 2}, kLanes);
  hosts.send(0, 1, message(0), 600s, kLanes);
  hosts.run_for(20s);
  for (const int opens = hosts.packets_sent(PacketKind::kOpen);
       hosts.packets_sent(PacketKind::kOpen) == opens;) {
    hosts.run_for(BareHosts::kTick);
  }
  hosts.run_for(20ms);
  hosts.restart(1);
  hosts.receive(0, 1, message(0), GetParam() * 1ms, kLanes);
  hosts.run_for(1500ms);
  EXPECT_TRUE(hosts.has_succeeded(1, message(0))) << hosts.first_error();
}

INSTANTIATE_TEST_SUITE_P(WithAShortTimeoutOrALongOne, ASenderThatHasWaitedLong,
                         testing::Values(500, 600'000));

// Every host waits for every other, which is more than it can ask in a timeout. Only the last two
// get anywhere, in earlier operations of the queue.
TEST(ALargeGroup, HearsOfProgressOnItsLastHosts) {
  constexpr HostId kHosts = 288;
  constexpr uint64_t kEarlier = 7;
  constexpr Duration kTimeout = 2s;
  BareHosts hosts({9, 2, kHosts / 9}, 1);
  std::vector<HostId> everyone(kHosts);
  std::iota(everyone.begin(), everyone.end(), 0);
  for (uint64_t number = 0; number < kEarlier; ++number) {
    hosts.receive(kHosts - 2, kHosts - 1, {1, number}, kTimeout);
  }
  for (const HostId id : everyone) {
    if (id == kHosts - 2) continue;
    Request request = hosts.request({1, kEarlier}, everyone, kTimeout);
    for (const HostId peer : everyone) {
      if (peer != id) request.schedule.incoming.push_back(hosts.streams(peer).front());
    }
    hosts.host(id).submit(std::move(request), hosts.now());
  }
  for (uint64_t number = 0; number < kEarlier; ++number) {
    hosts.run_for(kTimeout / 5);
    hosts.send(kHosts - 2, kHosts - 1, {1, number}, kTimeout);
  }
  EXPECT_EQ(hosts.first_error(), "");
}

}  // namespace
}  // namespace weft::long_waits_test
