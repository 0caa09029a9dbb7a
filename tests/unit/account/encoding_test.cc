#include <gtest/gtest.h>

#include "core/account/call_account.h"
#include "core/base/random.h"

namespace weft::encoding_test {
namespace {

CallAccount full_account() {
  CallAccount account{.host = 2047,
                      .group = ~uint64_t{0},
                      .sequence = 22,
                      .description = "allreduce sum of 33554432 float32 over 16384 ranks",
                      .hosts = 2048,
                      .began = Date(1'800'000'000s),
                      .gathering = 3ms,
                      .last_rank = 0,
                      .took = 15500ms,
                      .limit_bytes = 268'000'000,
                      .limit = 8590ms,
                      .phases = {{"a row's operands", 7s, 5}, {"a row's results", 15s, 6}},
                      .interval = 1s,
                      .waits = {{9, Activity::kGrant, 2s}},
                      .plans = 3,
                      .repeated_packets = 17,
                      .rival_group = 0,
                      .bad_links = {{Link::up(1, 2), Condition::kSlow, 25, -4s}},
                      .clock_readings = {{3, -5ms}}};
  Times times{};
  times[Activity::kSending] = 0.25;
  times[Activity::kDisk] = 0.125;
  account.intervals.assign(CallAccount::kMostIntervals, times);
  account.sent[PacketKind::kForwardedData] = {5, 500};
  account.received[PacketKind::kData] = {7, 700};
  return account;
}

TEST(AccountEncoding, KeepsEverythingInLessThanAPacket) {
  const std::string bytes = encode(full_account());
  EXPECT_LT(bytes.size(), 1000U);
  const std::optional<CallAccount> account = decode_account(bytes);
  ASSERT_TRUE(account);
  EXPECT_EQ(encode(*account), bytes);
  EXPECT_EQ(account->last_rank, 0);
  EXPECT_EQ(account->rival_group, 0U);
  EXPECT_EQ(account->phases.at(1).ended, 15s);
  EXPECT_EQ(account->bad_links.at(0).since, -4s);
  EXPECT_EQ(account->clock_readings.at(0).lag, -5ms);
  EXPECT_EQ(account->sent, full_account().sent);
  EXPECT_EQ(account->times_until()[Activity::kDisk], 2);
}

TEST(AccountEncoding, DamagedBytesGiveNothingOrSomethingUsable) {
  EXPECT_FALSE(decode_account(""));
  Random random(1);
  for (int round = 0; round < 5000; ++round) {
    std::string bytes = encode(full_account());
    bytes[random.below(bytes.size())] = static_cast<char>(random.below(256));
    const std::optional<CallAccount> account = decode_account(bytes);
    if (!account) continue;
    EXPECT_GE(account->times_until()[Activity::kSending], 0);
    for (const auto& wait : account->waits) EXPECT_FALSE(name_of(wait.activity).empty());
  }
}

TEST(CallAccount, TimesEndInTheMiddleOfAnInterval) {
  const CallAccount account = full_account();
  EXPECT_EQ(account.times_until(1500ms)[Activity::kSending], 0.375);
  // The last interval is half as long as the others.
  EXPECT_EQ(account.times_until(15250ms)[Activity::kSending], 3.875);
  EXPECT_EQ(account.times_until(-1s)[Activity::kSending], 0);
}

}  // namespace
}  // namespace weft::encoding_test
