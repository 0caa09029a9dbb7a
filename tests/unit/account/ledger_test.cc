#include "core/account/ledger.h"

#include <gtest/gtest.h>

namespace weft::ledger_test {
namespace {

using enum Activity;

constexpr uint64_t kGroup = 7;
constexpr int kBytesInAMillisecond = 1'000'000;

// One byte takes a nanosecond on a port.
class LedgerTest : public testing::Test {
 protected:
  std::span<CallMeter> begin(uint64_t sequence, Duration at, int lanes = 1,
                             uint64_t group = kGroup) {
    return ledger_.begin({.group = group,
                          .sequence = sequence,
                          .job = group == kGroup ? "train" : "backup",
                          .hosts = 2,
                          .lanes = lanes,
                          .limit_bytes = 8 * kBytesInAMillisecond,
                          .first_entered = Instant(at),
                          .last_entered = Instant(at)},
                         lane_, Instant(at));
  }
  const CallAccount& end(uint64_t sequence, Duration at) {
    return *ledger_.end(kGroup, sequence, "", Instant(at));
  }

  // Fills a port for a millisecond.
  static void send(CallMeter& meter, LaneMeter& lane, Duration at, uint64_t group = kGroup,
                   int port = 0) {
    meter.note_sent(port, kBytesInAMillisecond, Instant(at));
    lane.group(group, Instant(at)).sent += kBytesInAMillisecond;
    lane.sent[PacketKind::kData].bytes += kBytesInAMillisecond;
    lane.bytes_sent += kBytesInAMillisecond;
  }

  static Settings with_planes(int planes) {
    return {.shape = {.leaves = 2, .spines = 1, .hosts_per_leaf = 2, .planes = planes},
            .link_rate = Rate::from_bits_per_second(8e9)};
  }

  LaneMeter lane_;
  Ledger ledger_{with_planes(1), 0, Calendar()};
};

double milliseconds_of(Activity activity, const CallAccount& account,
                       Duration until = Duration::max()) {
  return 1e3 * account.times_until(until)[activity];
}

TEST_F(LedgerTest, SharesOutAPortsTime) {
  CallMeter& meter = begin(0, 5s).front();
  meter.note_all_ports(kPeer, 3, Instant(5s));
  for (int burst = 0; burst < 8; ++burst) send(meter, lane_, 5s + 20ms + burst * 2ms);
  meter.note_port(0, kGrant, 2, Instant(5s + 36ms));
  meter.note_all_ports(kNothingLeft, CallMeter::kNobody, Instant(5s + 40ms));
  const CallAccount& account = end(0, 5s + 41ms);

  EXPECT_EQ(account.took, 41ms);
  EXPECT_EQ(account.limit, 8ms);
  EXPECT_NEAR(milliseconds_of(kPeer, account), 20, 0.01);
  EXPECT_NEAR(milliseconds_of(kPeer, account, 12ms), 12, 0.01);
  EXPECT_NEAR(milliseconds_of(kSending, account), 8, 0.01);
  EXPECT_NEAR(milliseconds_of(kHost, account), 8, 0.01);
  EXPECT_NEAR(milliseconds_of(kGrant, account), 4, 0.01);
  EXPECT_NEAR(milliseconds_of(kNothingLeft, account), 1, 0.01);
  ASSERT_EQ(account.waits.size(), 2U);
  EXPECT_EQ(account.waits[0].peer, 3);
  EXPECT_EQ(account.waits[0].time, 20ms);
}

TEST_F(LedgerTest, AStallOfAnyLengthTakesNoMoreRoom) {
  begin(0, 0s).front().note_all_ports(kInputs, 1, Instant());
  const CallAccount& account = end(0, 24h);
  EXPECT_LE(account.intervals.size(), CallAccount::kMostIntervals);
  EXPECT_NEAR(account.times_until()[kInputs], 24 * 3600, 1);
}

TEST_F(LedgerTest, TellsItsGroupsOtherCallsFromOtherJobs) {
  CallMeter& own = begin(0, 0s).front();
  CallMeter& next = begin(1, 0s).front();
  CallMeter& rival = begin(0, 0s, 1, 99).front();
  for (Duration at = 0s; at < 32ms; at += 4ms) {
    send(own, lane_, at);
    send(next, lane_, at + 1ms);
    send(rival, lane_, at + 2ms, 99);
    send(rival, lane_, at + 3ms, 99);
  }
  const CallAccount& account = end(0, 32ms);
  EXPECT_NEAR(milliseconds_of(kSending, account), 8, 0.1);
  EXPECT_NEAR(milliseconds_of(kOtherCalls, account), 8, 0.1);
  EXPECT_NEAR(milliseconds_of(kOtherJobs, account), 16, 0.1);
  EXPECT_EQ(account.rival_job, "backup");
}

TEST_F(LedgerTest, TakesTheMeanOfLanesAndPlanes) {
  ledger_ = Ledger(with_planes(2), 0, Calendar());
  LaneMeter side;
  lane_.processor.emplace();
  side.processor.emplace();
  const std::span<CallMeter> meters = begin(0, 0s, 2);
  meters[1].attach(side, Instant());
  for (CallMeter& meter : meters) {
    meter.expect_stream("results");
    meter.note_port(1, kWindow, 1, Instant());
  }
  for (Duration at = 0s; at < 8ms; at += 2ms) {
    send(meters[0], lane_, at);
    side.processor->computing += 1ms;
    send(meters[1], side, at + 1ms);
  }
  meters[0].note_stream_ended("results", 2, Instant(7ms));
  meters[1].note_stream_ended("results", 3, Instant(8ms));
  meters[1].detach();
  const CallAccount& account = end(0, 8ms);

  EXPECT_NEAR(milliseconds_of(kSending, account), 4, 0.01);
  EXPECT_NEAR(milliseconds_of(kWindow, account), 4, 0.5);
  EXPECT_NEAR(milliseconds_of(kComputing, account), 2, 0.01);
  EXPECT_EQ(account.sent[PacketKind::kData].bytes, 8U * kBytesInAMillisecond);
  ASSERT_EQ(account.phases.size(), 1U);
  EXPECT_EQ(account.phases[0].ended, 8ms);
  EXPECT_EQ(account.phases[0].last_peer, 3);
}

TEST_F(LedgerTest, ANewPlanGoesOnWithTheSameAccount) {
  CallMeter& first = begin(0, 0s).front();
  first.expect_stream("operands");
  first.expect_stream("results");
  first.note_stream_ended("operands", 1, Instant(1ms));
  ledger_.note_between_plans(kGroup, 0);
  CallMeter& second = begin(0, 2ms).front();
  second.forget_streams();
  second.expect_stream("results");

  const std::optional<CallAccount> so_far = ledger_.find_running(kGroup, 0, Instant(3ms));
  ASSERT_TRUE(so_far && so_far->is_running);
  EXPECT_EQ(so_far->phases.size(), 1U);

  second.note_stream_ended("results", 1, Instant(4ms));
  const CallAccount& account = end(0, 5ms);
  EXPECT_EQ(account.plans, 2);
  EXPECT_EQ(account.took, 5ms);
  EXPECT_EQ(account.phases.size(), 2U);
}

TEST_F(LedgerTest, KeepsTheLatestAndForAWhileTheSlowest) {
  Duration now{};
  const auto call = [&](uint64_t sequence, Duration length) {
    begin(sequence, now);
    end(sequence, now += length);
  };
  for (uint64_t sequence = 0; sequence < 2000; ++sequence)
    call(sequence, sequence == 500 ? 1s : 10ms);
  size_t kept = 0;
  ledger_.for_each([&](const CallAccount&) { ++kept; });
  EXPECT_EQ(kept, Ledger::kLatestKept + Ledger::kSlowestKept);
  EXPECT_NE(ledger_.find(kGroup, 2000 - Ledger::kLatestKept), nullptr);
  EXPECT_EQ(ledger_.find(kGroup, 1000), nullptr);
  ASSERT_NE(ledger_.find(kGroup, 500), nullptr);
  EXPECT_EQ(ledger_.find(kGroup, 500)->took, 1s);

  now += Ledger::kSlowestKeptFor;
  for (uint64_t sequence = 2000; sequence < 2500; ++sequence) call(sequence, 10ms);
  EXPECT_EQ(ledger_.find(kGroup, 500), nullptr);
}

TEST_F(LedgerTest, ACrowdOfCallsIsTimedButNotMetered) {
  for (uint64_t sequence = 0; sequence < Ledger::kMostMetered; ++sequence) begin(sequence, 0s);
  EXPECT_TRUE(begin(Ledger::kMostMetered, 0s).empty());
  EXPECT_EQ(end(Ledger::kMostMetered, 1s).took, 1s);
}

}  // namespace
}  // namespace weft::ledger_test
