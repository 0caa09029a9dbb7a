// What the next daemon finds of ranks and of their groups' failures.

#include "daemon/clients/membership_table.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <set>

#include "daemon/clients/group_failures.h"
#include "unit/node/bare_hosts.h"

namespace weft::clients::membership_table_test {
namespace {

class NextDaemon : public testing::Test {
 protected:
  static constexpr GroupId kMany = 50'000;

  NextDaemon() { restart(); }

  void restart(HostId self = 0) {
    const auto grow = [this](size_t words) {
      words_.resize(std::max(words, words_.size()));
      return std::span(words_);
    };
    hosts_.restart(0);
    table_ = RecordTable(grow(RecordTable::kRowWords), self, grow);
    ranks_ = std::make_unique<MembershipTable>(table_, nullptr, now_);
    failures_ = std::make_unique<GroupFailures>(hosts_.host(0), table_, *ranks_);
    failures_->read_table(now_);
  }

  void join(GroupId group) { ranks_->join({group, 0}, 1, kOperator, {.process = getpid()}); }
  void leave(GroupId group) { ranks_->note_gone({group, 0}, kOperator); }
  void fail(GroupId group) { failures_->remind(group, std::vector<HostId>{1}, error_, 1000, now_); }
  const Error* failure_of(GroupId group) { return hosts_.host(0).outcomes().failure_of(group); }

  std::set<GroupId> find_gone() {
    std::set<GroupId> groups;
    for (const auto& rank : ranks_->look_for_gone(now_ += 1s)) groups.insert(rank.group);
    for (const GroupId group : groups) leave(group);
    return groups;
  }

  const Error error_{ErrorCode::kTimedOut, "host1 is silent, and this needs several rows", 1};
  BareHosts hosts_{{1, 1, 2}, 1};
  std::vector<uint64_t> words_;
  Instant now_{};
  RecordTable table_;
  std::unique_ptr<MembershipTable> ranks_;
  std::unique_ptr<GroupFailures> failures_;
};

TEST_F(NextDaemon, KnowsWhoHasGoneHoweverManyArePresent) {
  for (GroupId group = 1; group <= kMany; ++group) join(group);
  leave(kMany);
  restart();
  leave(kMany - 1);
  leave(kMany + 1);
  EXPECT_EQ(find_gone(), std::set{kMany});
  restart();
  EXPECT_EQ(find_gone(), (std::set{kMany - 1, kMany, kMany + 1}));
  EXPECT_TRUE(find_gone().empty());
}

TEST_F(NextDaemon, FindsATableThatHasStoppedGrowingThoughRanksComeAndGo) {
  size_t size = 0;
  for (GroupId group = 1; group <= 6 * kMany; ++group) {
    join(group);
    leave(group);
    if (group == 2 * kMany) size = words_.size();
  }
  EXPECT_EQ(words_.size(), size);
  restart();
  EXPECT_TRUE(find_gone().contains(5 * kMany));
}

struct PieceOfFailure {
  static constexpr RecordTable::Kind kKind = RecordTable::Kind::kFailure;
  std::array<uint64_t, 6> words{};
};

TEST_F(NextDaemon, DoesNotJoinPiecesOfTwoVersionsOfAFailure) {
  failures_->remind(7, std::vector<HostId>(100, 1), error_, 1000, now_);
  const PieceOfFailure first_of_old = table_.read<PieceOfFailure>().front().second;
  fail(7);
  auto pieces = table_.read<PieceOfFailure>();
  pieces.front().second = first_of_old;
  for (auto& [row, piece] : pieces) table_.replace(row, piece);
  restart();
  EXPECT_EQ(failure_of(7), nullptr);
}

TEST_F(NextDaemon, OfTheSameHostGoesOnRemindingUntilTheSameTime) {
  fail(7);
  now_ += 3000s;
  restart();
  ASSERT_NE(failure_of(7), nullptr);
  EXPECT_EQ(failure_of(7)->code, error_.code);
  EXPECT_EQ(failure_of(7)->message, error_.message);
  EXPECT_EQ(failure_of(7)->culprit, 1);
  EXPECT_EQ(hosts_.host(0).outcomes().user_of_failed(7), 1000);
  failures_->expire(now_ += 599s);
  EXPECT_NE(failures_->deadline(), kNever);
  const std::vector<uint64_t> copy = words_;
  failures_->expire(now_ += 2s);
  EXPECT_EQ(failures_->deadline(), kNever);
  words_ = copy;
  restart(/*self=*/1);
  EXPECT_EQ(failure_of(7), nullptr);
}

TEST_F(NextDaemon, KnowsAFailureThatAllHaveHeardOfWhileItsGroupHasRanks) {
  join(7);
  failures_->keep(7, {ErrorCode::kAborted, "NaN"}, kOperator);
  restart();
  restart();
  ASSERT_NE(failure_of(7), nullptr);
  EXPECT_FALSE(failure_of(7)->culprit);
  leave(7);
  failures_->drop_if_unneeded(7);
  restart();
  EXPECT_EQ(failure_of(7), nullptr);
}

TEST_F(NextDaemon, FindsATableThatHasGrownOnlyForFailuresThatAreUnheard) {
  for (GroupId group = 0; group < 30'000; ++group) {
    fail(group);
    failures_->note_heard(group, 1);
  }
  EXPECT_LT(words_.size(), 100);
  for (GroupId group = 0; group < 30'000; ++group) fail(group);
  restart();
  for (GroupId group = 0; group < 30'000; ++group) {
    failures_->restore(group, now_);
    ASSERT_NE(failure_of(group), nullptr);
  }
}

TEST_F(NextDaemon, BelievesNoFailureThatIsDamaged) {
  fail(7);
  const std::vector<uint64_t> whole = words_;
  for (size_t damaged = 0; damaged < 3 * RecordTable::kRowWords; ++damaged) {
    for (const uint64_t bits : {uint64_t{1}, ~uint64_t{0}}) {
      words_ = whole;
      words_[damaged] ^= bits;
      restart();
      EXPECT_EQ(failure_of(7), nullptr);
    }
  }
}

TEST_F(NextDaemon, FindsNothingIfThereWasNoFile) {
  table_ = {};
  join(7);
  fail(7);
  leave(7);
  EXPECT_TRUE(ranks_->has_gone({7, 0}));
  restart();
  EXPECT_EQ(failure_of(7), nullptr);
  EXPECT_TRUE(find_gone().empty());
}

TEST_F(NextDaemon, HasFewRowsToReadHoweverLongATenantsReasons) {
  const Error wordy{ErrorCode::kAborted, std::string(500, 'r')};
  for (GroupId group = 1; group <= kMany; ++group) {
    failures_->remind(group, std::vector<HostId>{1}, wordy, 1000, now_);
  }
  restart();
  EXPECT_LE(words_.size() * sizeof(uint64_t), 16 << 20);
  EXPECT_NE(failure_of(kMany), nullptr);
}

TEST_F(NextDaemon, HearsOfADepartureHoweverManyOfAnotherUsersFollowed) {
  constexpr GroupId kGroups = 70'000;
  leave(kGroups + 1);
  for (GroupId group = 1; group <= kGroups; ++group) ranks_->note_gone({group, 0}, 1000);
  restart();
  const auto gone = ranks_->look_for_gone(now_ + 1min);
  EXPECT_EQ(std::ranges::count(gone, kGroups + 1, &MembershipTable::Record::group), 1);
  EXPECT_LT(gone.size(), kGroups);
}

TEST_F(NextDaemon, ATenantsLargeGroupsAreForgottenSooner) {
  constexpr GroupId kGroups = 20'000;
  constexpr int kRanks = 32;
  leave(kGroups + 1);
  for (GroupId group = 1; group <= kGroups; ++group) {
    for (int rank = 0; rank < kRanks; ++rank) ranks_->join({group, rank}, 1, 1000, {});
    for (int rank = kRanks - 1; rank >= 0; --rank) ranks_->note_gone({group, rank}, 1000);
  }
  EXPECT_FALSE(ranks_->has_gone({1, 0}));
  EXPECT_TRUE(ranks_->has_gone({kGroups / 2, 0}));
  EXPECT_TRUE(ranks_->has_gone({kGroups + 1, 0}));
}

}  // namespace
}  // namespace weft::clients::membership_table_test
