#include "core/transport/scoreboard.h"

#include <gmock/gmock.h>

namespace weft::scoreboard_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kAllowance = 10us;

// Sends slots 0 to 19, a microsecond apart, over spines 0 to 3 in turn.
class Sent : public testing::Test {
 protected:
  Sent() {
    board_.restart_at(0);
    for (int slot = 0; slot < 20; ++slot) {
      board_.record_send(slot, slot % 4, Instant(1us * (slot + 1)));
    }
  }

  // Returns the spines of the packets that are then held to be lost.
  std::vector<int> acknowledge(std::vector<int> slots) {
    std::vector<Receipt> receipts;
    for (int slot : slots) {
      receipts.push_back(
          {.slot = static_cast<uint64_t>(slot), .path = static_cast<PathId>(slot % 4)});
      bitmap_[slot / 8] |= std::byte{1} << slot % 8;
    }
    board_.apply({.bitmap = bitmap_, .receipts = receipts});
    return losses();
  }

  std::vector<int> losses() {
    std::vector<int> spines;
    board_.find_losses([](SpineId) { return kAllowance; }, {},
                       [&](const Scoreboard::Loss& loss) { spines.push_back(loss.path); });
    return spines;
  }

  Scoreboard board_{4};
  std::array<std::byte, 3> bitmap_{};
};

TEST_F(Sent, ATailProbeShowsTheLossOfTheLastPacketOnItsPath) {
  EXPECT_THAT(acknowledge({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 19}),
              IsEmpty());
  std::vector<uint64_t> chased;
  while (const auto last = board_.take_last_on_a_path()) chased.push_back(last->slot);
  EXPECT_THAT(chased, ElementsAre(17, 18));

  const Receipt receipt{.of = Receipt::Of::kTailProbe, .slot = 17, .path = 1};
  board_.apply({.bitmap = bitmap_, .receipts = {&receipt, 1}});
  EXPECT_THAT(losses(), ElementsAre(1));
  EXPECT_EQ(board_.next_repeat(), 17);
}

// It forgets the records of idle paths several times meanwhile.
TEST(Scoreboard, RemembersWhatOvertookAPacketAmongManyPaths) {
  constexpr int kPaths = 200;
  Scoreboard board(kPaths);
  board.restart_at(0);
  std::vector<PathId> lost;
  for (uint64_t slot = 0; slot < 2 * kPaths; ++slot) {
    const auto path = static_cast<PathId>(slot / 2);
    board.record_send(slot, path, Instant(1us * (slot + 1)));
    if (slot % 2 == 0) continue;
    const Receipt receipt{.slot = slot, .path = path};
    board.apply({.received = slot - 1, .receipts = {&receipt, 1}});
    board.find_losses([](PathId) { return kAllowance; }, {},
                      [&](const Scoreboard::Loss& loss) { lost.push_back(loss.path); });
    ASSERT_THAT(std::exchange(lost, {}), ElementsAre(path));
    ASSERT_EQ(board.take_last_on_a_path().value().slot, slot);
  }
}

TEST_F(Sent, ReorderingBetweenPathsIsNotLoss) {
  EXPECT_THAT(acknowledge({3, 7, 2}), IsEmpty());
  EXPECT_EQ(board_.in_flight(), 17);
}

TEST_F(Sent, APacketOvertakenOnItsOwnPathIsLost) {
  EXPECT_THAT(acknowledge({5}), ElementsAre(1));
  EXPECT_EQ(board_.next_repeat(), 1U);
}

TEST_F(Sent, RepeatsThatOnlyAnOpenPromptedAreGuessesUntilOneArrives) {
  board_.record_answer(Instant(100us));
  ASSERT_EQ(losses().size(), 20U);
  for (int slot = 0; slot < 3; ++slot) {
    ASSERT_TRUE(board_.is_guess(slot));
    board_.record_send(slot, 0, Instant(1us * (200 + slot)));
  }
  EXPECT_EQ(board_.open_guesses(), 3);

  const Receipt receipt{.slot = 2, .path = 0, .attempt = 1};
  board_.apply({.bitmap = bitmap_, .receipts = {&receipt, 1}});
  EXPECT_EQ(board_.open_guesses(), 0);
  EXPECT_FALSE(board_.is_guess(3));
}

TEST_F(Sent, ALateReceiptForTheFirstAttemptAccusesNothing) {
  ASSERT_THAT(acknowledge({5}), ElementsAre(1));
  ASSERT_EQ(board_.record_send(1, 1, Instant(30us)), 1);
  EXPECT_THAT(acknowledge({1}), IsEmpty()) << "it says nothing of what was sent since";
  EXPECT_EQ(board_.next_repeat(), std::nullopt);
}

TEST_F(Sent, APathThatDeliversNothingIsFoundByTime) {
  EXPECT_THAT(acknowledge({1, 2, 3, 5, 6, 7, 9, 10}), IsEmpty());
  EXPECT_THAT(acknowledge({11}), ElementsAre(0));
}

TEST_F(Sent, ALostAcknowledgementIsNotLoss) {
  bitmap_[0] = std::byte{0xff};
  EXPECT_THAT(acknowledge({8, 9, 10, 11}), IsEmpty());
  EXPECT_EQ(board_.in_flight(), 8);
}

TEST_F(Sent, TheAnswerToALateOpenRevealsALostTail) {
  board_.apply({.received = 18});
  EXPECT_THAT(losses(), IsEmpty());
  board_.record_answer(Instant(40us));
  EXPECT_THAT(losses(), ElementsAre(2, 3));
}

TEST_F(Sent, APacketThatTurnsUpAfterAllIsNotRepeated) {
  acknowledge({5});
  acknowledge({1});
  EXPECT_EQ(board_.next_repeat(), std::nullopt);
}

TEST(Scoreboard, ALostRunIsOneLoss) {
  Scoreboard board(4);
  board.restart_at(0);
  for (int slot = 0; slot < 45; ++slot) board.record_send(slot, 1, Instant(1us * (1 + slot / 15)));
  const Receipt last_run{.slot = 30, .path = 1, .count = 15};
  board.apply({.receipts = {&last_run, 1}});
  std::vector<int> losses;
  board.find_losses([](PathId) { return kAllowance; }, {},
                    [&](const Scoreboard::Loss& loss) { losses.push_back(loss.packets); });
  EXPECT_THAT(losses, ElementsAre(15, 15));
  EXPECT_EQ(board.next_repeat(), 0U);
}

}  // namespace
}  // namespace weft::scoreboard_test
