// A disk that gets work done is waited for, however long that takes. One that hangs is not.

#include <gmock/gmock.h>

#include "unit/node/file_transfer.h"

namespace weft::busy_disk_test {
namespace {

using testing::HasSubstr;

class BusyDisk : public FileTransfer {
 protected:
  static constexpr Rate kSlow = Rate::from_bits_per_second(400e6);  // 20 ms for a megabyte.

  // Gives the receiver's disk work for four timeouts.
  void keep_busy() {
    disk(kReceiver).set_timing({.transfer = kSlow});
    other_work_ = disk(kReceiver).run(
        now_, [](Directory&) { return Status(); }, 10 * kMegabyte);
  }

  void expect_timeout_within(Duration most, HostId culprit) {
    const Instant began = now_;
    const Status status = finish().status;
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().culprit, culprit);
    EXPECT_THAT(status.error().message, HasSubstr("disk"));
    EXPECT_LE(now_ - began, most);
  }

  SyncTask other_work_;
};

TEST_F(BusyDisk, AFileWaitsBehindOtherWork) {
  keep_busy();
  begin(1000);
  expect_delivery();
}

TEST_F(BusyDisk, AQuestionWaitsBehindOtherWork) {
  keep_busy();
  EXPECT_TRUE(send({.id = 1, .receiver = kReceiver, .timeout = 50ms, .action = FileAction::kCancel})
                  .status);
}

TEST_F(BusyDisk, EachStepOfAFileMayTakeMostOfTheTimeout) {
  for (const HostId id : {kSender, kReceiver}) disk(id).set_timing({.sync = 30ms, .access = 30ms});
  begin(1000);
  expect_delivery();
}

TEST_F(BusyDisk, ManyFilesArriveFasterThanTheyCanBeWritten) {
  constexpr int kFiles = 12;
  disk(kReceiver).set_timing({.transfer = kSlow});
  for (int number = 0; number < kFiles; ++number) {
    ++request_.id;
    request_.source = "/source" + std::to_string(number);
    request_.name = "shard" + std::to_string(number % 3);
    begin(kMegabyte);
  }
  for (int number = 0; number < kFiles; ++number) {
    const Status status = finish().status;
    // Of the files that share a name, an earlier one may find it taken.
    EXPECT_TRUE(status || status.error().code == ErrorCode::kAborted) << status.error().message;
  }
}

TEST_F(BusyDisk, SlowHashingIsProgressAtBothEnds) {
  for (const HostId id : {kSender, kReceiver}) {
    disk(id).set_timing({.digest = Rate::from_bits_per_second(20e6)});
  }
  begin(kMegabyte / 2);
  expect_delivery();
}

TEST_F(BusyDisk, ASourceThatHangsWhileItIsHashedFailsAfterTheTimeout) {
  begin(1000 * kMegabyte);
  disk(kSender).hang_sources(now_ + 1h);
  expect_timeout_within(request_.timeout + 1ms, kSender);
}

TEST_F(BusyDisk, AReceiverThatHangsWhileItChecksFailsAfterTheTimeout) {
  disk(kReceiver).set_timing({.digest = Rate::from_bits_per_second(8e9)});
  begin(20 * kMegabyte);
  run_until([&] { return sender().progress(request_.id)->phase == FilePhase::kChecking; });
  disk(kReceiver).hang_directory(now_ + 1h);
  expect_timeout_within(20ms + request_.timeout + 5ms, kReceiver);
}

TEST_F(BusyDisk, AQuestionToAHungDiskFailsAfterTheTimeout) {
  disk(kReceiver).hang_directory(now_ + 1h);
  request_.action = FileAction::kQuery;
  ASSERT_TRUE(sender().send(request_, now_));
  expect_timeout_within(request_.timeout + 1ms, kReceiver);
}

TEST_F(BusyDisk, WorkThatRestartsKeepUndoingIsNoProgress) {
  disk(kReceiver).set_timing({.access = 4ms});
  begin(1000);
  for (int restarts = 0; sender().progress(request_.id); ++restarts) {
    ASSERT_LT(restarts, 20);
    run_for(12ms);
    restart(kReceiver);
  }
  EXPECT_FALSE(finish().status);
}

}  // namespace
}  // namespace weft::busy_disk_test
