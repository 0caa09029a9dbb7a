#include "core/transport/success_log.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "core/base/random.h"

namespace weft::success_log_test {
namespace {

using testing::ElementsAre;

// One row is spare, for a run that is being replaced.
constexpr size_t words_for(size_t runs) {
  return (runs + 1) * RecordTable::kRowWords;
}

struct OneDaemonsLog {
  OneDaemonsLog(std::span<uint64_t> words, HostId self)
      : table(words, self), log(table, words.size() / RecordTable::kRowWords - 1) {}
  void append(const OperationId& id, Incarnation incarnation) { log.append(id, incarnation); }
  SuccessLog::Runs runs() const { return log.runs(); }

  RecordTable table;
  SuccessLog log;
};

std::vector<uint64_t> sequences_in(std::span<uint64_t> words, HostId self = 0) {
  std::vector<uint64_t> sequences;
  for (const auto& [row, run] : OneDaemonsLog(words, self).runs()) {
    for (uint64_t each = run.first; each <= run.last; ++each) sequences.push_back(each);
  }
  return sequences;
}

TEST(SuccessLog, KeepsTheLatestAcrossRestarts) {
  std::array<uint64_t, words_for(3)> words{};
  EXPECT_THAT(sequences_in(words), ElementsAre());
  for (uint64_t sequence = 0; sequence < 5; ++sequence) {
    OneDaemonsLog(words, 0).append({/*group=*/sequence, sequence}, 9);
  }
  EXPECT_THAT(sequences_in(words), ElementsAre(2, 3, 4));
}

TEST(SuccessLog, KeepsTagsApart) {
  std::array<uint64_t, words_for(2)> words{};
  for (const uint32_t tag : {0, 1, INT32_MAX}) {
    for (const uint64_t number : {5, 6})
      OneDaemonsLog(words, 0).append({7, with_tag(number, tag)}, 9);
  }
  std::vector<Sequence> ends;
  for (const auto& [row, run] : OneDaemonsLog(words, 0).runs())
    ends.insert(ends.end(), {run.first, run.last});
  EXPECT_THAT(ends, ElementsAre(with_tag(5, 1), with_tag(6, 1), with_tag(5, INT32_MAX),
                                with_tag(6, INT32_MAX)));
}

TEST(SuccessLog, NeverReportsADamagedEntry) {
  std::array<uint64_t, words_for(1)> words{};
  for (const uint64_t sequence : {1, 2}) OneDaemonsLog(words, 0).append({7, sequence}, 9);
  const auto after_damage_to = [words](size_t word) {
    auto damaged = words;
    damaged[word] ^= 4;
    return sequences_in(damaged);
  };
  size_t losses = 0;
  for (size_t word = 0; word < words.size(); ++word) {
    EXPECT_THAT(after_damage_to(word), testing::AnyOf(ElementsAre(), ElementsAre(1, 2)));
    losses += after_damage_to(word).empty() ? 1 : 0;
  }
  EXPECT_EQ(losses, RecordTable::kRowWords);
}

TEST(SuccessLog, ABusyGroupPushesOutNoOther) {
  std::array<uint64_t, words_for(4)> words{};
  OneDaemonsLog log(words, 0);
  log.append({7, 5000}, 9);
  for (uint64_t base = 0; base < 1000; base += 4) {
    for (const uint64_t offset : {3, 1, 0, 2}) log.append({8, base + offset}, 9);
  }
  std::vector<uint64_t> expected(1001, 5000);
  std::iota(expected.begin() + 1, expected.end(), 0);
  EXPECT_EQ(sequences_in(words), expected);
}

TEST(SuccessLog, ForgetsTheRunThatHasNotGrownForLongest) {
  std::array<uint64_t, words_for(2)> words{};
  for (const OperationId id : {OperationId{7, 1}, {8, 10}, {7, 2}, {6, 20}}) {
    OneDaemonsLog(words, 0).append(id, 9);
  }
  EXPECT_THAT(sequences_in(words), ElementsAre(1, 2, 20));
}

TEST(SuccessLog, ARunSpansNoGapNoOtherGroupAndNoOtherRanks) {
  std::array<uint64_t, words_for(4)> words{};
  OneDaemonsLog log(words, 0);
  log.append({7, 1}, 9);
  log.append({7, 3}, 9);
  log.append({7, 4}, 10);
  log.append({8, 5}, 10);
  EXPECT_EQ(log.runs().size(), 4);
  EXPECT_THAT(sequences_in(words), ElementsAre(1, 3, 4, 5));
}

TEST(SuccessLog, KeepsTheOldRunOrTheNewWheneverItsDaemonDies) {
  std::array<uint64_t, words_for(1)> words{};
  OneDaemonsLog(words, 0).append({7, 1}, 9);
  auto later = words;
  OneDaemonsLog(later, 0).append({7, 2}, 9);
  for (size_t word = RecordTable::kRowWords; word < words.size(); ++word) {
    words[word] = later[word];
    EXPECT_THAT(sequences_in(words), testing::AnyOf(ElementsAre(1), ElementsAre(1, 2)));
  }
  EXPECT_THAT(sequences_in(words), ElementsAre(1, 2));
}

TEST(SuccessLog, AHostThatHasMovedDoesNotAnswerForItsNewNumbersLastOwner) {
  std::array<uint64_t, words_for(1)> words{};
  OneDaemonsLog(words, 4).append({7, 1}, 9);
  EXPECT_THAT(sequences_in(words, 4), ElementsAre(1));
  EXPECT_THAT(sequences_in(words, 5), ElementsAre());
}

}  // namespace
}  // namespace weft::success_log_test
