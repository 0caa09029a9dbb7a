#include "core/transport/success_log.h"

#include <gmock/gmock.h>

#include <array>

namespace weft {
namespace {

using testing::ElementsAre;

std::vector<uint64_t> sequences_in(std::span<uint64_t> words, HostId self = 0) {
  std::vector<uint64_t> sequences;
  SuccessLog(words, self).for_each([&](OperationId id, Incarnation) {
    sequences.push_back(id.sequence);
  });
  return sequences;
}

TEST(SuccessLog, KeepsTheLatestAcrossRestarts) {
  std::array<uint64_t, SuccessLog::words_for(3)> words{};
  EXPECT_THAT(sequences_in(words), ElementsAre());
  for (uint64_t sequence = 0; sequence < 5; ++sequence) {
    SuccessLog(words, 0).append({7, sequence}, 9);
  }
  EXPECT_THAT(sequences_in(words), ElementsAre(2, 3, 4));
}

TEST(SuccessLog, NeverReportsADamagedEntry) {
  std::array<uint64_t, SuccessLog::words_for(1)> words{};
  SuccessLog(words, 0).append({7, 1}, 9);
  for (size_t word = 1; word < words.size(); ++word) {
    auto damaged = words;
    damaged[word] ^= 4;
    EXPECT_THAT(sequences_in(damaged), ElementsAre());
  }
}

TEST(SuccessLog, AHostThatHasMovedDoesNotAnswerForItsNewNumbersLastOwner) {
  std::array<uint64_t, SuccessLog::words_for(1)> words{};
  SuccessLog(words, 4).append({7, 1}, 9);
  EXPECT_THAT(sequences_in(words, 4), ElementsAre(1));
  EXPECT_THAT(sequences_in(words, 5), ElementsAre());
}

}  // namespace
}  // namespace weft
