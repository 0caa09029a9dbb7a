#include "core/account/table.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/account/report.h"

namespace weft::table_test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using Kind = Cause::Kind;

constexpr Shape kShape{.leaves = 5, .spines = 2, .hosts_per_leaf = 4};
constexpr Date kNoon(1'800'000'000s);

void spend(CallAccount& account, Duration took, Activity activity = Activity::kSending) {
  account.took = account.interval = took;
  account.intervals.assign(1, {});
  account.intervals[0][activity] = static_cast<float>(to_seconds(took));
}

// All enter together, and take about their limit of a second.
std::vector<CallAccount> sound_call() {
  std::vector<CallAccount> accounts;
  for (int host = 0; host < kShape.hosts(); ++host) {
    CallAccount& account = accounts.emplace_back(CallAccount{.host = static_cast<HostId>(host),
                                                             .job = "train",
                                                             .hosts = kShape.hosts(),
                                                             .began = kNoon,
                                                             .limit = 1s,
                                                             .round_trip = 10us});
    spend(account, 1s + host * 1ms);
    account.phases = {{"operands", 500ms + host * 10ms}};
  }
  return accounts;
}

// Each host has read the clock of the next, whose packets took 5 us.
void set_clocks(std::vector<CallAccount>& accounts,
                const std::function<std::chrono::nanoseconds(int)>& error_of) {
  for (CallAccount& account : accounts) {
    const auto next = static_cast<HostId>((account.host + 1) % kShape.hosts());
    account.began += error_of(account.host);
    account.clock_readings = {{next, 5us + error_of(account.host) - error_of(next)}};
  }
}

TEST(Join, GivesEachPhaseAtHalfMostAndAllOfTheHosts) {
  const CallTable table = join(sound_call(), kShape);
  ASSERT_EQ(table.phases.size(), 3U);
  EXPECT_EQ(table.phases[1].name, "operands");
  EXPECT_EQ(table.phases[1].ended.half, 590ms);
  EXPECT_EQ(table.phases[1].ended.most, 670ms);
  EXPECT_EQ(table.phases[1].ended.last, 690ms);
  EXPECT_EQ(table.phases[1].last_host, 19);
  EXPECT_EQ(table.took, 1019ms);
  EXPECT_EQ(table.limit, 1s);
  EXPECT_THAT(table.causes, IsEmpty());
}

TEST(Join, LeavesTheTailOutOfTheShares) {
  std::vector<CallAccount> accounts = sound_call();
  spend(accounts[3], 100s, Activity::kGrant);
  EXPECT_NEAR(join(accounts, kShape).shares[Activity::kGrant], 0.05, 0.001);
}

TEST(Join, SetsClocksRightByThePacketsBetweenThem) {
  for (const auto error : {1s, -1s, 30'000'000s}) {
    std::vector<CallAccount> accounts = sound_call();
    set_clocks(accounts, [=](int host) { return host / 4 == 2 ? error : 0s; });
    const CallTable table = join(accounts, kShape);
    EXPECT_LT(std::chrono::abs(table.took - 1019ms), 100us);
    EXPECT_THAT(table.causes, IsEmpty());
  }
}

TEST(Join, APacketThatWasReadLateMovesNoClock) {
  std::vector<CallAccount> accounts = sound_call();
  set_clocks(accounts, [](int) { return 0s; });
  accounts[4].clock_readings[0].lag = 3s;
  EXPECT_EQ(join(accounts, kShape).took, 1019ms);
}

TEST(Join, AClockThatNobodyHasReadIsNoLateRank) {
  std::vector<CallAccount> accounts = sound_call();
  accounts[6].began += 200ms;
  EXPECT_THAT(join(accounts, kShape).causes, IsEmpty());
}

TEST(Join, NamesALateRankWhoseClockIsBehind) {
  std::vector<CallAccount> accounts = sound_call();
  for (CallAccount& account : accounts) spend(account, account.host == 6 ? 1s : 3s);
  accounts[6].began += 2s;
  accounts[6].gathering = 2s;
  accounts[6].last_rank = 49;
  set_clocks(accounts, [](int host) { return host == 6 ? -2s : 0s; });
  const std::vector<Cause> causes = join(accounts, kShape).causes;
  ASSERT_EQ(causes.size(), 1U);
  EXPECT_EQ(causes[0].kind, Kind::kLateRank);
  EXPECT_EQ(causes[0].text, "rank 49 on host6 entered the call 2.00 s late");
}

TEST(Join, NamesALateHostThatGaveNoAccount) {
  std::vector<CallAccount> accounts = sound_call();
  accounts.pop_back();
  for (CallAccount& account : accounts) spend(account, 3s);
  accounts[0].waits = {{19, Activity::kPeer, 2s}};
  const CallTable table = join(accounts, kShape);
  ASSERT_EQ(table.causes.size(), 1U);
  EXPECT_EQ(table.causes[0].culprit, "host19");
  EXPECT_THAT(format_call(call_to_json(table)), HasSubstr("only 19 of its 20 hosts"));
}

TEST(Join, NamesTheRackThatItsHypervisorStarvedMost) {
  std::vector<CallAccount> accounts = sound_call();
  for (CallAccount& account : accounts) {
    spend(account, 2s);
    const int rack = kShape.rack_of(account.host);
    account.intervals[0][Activity::kStolen] = rack == 3 ? 1.2F : rack == 1 ? 0.7F : 0.15F;
  }
  const std::vector<Cause> causes = join(accounts, kShape).causes;
  ASSERT_EQ(causes.size(), 1U);
  EXPECT_EQ(causes[0].kind, Kind::kStarvedRack);
  EXPECT_EQ(causes[0].culprit, "leaf3");
}

TEST(Join, BlamesNobodyWhenAllAreShortOfCores) {
  std::vector<CallAccount> accounts = sound_call();
  for (CallAccount& account : accounts) {
    spend(account, 2s);
    account.intervals[0][Activity::kCore] = 1.2F + 0.01F * account.host;
  }
  const std::vector<Cause> causes = join(accounts, kShape).causes;
  ASSERT_EQ(causes.size(), 1U);
  EXPECT_EQ(causes[0].kind, Kind::kOverload);
}

TEST(Join, NamesTheRackThatLaggedAndLostMoreThoughAllAreShortOfCores) {
  std::vector<CallAccount> accounts = sound_call();
  for (CallAccount& account : accounts) {
    spend(account, 2s);
    const bool lags = kShape.rack_of(account.host) == 1;
    account.intervals[0][Activity::kCore] = lags ? 1.8F : 1.5F;
    if (lags) account.phases[0].ended = 1900ms;
  }
  const std::vector<Cause> causes = join(accounts, kShape).causes;
  ASSERT_EQ(causes.size(), 2U);
  EXPECT_EQ(causes[0].culprit, "leaf1");
  EXPECT_EQ(causes[1].kind, Kind::kOverload);
}

TEST(Join, AnOldFaultIsNamedOnlyIfTheCallWasSlow) {
  std::vector<CallAccount> accounts = sound_call();
  accounts[0].bad_links = {{Link::up(0, 1), Condition::kBlackholed, 100, -1h}};
  EXPECT_THAT(join(accounts, kShape).causes, IsEmpty());
  spend(accounts[0], 2s);
  EXPECT_EQ(join(accounts, kShape).causes.at(0).culprit, "leaf0>spine1");
}

TEST(Join, ACallThatSharesItsPortsWithItsOwnJobIsHealthy) {
  std::vector<CallAccount> accounts = sound_call();
  for (CallAccount& account : accounts) {
    spend(account, 6s, Activity::kOtherCalls);
    account.intervals[0][Activity::kOtherCalls] = 5;
    account.intervals[0][Activity::kSending] = 1;
  }
  EXPECT_THAT(join(accounts, kShape).causes, IsEmpty());
}

TEST(Join, AdmitsThatItFindsNoCauseUnlessTheFabricCouldDoNoBetter) {
  std::vector<CallAccount> accounts = sound_call();
  for (CallAccount& account : accounts) spend(account, 2s, Activity::kWindow);
  CallTable table = join(accounts, kShape);
  ASSERT_EQ(table.causes.size(), 1U);
  EXPECT_EQ(table.causes[0].kind, Kind::kUnknown);
  set_limit(table, 1900ms, "the uplinks");
  EXPECT_THAT(table.causes, IsEmpty());
}

TEST(Report, GivesAJobsMedianAndItsSlowestCall) {
  std::vector<CallTable> calls;
  for (const Duration took : {1100ms, 5000ms, 1050ms}) {
    std::vector<CallAccount> accounts = sound_call();
    accounts[0].sequence = calls.size();
    accounts[0].description = "sum\x1b[2J";
    spend(accounts[2], took);
    accounts[2].is_resumed = took > 2s;
    calls.push_back(join(accounts, kShape));
  }
  const std::string text = format_job(job_to_json(calls));
  EXPECT_THAT(text, HasSubstr("the median of 3 calls: 1.10 s, 1.10 times the limit of 1.00 s"));
  EXPECT_THAT(text, HasSubstr("[fault] in 1 of 3 calls"));
  EXPECT_THAT(text, HasSubstr("the slowest, call 1: 5.00 s"));
  EXPECT_THAT(format_call(call_to_json(calls[0])), HasSubstr("sum [2J"));
}

}  // namespace
}  // namespace weft::table_test
