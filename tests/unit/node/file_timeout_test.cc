// What counts as a transfer's progress, and whom its timeout blames.

#include "unit/node/file_transfer.h"

#include <gmock/gmock.h>

namespace weft::file_timeout_test {
namespace {

using testing::HasSubstr;
using testing::Not;

class FileTimeout : public FileTransfer {
 protected:
  // Runs until the receiver has bytes that it has not saved, and takes them away with its disk.
  // Returns false if the send ends first.
  bool lose_bytes() {
    bool has_ended = false;
    run_until([&] {
      has_ended = !sender().progress(request_.id);
      return has_ended || has_bytes();
    });
    run_for(50us);
    kill(kReceiver);
    disk(kReceiver).wipe();
    return !has_ended;
  }

  bool has_bytes() {
    const std::vector<std::string> paths = disk(kReceiver).paths_under("transfers/partial/");
    return !paths.empty() && disk(kReceiver).find(paths.front())->size() > 0;
  }

  Error error() {
    const Status status = finish().status;
    EXPECT_FALSE(status);
    return status ? Error{} : status.error();
  }
};

TEST_F(FileTimeout, ATurnIsProgress) {
  disk(kReceiver).hang_directory(now_ + 40ms);
  begin(kMegabyte);
  run_until([&] { return !disk(kSender).paths_under("transfers/sending/").empty(); });
  disk(kReceiver).hang_directory(now_ + 40ms);
  expect_delivery();
}

TEST_F(FileTimeout, BytesThatARestartHasLostAreProgressAgain) {
  begin(100'000);
  for (int restarts = 0; restarts < 2; ++restarts) {
    ASSERT_TRUE(lose_bytes());
    run_for(30ms);
    start(kReceiver);
  }
  expect_delivery();
}

TEST_F(FileTimeout, AReceiverThatKeepsRestartingEndsInAnError) {
  begin(100'000);
  for (int restarts = 0; lose_bytes(); ++restarts) {
    ASSERT_LT(restarts, 10);
    run_for(30ms);
    start(kReceiver);
  }
  EXPECT_EQ(error().culprit, kReceiver);
}

TEST_F(FileTimeout, AnErrorNeverSpeaksOfRanks) {
  begin(100'000);
  lose_bytes();
  run_for(10ms);
  disk(kReceiver).hang_directory(now_ + 1s);
  start(kReceiver);
  const Error failure = error();
  EXPECT_EQ(failure.code, ErrorCode::kTimedOut);
  EXPECT_THAT(failure.message, Not(HasSubstr("ranks")));
}

TEST_F(FileTimeout, ASenderThatWasStoppedLongAgoBlamesItsSilentReceiver) {
  begin(100'000);
  lose_bytes();
  now_ += 80ms;
  const Error failure = error();
  EXPECT_EQ(failure.culprit, kReceiver) << failure.message;
}

}  // namespace
}  // namespace weft::file_timeout_test
