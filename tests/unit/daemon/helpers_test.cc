#include "daemon/clients/helpers.h"

#include <gtest/gtest.h>

#include <cstring>
#include <numeric>
#include <thread>

#include "core/base/random.h"

namespace weft::clients::helpers_test {
namespace {

constexpr uint64_t kSlot = 8896;

// Stands for a reduction: each word of the result is its own offset.
struct Sums {
  explicit Sums(uint64_t bytes) : room(SumsAhead::room_for(bytes)) {
    const auto reduce = [this](uint64_t offset, uint64_t length, unsigned widening, std::byte* to) {
      by_helpers += length;
      for (uint64_t word = 0; word < (length << widening) / 8; ++word) {
        const uint64_t value = (offset << widening) + 8 * word + widening;
        std::memcpy(to + 8 * word, &value, 8);
      }
      return true;
    };
    const auto end_of_gap = [](uint64_t, uint64_t) { return 0; };
    work.sums.emplace(SumsAhead::Inputs{bytes, 8, end_of_gap, reduce}, room);
  }

  bool reads_right(uint64_t offset, uint64_t bytes, unsigned widening = 0) {
    std::vector<uint64_t> words((bytes << widening) / 8);
    if (!work.sums->read(offset, bytes, widening, reinterpret_cast<std::byte*>(words.data()))
             .is_found) {
      by_lanes += bytes;
      return true;
    }
    uint64_t expected = (offset << widening) + widening - 8;
    return std::ranges::all_of(words, [&](uint64_t word) { return word == (expected += 8); });
  }

  std::vector<std::byte> room;
  RankWork work;
  std::atomic<uint64_t> by_lanes = 0;
  std::atomic<uint64_t> by_helpers = 0;
};

TEST(SumsAhead, LeaveLittleToLanesAndAreSeldomWasted) {
  constexpr uint64_t kBytes = 48 << 20;
  for (const uint64_t streams : {1, 4, 16}) {
    for (const uint64_t resumed_at : {uint64_t{0}, kBytes / streams / 2}) {
      Sums sums(kBytes);
      const uint64_t each = kBytes / streams;
      for (uint64_t at = resumed_at; at < each; at += kSlot) {
        for (uint64_t stream = 0; stream < streams; ++stream) {
          ASSERT_TRUE(sums.reads_right(stream * each + at, std::min(kSlot, each - at)));
          sums.work.help();
        }
      }
      const uint64_t needed = kBytes - streams * resumed_at;
      EXPECT_LT(sums.by_lanes, needed / (resumed_at == 0 ? 10 : 3)) << streams;
      EXPECT_LT(sums.by_lanes + sums.by_helpers, needed + needed / 3) << streams;
    }
  }
}

// Lanes also repeat reads, and change their form, so that frames are freed at any moment.
TEST(HelperThreads, NeverGiveLanesAnotherPiecesSum) {
  constexpr uint64_t kBytes = 12 << 20;
  constexpr uint64_t kLanes = 3;
  const Helpers::Rules rules;
  Helpers helpers(rules);
  for (unsigned round = 0; round < 4; ++round) {
    Sums sums(kBytes);
    const Helpers::Hire hire(helpers, {.most_threads = 4}, sums.work);
    std::vector<std::jthread> lanes;
    for (uint64_t lane = 0; lane < kLanes; ++lane) {
      lanes.emplace_back([&, lane] {
        Random random(mix(round, lane));
        for (uint64_t at = lane * kBytes / kLanes; at + kSlot <= kBytes; at += kSlot) {
          const uint64_t offset = random.chance(0.05) ? random.below(at / 8 + 1) * 8 : at;
          ASSERT_TRUE(sums.reads_right(offset, kSlot, (round + random.chance(0.02)) % 2));
          hire.call();
        }
      });
    }
  }
}

TEST(HelperThreads, TouchNoOutputOnceTheirHireHasEnded) {
  constexpr uint64_t kBytes = 1 << 20;
  const Helpers::Rules rules;
  Helpers helpers(rules);
  for (uint64_t round = 0; round < 20; ++round) {
    std::vector<std::byte> memory(3 * kBytes, std::byte{1});
    std::vector<std::byte> marks(ResultCopies::room_for(kBytes, 3));
    std::atomic<uint64_t> copied = 0;
    RankWork work;
    work.copies.emplace(std::vector{memory.data(), &memory[kBytes], &memory[2 * kBytes]}, kBytes,
                        marks, [&](uint64_t, uint64_t bytes) {
                          copied += bytes;
                          copied.notify_all();
                        });
    const uint64_t pieces = kBytes / work.copies->piece_bytes();
    for (size_t piece = 0; piece < pieces; ++piece) work.copies->note_final(piece);
    const Helpers::Hire hire(helpers, {.most_threads = 4}, work);
    hire.call();
    copied.wait(0);
    hire.end();
    EXPECT_EQ(copied, (pieces - work.pieces_waiting()) * work.copies->piece_bytes());
    std::ranges::fill(memory, std::byte{0});
    memory[0] = std::byte{2};
    hire.call();
    EXPECT_EQ(std::ranges::count(memory, std::byte{0}), memory.size() - 1);
  }
}

}  // namespace
}  // namespace weft::clients::helpers_test
