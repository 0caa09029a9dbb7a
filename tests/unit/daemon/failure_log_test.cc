#include "daemon/clients/failure_log.h"

#include <gtest/gtest.h>

namespace weft::clients {
namespace {

constexpr HostId kSelf = 3;

FailureLog::Record record_of(GroupId group) {
  return {group, {1, kSelf, 700}, {ErrorCode::kTimedOut, "host1 is silent", 1}, 1000, Instant(5s)};
}

TEST(FailureLog, GivesTheNextDaemonOfTheSameHostWhatWasAppended) {
  std::vector<uint64_t> words(FailureLog::kWords);
  FailureLog log(words, kSelf);
  log.append(record_of(7));
  log.append({.group = 8});
  const auto records = FailureLog(words, kSelf).records();
  ASSERT_EQ(records.size(), 2u);
  EXPECT_EQ(records[0].group, 7u);
  EXPECT_EQ(records[0].hosts, record_of(7).hosts);
  EXPECT_EQ(records[0].error.code, ErrorCode::kTimedOut);
  EXPECT_EQ(records[0].error.message, "host1 is silent");
  EXPECT_EQ(records[0].error.culprit, 1);
  EXPECT_EQ(records[0].share, 1000u);
  EXPECT_EQ(records[0].until, Instant(5s));
  EXPECT_FALSE(records[1].error.culprit);
  EXPECT_TRUE(FailureLog(words, kSelf + 1).records().empty());
}

TEST(FailureLog, GrowsOnlyForTheRecordsThatAreStillNeeded) {
  for (const GroupId one_in : {1, 1000}) {
    std::vector<uint64_t> file(1 << 20);
    size_t size = FailureLog::kWords;
    const auto grow = [&](size_t words) { return std::span(file).first(size = words); };
    const auto is_needed = [&](const FailureLog::Record& record) {
      return record.group % one_in == 0;
    };
    FailureLog log(grow(size), kSelf, grow);
    for (GroupId group = 0; group < 30'000; ++group) {
      log.append({.group = group, .hosts = {1, 2}, .error = {ErrorCode::kAborted, "NaN"}},
                 is_needed);
    }
    EXPECT_EQ(std::ranges::count_if(FailureLog(file, kSelf).records(), is_needed), 30'000 / one_in);
    EXPECT_EQ(size > FailureLog::kWords, one_in == 1);
  }
}

TEST(FailureLog, StartsAgainWhenItIsFullAndRevivesNothingOlder) {
  for (size_t size = 10; size < 40; ++size) {
    std::vector<uint64_t> words(size);
    FailureLog log(words, kSelf);
    for (GroupId group = 1; group < 20; ++group) {
      log.append(record_of(group));
      ASSERT_FALSE(log.records().empty());
      EXPECT_EQ(log.records().back().group, group);
    }
    log.clear();
    EXPECT_TRUE(log.records().empty());
  }
}

TEST(FailureLog, GivesNoRecordThatIsDamaged) {
  for (size_t damaged = 0; damaged < 9; ++damaged) {
    for (const uint64_t bits : {uint64_t{1}, ~uint64_t{0}}) {
      std::vector<uint64_t> words(32);
      FailureLog(words, kSelf).append(record_of(7));
      words[damaged] ^= bits;
      EXPECT_TRUE(FailureLog(words, kSelf).records().empty());
    }
  }
}

TEST(FailureLog, DoesNothingWithoutItsFile) {
  FailureLog log;
  log.append(record_of(7));
  log.clear();
  EXPECT_TRUE(log.records().empty());
}

}  // namespace
}  // namespace weft::clients
