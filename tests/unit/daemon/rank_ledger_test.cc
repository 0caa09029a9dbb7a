#include "daemon/clients/rank_ledger.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <deque>
#include <set>

namespace weft::clients {
namespace {

class RankLedgerTest : public testing::Test {
 protected:
  static constexpr GroupId kMany = 6 * RankLedger::kPlacesInVolume;

  RankLedger start() {
    const auto open = [this](size_t number, bool may_be_new) {
      if (number == volumes_.size() && may_be_new) {
        volumes_.emplace_back(RankLedger::words_for(RankLedger::kPlacesInVolume));
      }
      return number < volumes_.size() ? std::span(volumes_[number]) : std::span<uint64_t>();
    };
    return {open, nullptr, 0, now_};
  }

  std::set<GroupId> find_gone(RankLedger& ledger) {
    std::set<GroupId> groups;
    for (int look = 0; look < 50; ++look) {
      for (const GroupRank& rank : ledger.take_gone(now_ += 1s)) groups.insert(rank.group);
    }
    return groups;
  }

  const Owner alive_{.process = getpid()};
  std::deque<std::vector<uint64_t>> volumes_;
  Instant now_{};
};

TEST_F(RankLedgerTest, KeepsWhatIsNotedWhileALargeOneIsRead) {
  RankLedger first = start();
  for (GroupId group = 1; group <= kMany; ++group) first.note_present({group, 0}, alive_);
  first.note_gone({kMany, 0});

  RankLedger second = start();
  second.note_gone({kMany - 1, 0});
  second.note_gone({kMany + 1, 0});
  EXPECT_EQ(find_gone(second), std::set{kMany});

  RankLedger third = start();
  EXPECT_EQ(find_gone(third), (std::set{kMany - 1, kMany, kMany + 1}));
}

TEST_F(RankLedgerTest, DoesNotGrowWithRanksThatComeAndGo) {
  RankLedger ledger = start();
  for (GroupId group = 1; group <= kMany; ++group) {
    ledger.note_present({group, 0}, alive_);
    ledger.note_gone({group, 0});
  }
  EXPECT_LE(volumes_.size(), 2);
}

}  // namespace
}  // namespace weft::clients
