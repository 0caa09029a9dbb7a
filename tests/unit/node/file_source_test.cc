// An application that still waits hands its source to a restarted daemon again, so its send does
// not depend on the path in the journal.

#include "unit/node/file_transfer.h"

namespace weft::file_source_test {
namespace {

class FileSource : public FileTransfer {
 protected:
  // Leaves a journal with a path at which there is no file.
  FileSource() {
    disk(kSender).put_source("/source", contents_ = Contents::patterned(40 * kMegabyte, 1));
    request_.opened = std::move(*disk(kSender).open_source("/source"));
    request_.source_version = request_.opened->facts()->version;
    request_.source = "/gone";
    EXPECT_TRUE(sender().send(request_, now_));
    run_until_saved(kMegabyte);
    kill(kSender);
  }

  void restart_until_it_opens_by_path() {
    disk(kSender).hang_sources(now_ + 10ms);
    start(kSender);
    run_for(5ms);
    ASSERT_EQ(sender().progress(request_.id)->phase, FilePhase::kSending);
  }
};

TEST_F(FileSource, MayHaveMovedWithItsFolder) {
  start(kSender);
  request_.source = "/source";
  ASSERT_TRUE(sender().send(request_, now_));
  expect_delivery();
}

TEST_F(FileSource, IsFoundWhereItHasMovedOnceItsApplicationHasGone) {
  restart_until_it_opens_by_path();
  request_.source = "/source";
  ASSERT_TRUE(sender().send(request_, now_));
  run_until_saved(acknowledged_ + kMegabyte);
  restart(kSender);
  expect_delivery();
}

TEST_F(FileSource, NeedsNoPathIfItsApplicationComesBackDuringTheOpen) {
  restart_until_it_opens_by_path();
  ASSERT_TRUE(sender().send(request_, now_));
  expect_delivery();
}

TEST_F(FileSource, IsNotReplacedByAnotherFile) {
  restart_until_it_opens_by_path();
  disk(kSender).put_source("/other", Contents::patterned(40 * kMegabyte, 2));
  request_.opened = std::move(*disk(kSender).open_source("/other"));
  request_.source_version = request_.opened->facts()->version;
  EXPECT_EQ(sender().send(request_, now_).error().code, ErrorCode::kMismatch);
}

TEST_F(FileSource, IsNotReplacedByAFileOfTheSameVersionInAnotherFileSystem) {
  restart_until_it_opens_by_path();
  request_.source = "/other";
  ++request_.source_device;
  const Status joined = sender().send(request_, now_);
  ASSERT_FALSE(joined);
  EXPECT_EQ(joined.error().code, ErrorCode::kMismatch);
}

TEST_F(FileSource, MayBeOnADeviceThatHasANewNumber) {
  restart_until_it_opens_by_path();
  ++request_.source_device;
  ASSERT_TRUE(sender().send(request_, now_));
  expect_delivery();
}

class DigestedSource : public FileTransfer {
 protected:
  void offer(const Contents& contents) {
    request_.source_digest = contents.digest();
    request_.source_size = contents.size();
  }
};

TEST_F(DigestedSource, IsNotHashedAgainAndOutlastsAPowerCut) {
  offer(Contents::patterned(40 * kMegabyte, 1));
  begin(40 * kMegabyte);
  EXPECT_EQ(sender().progress(request_.id)->phase, FilePhase::kAwaitingTurn);
  run_until_saved(kMegabyte);
  cut_power(kSender);
  start(kSender);
  expect_delivery();
}

TEST_F(DigestedSource, IsNeverSavedWithOtherBytesAfterARestart) {
  offer(Contents::patterned(40 * kMegabyte, 2));
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  restart(kSender);
  const Status status = finish().status;
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kStorage);
  EXPECT_FALSE(has_appeared());
}

TEST_F(DigestedSource, LendsItsDigestToAJournalThatWasNeverHashed) {
  disk(kSender).set_timing({.digest = Rate::from_bits_per_second(20e6)});
  begin(kMegabyte);
  run_for(20ms);
  restart(kSender);
  run_for(20ms);
  ASSERT_EQ(sender().progress(request_.id)->phase, FilePhase::kHashing);
  kill(kReceiver);
  offer(
      Contents::patterned(kMegabyte, 2));  // The file has changed since, and nothing stamped that.
  ASSERT_TRUE(sender().send(request_, now_));
  run_for(20ms);
  disk(kSender).set_timing({});
  restart(kSender);
  start(kReceiver);
  EXPECT_FALSE(finish().status);
  EXPECT_FALSE(has_appeared());
}

TEST_F(DigestedSource, IsNeededToResumeWhereVersionsMayHideAChange) {
  disk(kSender).set_timing({.digest = Rate::from_bits_per_second(20e6)});
  disk(kSender).distrust_versions();
  begin(kMegabyte);
  run_for(20ms);
  restart(kSender);
  run_for(1s);
  EXPECT_FALSE(has_appeared());
  ASSERT_NE(sender().failures().find(request_.id), nullptr);
  offer(contents_);
  ASSERT_TRUE(sender().send(request_, now_));
  expect_delivery();
}

TEST_F(DigestedSource, DoesNotJoinATransferOfOtherBytesWithTheSameVersion) {
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  offer(Contents::patterned(40 * kMegabyte, 2));
  EXPECT_FALSE(sender().send(request_, now_));
  offer(contents_);
  ASSERT_TRUE(sender().send(request_, now_));
  expect_delivery();
}

}  // namespace
}  // namespace weft::file_source_test
