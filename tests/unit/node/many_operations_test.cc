// Eight ranks may each have 1,024 operations in flight. What a host sends, and how often it stops
// its lanes, must not grow with those that only wait.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft::many_operations_test {
namespace {

constexpr uint64_t kRanks = 8;
constexpr uint64_t kInFlight = 1024;
constexpr Duration kTimeout = 2s;

constexpr OperationId message(uint64_t rank, uint64_t number) {
  return {1, kFirstSendSequence + (rank << kSendNumberBits) + number};
}

template <typename Action>
void for_each_message(uint64_t in_flight, Action action) {
  for (uint64_t number = 0; number < in_flight; ++number) {
    for (uint64_t rank = 0; rank < kRanks; ++rank) action(message(rank, number));
  }
}

// The parameter is the number of lanes.
class ManyOperations : public testing::TestWithParam<int> {
 protected:
  const int lanes_ = GetParam();
  BareHosts hosts_{{1, 1, 2}, lanes_};
};

TEST_P(ManyOperations, CostNoMoreWhileTheyWaitThanAFewDo) {
  const auto cost_of = [&](uint64_t in_flight) {
    BareHosts hosts({1, 1, 2}, lanes_);
    for_each_message(in_flight, [&](OperationId id) { hosts.send(0, 1, id, kTimeout, lanes_); });
    hosts.run_for(kTimeout * 3 / 4);
    return hosts.packets_sent(PacketKind::kOpen) + hosts.packets_sent(PacketKind::kProgressQuery) +
           hosts.locks_taken();
  };
  EXPECT_LT(cost_of(kInFlight), 2 * cost_of(16));
}

TEST_P(ManyOperations, AllSucceedWhenTheirPeerComesLate) {
  for_each_message(kInFlight, [&](OperationId id) { hosts_.receive(0, 1, id, kTimeout, lanes_); });
  hosts_.run_for(kTimeout * 3 / 4);
  for_each_message(kInFlight, [&](OperationId id) { hosts_.send(0, 1, id, kTimeout, lanes_); });
  const Instant end = hosts_.now() + 60s;
  for_each_message(kInFlight, [&](OperationId id) {
    while (hosts_.ending(0, id) == nullptr && hosts_.now() < end) hosts_.run_for(10ms);
    ASSERT_TRUE(hosts_.has_succeeded(0, id) && hosts_.has_succeeded(1, id)) << hosts_.first_error();
  });
}

TEST_P(ManyOperations, AllFailWhenTheirPeerNeverComes) {
  for_each_message(kInFlight, [&](OperationId id) { hosts_.send(0, 1, id, kTimeout, lanes_); });
  hosts_.run_for(kTimeout + 100ms);
  for_each_message(kInFlight, [&](OperationId id) { ASSERT_NE(hosts_.ending(0, id), nullptr); });
  EXPECT_THAT(hosts_.first_error(), testing::HasSubstr("host1 has not started it"));
}

TEST_P(ManyOperations, DoNotHideTheShorterTimeoutOfOneBehindThem) {
  for_each_message(100, [&](OperationId id) { hosts_.send(0, 1, id, 100 * kTimeout, lanes_); });
  hosts_.send(0, 1, message(0, 100), kTimeout, lanes_);
  hosts_.run_for(kTimeout + 100ms);
  EXPECT_NE(hosts_.ending(0, message(0, 100)), nullptr);
}

TEST_P(ManyOperations, CostNoMoreWhateverTheirTimeoutsAre) {
  const auto cost_of = [&](auto timeout_of) {
    BareHosts hosts({1, 1, 2}, lanes_);
    for (uint64_t number = 0; number < kInFlight; ++number) {
      hosts.send(0, 1, message(0, number), timeout_of(static_cast<int64_t>(number)), lanes_);
    }
    hosts.run_for(kTimeout * 3 / 4);
    return hosts.packets_sent(PacketKind::kOpen) + hosts.packets_sent(PacketKind::kProgressQuery);
  };
  const auto steady = cost_of([](int64_t) { return kTimeout; });
  EXPECT_LT(cost_of([](int64_t number) { return kTimeout * (2 - number % 2); }), 2 * steady);
  EXPECT_LT(cost_of([](int64_t number) { return 2 * kTimeout - number * 1ms; }), 2 * steady);
}

TEST_P(ManyOperations, DoNotHideATimeoutThatIsOnlyALittleShorter) {
  for_each_message(100, [&](OperationId id) { hosts_.send(0, 1, id, kTimeout * 5 / 4, lanes_); });
  hosts_.send(0, 1, message(0, 100), kTimeout, lanes_);
  hosts_.run_for(kTimeout - 100ms);
  EXPECT_EQ(hosts_.ending(0, message(0, 100)), nullptr);
  hosts_.run_for(200ms);
  ASSERT_NE(hosts_.ending(0, message(0, 100)), nullptr);
  EXPECT_THAT(hosts_.first_error(), testing::HasSubstr("host1 has not started it"));
}

class OneDeparture final : public RankService {
 public:
  std::optional<int> departed_rank_needed_by(const OperationId& id) const override {
    return id.group == deserted ? std::optional(0) : std::nullopt;
  }
  void note_departure_elsewhere(const GroupRank&) override {}
  bool wake(const OperationId&) override { return false; }
  std::optional<int> late_rank_in(const OperationId&) const override { return {}; }
  void note_late_rank(const OperationId&, int, Instant) override {}
  void note_abort(GroupId, HostId, Instant) override {}
  std::optional<WaitForRoom> wait_for_room(const OperationId&, Instant) override { return {}; }
  std::optional<OperationId> dependency_of(const OperationId&) const override { return {}; }

  GroupId deserted = 0;
};

TEST(ManyAwaitedPeers, DoNotDelayTheNewsOfADeparture) {
  constexpr GroupId kLast = 25'000;
  OneDeparture ranks;
  BareHosts hosts({1, 1, 2}, 1);
  hosts.host(0).set_rank_service(&ranks);
  ranks.deserted = kLast;
  // A daemon makes many passes over its timers in a tick.
  const auto tick = [&] {
    for (int pass = 0; pass < 8; ++pass) hosts.host(1).expire(hosts.now());
    hosts.run_for(BareHosts::kTick);
  };
  for (GroupId group = 1; group <= kLast; ++group) {
    hosts.receive(0, 1, {group, kFirstSendSequence}, 1800s);
    if (group % 8 == 0) tick();
  }
  for (const Instant end = hosts.now() + 1500ms; hosts.now() < end;) tick();
  EXPECT_NE(hosts.ending(1, {kLast, kFirstSendSequence}), nullptr) << "it had left before";
  hosts.host(0).answer_again_after_departure(--ranks.deserted);
  hosts.run_for(100ms);
  EXPECT_NE(hosts.ending(1, {ranks.deserted, kFirstSendSequence}), nullptr);
}

// Holds a timeout until it is let go.
class Holder final : public Requesters {
 public:
  Status check_waiting() const override { return {}; }
  Status claim_success() override { return {}; }
  bool puts_off_timeout(Instant) override { return std::exchange(was_held_, is_held); }

  bool is_held = true;

 private:
  bool was_held_ = true;
};

TEST_P(ManyOperations, LetOneBehindThemHoldItsTimeout) {
  constexpr Duration kHeld = 8s;
  for (const Duration hold : {100ms + 0s, 9s + 0ms}) {
    Holder holder;
    BareHosts hosts({1, 1, 2}, lanes_);
    for (uint64_t number = 0; number < 20; ++number)
      hosts.send(0, 1, message(0, number), 10s, lanes_);
    Request held = hosts.request(message(0, 20), {0, 1}, kHeld);
    held.schedule.outgoing = hosts.streams(1, lanes_);
    held.requesters = &holder;
    hosts.host(0).submit(held, hosts.now());
    hosts.run_for(hold);
    holder.is_held = false;
    hosts.run_for(9500ms - hold);
    EXPECT_EQ(hosts.ending(0, held.id) != nullptr, hold + kHeld < 9500ms);
  }
}

// Message 0 has the only short timeout among those under way, and its end must not orphan the last.
TEST_P(ManyOperations, KeepAShortTimeoutWhenTheOneThatWatchedItEnds) {
  for (uint64_t number = 0; number <= 100; ++number) {
    hosts_.send(0, 1, message(0, number), number % 100 == 0 ? kTimeout : 100 * kTimeout, lanes_);
  }
  hosts_.run_for(kTimeout / 2);
  hosts_.receive(0, 1, message(0, 0), kTimeout, lanes_);
  hosts_.run_for(kTimeout * 9 / 10);
  EXPECT_EQ(hosts_.ending(0, message(0, 100)), nullptr);
  hosts_.run_for(kTimeout / 2);
  ASSERT_NE(hosts_.ending(0, message(0, 100)), nullptr);
  EXPECT_THAT(hosts_.first_error(), testing::HasSubstr("host1 has not started it"));
}

TEST_P(ManyOperations, WithMixedTimeoutsOutlastThemWhileTheQueueAdvances) {
  const auto timeout_of = [](uint64_t number) { return kTimeout * (number % 3 + 4) / 4; };
  for (uint64_t number = 0; number < 40; ++number) {
    hosts_.send(0, 1, message(0, number), timeout_of(number), lanes_);
  }
  for (uint64_t number = 0; number < 40; ++number) {
    hosts_.run_for(kTimeout / 4);
    hosts_.receive(0, 1, message(0, number), timeout_of(number), lanes_);
  }
  hosts_.run_for(kTimeout / 2);
  EXPECT_TRUE(hosts_.has_succeeded(0, message(0, 39))) << hosts_.first_error();
}

// Each is in a queue of its own, so all are under way, and all wait for one window.
TEST_P(ManyOperations, InManyQueuesAllGetTheirTurn) {
  constexpr uint64_t kQueues = 512;
  for (uint64_t queue = 0; queue < kQueues; ++queue) {
    hosts_.receive(0, 1, message(queue, 0), kTimeout, lanes_, /*slots=*/2);
    hosts_.send(0, 1, message(queue, 0), kTimeout, lanes_, /*slots=*/2);
  }
  const int locks = hosts_.locks_taken();
  hosts_.host(0).operations(hosts_.now());
  EXPECT_LT(hosts_.locks_taken() - locks, lanes_) << "a report stops each lane once";
  hosts_.run_for(kTimeout);
  for (uint64_t queue = 0; queue < kQueues; ++queue) {
    ASSERT_TRUE(hosts_.has_succeeded(0, message(queue, 0))) << hosts_.first_error();
  }
}

// Each is in a group of its own, whose other rank is late.
class ACrowd : public testing::Test {
 protected:
  static constexpr GroupId kGroups = 4000;

  ACrowd() {
    for (GroupId group = 1; group <= kGroups; ++group) hosts_.send(0, 1, {group}, 60s);
    hosts_.run_for(2s);
  }

  BareHosts hosts_{{1, 1, 2}, 1};
};

TEST_F(ACrowd, RepeatsFewOpens) {
  EXPECT_LT(hosts_.packets_sent(PacketKind::kOpen), 5 * kGroups);
}

TEST_F(ACrowd, DoesNotDelayTheRepairOfAnotherJobsOpen) {
  const OperationId other{kGroups + 1};
  bool is_lost = false;
  hosts_.loses = [&](const Packet& packet) {
    return packet.kind == PacketKind::kOpen && Open::from(packet).value().group == other.group &&
           !std::exchange(is_lost, true);
  };
  hosts_.receive(0, 1, other, 60s);
  hosts_.send(0, 1, other, 60s);
  hosts_.run_for(100ms);
  EXPECT_TRUE(is_lost && hosts_.has_succeeded(0, other));
}

INSTANTIATE_TEST_SUITE_P(OnAnyNumberOfLanes, ManyOperations, testing::Values(1, 4, 8));

}  // namespace
}  // namespace weft::many_operations_test
