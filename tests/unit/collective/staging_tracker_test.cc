#include "core/collective/staging_tracker.h"

#include <gtest/gtest.h>

#include "core/collective/memory_storage.h"

namespace weft::staging_tracker_test {
namespace {

using enum StagingBoard::Input;

constexpr int kSlotBytes = 256;
constexpr uint64_t kSliceBytes = 1024;

class StagingTrackerTest : public testing::Test {
 protected:
  StagingTrackerTest() {
    board_.least_slice_bytes = kSliceBytes;
    board_.stages_input = 1;
    board_.lead_bytes = 4 * kSliceBytes;
    schedule_.outgoing.emplace_back().append(Range{.length = input_.size(), .from = kInput},
                                             kSlotBytes);
  }

  int64_t count(StagingBoard::Input state) const {
    return std::count(board_.input.begin(), board_.input.end(), state);
  }

  static constexpr Place kInput{.buffer = Buffer::kInput};
  std::vector<std::byte> input_ = std::vector<std::byte>(100 * kSliceBytes + 8);
  StagingBoard board_{};
  Schedule schedule_;
  std::vector<RankMemory> ranks_{{.input = input_, .staging = {{&board_, [] {}}}}};
};

TEST_F(StagingTrackerTest, WantsOnlyItsLeadHoweverMuchAStreamAsksAbout) {
  StagingTracker tracker(schedule_, kSlotBytes, ranks_);
  EXPECT_EQ(count(kWanted), 4);
  for (int slice = 0; slice < 4; ++slice) board_.input[slice] = kPresent;
  EXPECT_EQ(tracker.input_present(kInput, input_.size()), 4 * kSliceBytes);
  EXPECT_EQ(count(kWanted), 0);
  tracker.note_delivered(0, 2 * kSliceBytes);
  EXPECT_EQ(count(kWanted), 2);
  EXPECT_EQ(count(kSpent), 2);
}

TEST_F(StagingTrackerTest, NoFrameLeadsOutOfTheRanksMemory) {
  const StagingTracker tracker(schedule_, kSlotBytes, ranks_);
  for (const uint16_t frame : {0, 99, 100, 101, 0xffff}) {
    for (auto& each : board_.frame_of) each = frame;
    for (uint64_t offset = 0; offset < input_.size(); offset += 4) {
      const auto [start, bytes] = tracker.find_input(0, offset);
      ASSERT_GT(bytes, 0);
      ASSERT_LE(start + bytes, input_.size());
    }
  }
}

}  // namespace
}  // namespace weft::staging_tracker_test
