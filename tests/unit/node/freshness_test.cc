#include "core/node/freshness.h"

#include <gtest/gtest.h>

#include <memory>

namespace weft::freshness_test {
namespace {

constexpr Date kNoon = Date(1'900'000'000s);

// Two hosts, 5 us apart. Host 0 receives.
class FreshnessTest : public testing::Test {
 protected:
  FreshnessTest() {
    start(0);
    start(1);
    now_ += 1ms;
  }

  void start(HostId host, Date::duration clock_error = {}) {
    const Calendar calendar({}, kNoon + clock_error);
    hosts_[host] = std::make_unique<Freshness>(timing_, calendar, ++runs_, now_);
  }

  Packet from(HostId host, Packet packet = {.kind = PacketKind::kNotice}) {
    packet.source = NodeId::host(host);
    hosts_[host]->stamp(packet, now_);
    return packet;
  }

  Freshness::Ruling deliver(const Packet& packet) {
    now_ += 5us;
    return hosts_[1 - packet.source.index()]->receive(packet, now_);
  }

  Packet response_to(const Freshness::Ruling& ruling) {
    return from(1, deliver(from(0, ruling.reply.value().packet)).reply.value().packet);
  }

  // Whether host 0 acts on it, at once or after a challenge.
  bool is_believed(const Packet& packet) {
    now_ += 1ms;
    const Freshness::Ruling ruling = deliver(packet);
    return ruling.is_fresh || !deliver(response_to(ruling)).released.empty();
  }

  Timing timing_{{.shape = {1, 1, 2}, .link_rate = Rate::from_bits_per_second(400e9)}};
  Instant now_{1h};
  uint64_t runs_ = 0;
  std::array<std::unique_ptr<Freshness>, 2> hosts_;
};

TEST_F(FreshnessTest, AFirstPacketNeedsNoHandshake) {
  EXPECT_TRUE(deliver(from(1)).is_fresh);
  start(1);
  EXPECT_TRUE(deliver(from(1)).is_fresh);
}

TEST_F(FreshnessTest, NoWrongClockLetsARestartedHostAcceptAPacketAgain) {
  struct Errors {
    Date::duration of_sender;
    Date::duration of_next_run;
    Duration until_replay;
  };
  for (const auto& errors : {Errors{100ms, 0s, 1ms}, {1h, 0s, 1h}, {0s, -100ms, 1ms}}) {
    std::array<uint64_t, 4 * RecordTable::kRowWords> words{};
    RecordTable table(words, 0);
    start(1, errors.of_sender);
    start(0);
    hosts_[0]->keep_dates_in(table);
    now_ += 1ms;
    const Packet recorded = from(1);
    ASSERT_TRUE(is_believed(recorded));
    now_ += 1ms;
    start(0, errors.of_next_run);
    hosts_[0]->keep_dates_in(table);
    now_ += errors.until_replay;
    EXPECT_FALSE(is_believed(recorded));
    EXPECT_TRUE(is_believed(from(1)));
  }
}

TEST_F(FreshnessTest, AWrongClockCostsOneRoundTripAndNoPacket) {
  for (const Date::duration error : {-500000h, -1h, 1h, 500000h}) {
    start(1, error);
    now_ += 1ms;
    const Freshness::Ruling first = deliver(from(1));
    EXPECT_FALSE(deliver(from(1)).reply);
    EXPECT_EQ(deliver(response_to(first)).released.size(), 2);
    EXPECT_TRUE(deliver(from(1)).is_fresh);
  }
}

TEST_F(FreshnessTest, AClockMayBeWrongByAnyAmount) {
  for (int years = -80; years <= 230; ++years) {
    start(0);
    start(1, std::chrono::years(years));
    now_ += 1ms;
    EXPECT_TRUE(is_believed(from(1))) << years;
    start(0, std::chrono::years(years));
    start(1);
    now_ += 1ms;
    EXPECT_TRUE(is_believed(from(1))) << years;
  }
}

TEST_F(FreshnessTest, WhatWasSentBeforeTheReceiverStartedIsStale) {
  for (const Date::duration error : {-1h, 0h, 1h}) {
    start(1, error);
    const Packet old = from(1);
    now_ += 1us;
    start(0);
    EXPECT_FALSE(is_believed(old));
    EXPECT_TRUE(is_believed(from(1)));
  }
}

TEST_F(FreshnessTest, ASendersNewRunShutsOutItsOldOne) {
  const Packet held_back = from(1);
  now_ += 1us;
  start(1);
  EXPECT_TRUE(is_believed(from(1)));
  EXPECT_FALSE(is_believed(held_back));
}

TEST_F(FreshnessTest, AnOldRunIsShutOutEvenIfTheNewOnesClockWasSetBack) {
  for (const Duration age : {1s, 100s}) {
    for (const Date::duration step : {-500ms, -5000ms}) {
      start(0);
      start(1);
      now_ += age;
      const Packet held_back = from(1);
      start(1, step);
      EXPECT_TRUE(is_believed(from(1)));
      EXPECT_FALSE(is_believed(held_back));
    }
  }
}

// The new run's clock is set back, and in time reads what the old run's did.
TEST_F(FreshnessTest, AnOldRunIsShutOutHoweverLongBothHaveRun) {
  for (const auto new_age : {10s, 100s}) {
    start(1, 1h);
    now_ += 200s;
    const Packet held_back = from(1);
    start(1, 1h - new_age);
    start(0);
    now_ += new_age - 1ms;
    EXPECT_FALSE(is_believed(held_back));
    EXPECT_TRUE(is_believed(from(1)));
  }
}

TEST_F(FreshnessTest, ARunStaysTheSameWhenItsAgeStops) {
  for (const Date::duration error : {0h, 1h}) {
    start(0);
    start(1, error);
    now_ += 1ms;
    ASSERT_TRUE(is_believed(from(1)));
    for (int seconds = 0; seconds < 100; ++seconds) {
      const Packet overtaken = from(1);
      now_ += 100ms;
      EXPECT_TRUE(deliver(from(1)).is_fresh && deliver(overtaken).is_fresh);
      now_ += 900ms;
    }
  }
}

TEST_F(FreshnessTest, APacketThatWasHeldBackExpires) {
  const Packet held_back = from(1);
  now_ += timing_.packet_lifetime;
  EXPECT_FALSE(is_believed(held_back));
  EXPECT_EQ(hosts_[0]->stale_packets(), 1);
}

TEST_F(FreshnessTest, AResponseCountsOnlyInItsOwnRunAndOnlyOnce) {
  start(1, 1h);
  const Packet response = response_to(deliver(from(1)));
  start(0);
  ASSERT_FALSE(deliver(from(1)).is_fresh);
  EXPECT_TRUE(deliver(response).released.empty());

  now_ += 1ms;
  const Packet own = response_to(deliver(from(1)));
  EXPECT_FALSE(deliver(own).released.empty());
  start(1, 2h);
  ASSERT_TRUE(is_believed(from(1)));
  deliver(own);
  EXPECT_TRUE(deliver(from(1)).is_fresh);
}

TEST_F(FreshnessTest, AFloodOfStalePacketsBringsFewChallengesAndLaterOnesTakeEveryPath) {
  start(1, 1h);
  std::vector<bool> takes_every_path;
  for (const Instant end = now_ + 40 * timing_.probe_return; now_ < end;) {
    if (const auto reply = deliver(from(1)).reply) {
      takes_every_path.push_back(reply->takes_every_path);
    }
  }
  EXPECT_LE(takes_every_path.size(), 12);
  EXPECT_FALSE(takes_every_path.front());
  EXPECT_TRUE(takes_every_path.back());
}

TEST_F(FreshnessTest, ChallengesThatCouldNotLeaveHoldBackNoOther) {
  start(1, 1h);
  EXPECT_TRUE(deliver(from(1)).reply);
  EXPECT_FALSE(deliver(from(1)).reply);
  hosts_[0]->end_pauses();
  EXPECT_TRUE(deliver(from(1)).reply);
}

}  // namespace
}  // namespace weft::freshness_test
