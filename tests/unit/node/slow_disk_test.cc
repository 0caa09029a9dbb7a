// A disk that is slow or hung holds its transfer back, in bounded memory, and costs no packet.

#include <gmock/gmock.h>

#include "unit/node/file_transfer.h"

namespace weft::slow_disk_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class SlowDisk : public FileTransfer {
 protected:
  static constexpr uint64_t kSize = 100 * kMegabyte;

  uint64_t bytes_sent() { return host(kSender).counters().bytes_sent; }

  void begin_and_get_going() {
    begin(kSize);
    run_until_saved(10 * kMegabyte);
  }
};

TEST_F(SlowDisk, AHungReceiverGrantsOnlyWhatItHasRoomFor) {
  begin_and_get_going();
  const uint64_t sent_before = bytes_sent();
  disk(kReceiver).hang_directory(now_ + 30ms);
  run_for(25ms);
  EXPECT_LE(bytes_sent() - sent_before, BufferBudget::kMostEach);
  expect_delivery();
  EXPECT_EQ(bytes_sent(), kSize);
}

TEST_F(SlowDisk, AHungSourcePausesItsStream) {
  begin_and_get_going();
  const uint64_t sent_before = bytes_sent();
  disk(kSender).hang_sources(now_ + 30ms);
  run_for(25ms);
  EXPECT_LE(bytes_sent() - sent_before, BufferBudget::kMostEach);
  expect_delivery();
  EXPECT_EQ(bytes_sent(), kSize);
}

TEST_F(SlowDisk, ATimeoutNamesAHungSource) {
  begin_and_get_going();
  disk(kSender).hang_sources(now_ + 1s);
  EXPECT_THAT(finish().status.error().message,
              AllOf(HasSubstr("host0 cannot send /source"), HasSubstr("does not respond")));
}

TEST_F(SlowDisk, ATimeoutNamesTheReceiversDisk) {
  begin_and_get_going();
  disk(kReceiver).hang_directory(now_ + 1s);
  EXPECT_THAT(finish().status.error().message, AllOf(HasSubstr("host1"), HasSubstr("its disk")));
}

// The disk hangs at each moment of a transfer in turn, and so once with the rename in its queue.
TEST_F(SlowDisk, ACancellationThatMeetsAHungDiskTellsTheTruth) {
  int cancelled = 0;
  int saved = 0;
  for (Duration after{}; after < 2ms; after += settings_.packet_time()) {
    ASSERT_TRUE(disk(kReceiver).remove(kReceivedName));
    ++request_.id;
    begin(kChunkBytes);
    run_for(after);
    disk(kReceiver).hang_directory(now_ + 300us);
    ASSERT_TRUE(sender().send(
        {.id = request_.id, .receiver = kReceiver, .action = FileAction::kCancel}, now_));
    const std::array completions = {finish(), finish()};
    const FilePhase phase =
        completions[completions[1].action == FileAction::kCancel].progress.phase;
    run_for(1ms);
    ASSERT_EQ(has_appeared(), phase == FilePhase::kSaved) << to_seconds(after);
    ++(has_appeared() ? saved : cancelled);
  }
  EXPECT_GT(cancelled, 0);
  EXPECT_GT(saved, 0);
}

TEST(BufferBudget, KeepsToItsPoolAndStarvesNobody) {
  BufferBudget budget;
  std::deque<BufferBudget::Share> shares;
  uint64_t held = 0;
  for (size_t count = 1; count <= 2048; ++count) {
    BufferBudget::Share& share = shares.emplace_back(budget);
    ASSERT_GE(share.allowance(), BufferBudget::kLeastEach);
    held += share.allowance();
    share.hold(share.allowance());
    ASSERT_LE(held, BufferBudget::kPool + count * BufferBudget::kLeastEach);
  }
  while (shares.size() > 1) shares.pop_front();
  EXPECT_EQ(shares.front().allowance(), BufferBudget::kMostEach);
}

}  // namespace
}  // namespace weft::slow_disk_test
