// Calls that share an identity share its outcome, but not their timeouts or an old failure.

#include "unit/node/file_transfer.h"

namespace weft::file_callers_test {
namespace {

class FileCallers : public FileTransfer {
 protected:
  FileCallers() {
    disk(kSender).put_source(request_.source, contents_ = Contents::patterned(9, 1));
  }

  void call(CallerId caller, Duration timeout) {
    request_.caller = caller;
    request_.timeout = timeout;
    ASSERT_TRUE(sender().send(request_, now_));
  }

  void begin_hastily() {
    disk(kSender).put_source(request_.source, contents_ = Contents::patterned(kMegabyte / 4, 1));
    call(1, 2ms);
    run_until([&] { return sender().progress(request_.id)->phase == FilePhase::kSending; });
  }

  template <typename Condition>
  void run_on_a_busy_machine_until(Condition is_done) {
    const Instant end = now_ + 30s;
    run_until([&] { return (now_ += 3ms) > end || is_done(); });
    ASSERT_LE(now_, end);
  }

  void expect_timeout(Duration after, std::optional<CallerId> only_for) {
    const FileCompletion completion = finish();
    ASSERT_FALSE(completion.status);
    EXPECT_EQ(completion.status.error().code, ErrorCode::kTimedOut);
    EXPECT_EQ(completion.only_for, only_for);
    EXPECT_NEAR(to_seconds(now_ - Instant()), to_seconds(after), 1e-3);
  }
};

TEST_F(FileCallers, EachHasItsOwnTimeout) {
  kill(kReceiver);
  for (const FileAction action : {FileAction::kSend, FileAction::kQuery, FileAction::kCancel}) {
    const Duration start = now_ - Instant();
    request_.action = action;
    call(1, 30ms);
    call(2, 60ms);
    run_for(10ms);
    call(3, 5ms);
    expect_timeout(start + 15ms, 3);
    expect_timeout(start + 30ms, 1);
    expect_timeout(start + 60ms, std::nullopt);
  }
}

TEST_F(FileCallers, ThePatientOneStillSucceeds) {
  kill(kReceiver);
  call(1, 1s);
  call(2, 5ms);
  expect_timeout(5ms, 2);
  start(kReceiver);
  expect_delivery();
}

// A caller's timeout outlives its daemon, and must be put off only by what stays done.
TEST_F(FileCallers, ARestartedSenderReportsOnlyRealHeadway) {
  disk(kSender).put_source(request_.source, contents_ = Contents::patterned(64 * kMegabyte, 1));
  uint64_t furthest = 0;
  bool has_advanced = false;
  request_.note_headway = [&](const Headway& headway, Instant) {
    has_advanced |= headway.is_new || headway.bytes > furthest;
    furthest = std::max(furthest, headway.bytes);
  };
  const auto advances_in_one_life = [&](Duration life) {
    restart(kSender);
    has_advanced = false;
    call(1, 1s);
    run_for(life);
    return has_advanced;
  };
  kill(kReceiver);
  for (int life = 0; life < 3; ++life) EXPECT_FALSE(advances_in_one_life(10ms));
  start(kReceiver);
  EXPECT_TRUE(advances_in_one_life(5ms));
  for (int life = 0; life < 2; ++life) EXPECT_TRUE(advances_in_one_life(1ms));

  // It still answers, but saves nothing.
  disk(kReceiver).hang_directory(now_ + 1h);
  for (int life = 0; life < 2; ++life) advances_in_one_life(10ms);
  for (int life = 0; life < 3; ++life) EXPECT_FALSE(advances_in_one_life(10ms));
}

// Otherwise the file could take its turn after that of a send which began after the failure.
TEST_F(FileCallers, OneThatHasLeftDoesNotOutliveAnothersFailure) {
  kill(kReceiver);
  call(1, 1h);
  sender().leave(request_.id, FileAction::kSend, 1);
  call(2, 5ms);
  expect_timeout(5ms, std::nullopt);
  EXPECT_FALSE(sender().progress(request_.id));
}

// At that pace every stream would time out, and every late wake would pass for a pause.
TEST_F(FileCallers, OneThatHasLeftDoesNotSetThePaceOfOneThatWaits) {
  begin_hastily();
  sender().leave(request_.id, FileAction::kSend, 1);
  call(2, 60s);
  run_on_a_busy_machine_until([&] { return has_appeared(); });
  expect_delivery();
}

TEST_F(FileCallers, NorDoesOneThatLeavesLater) {
  begin_hastily();
  call(2, 60s);
  sender().leave(request_.id, FileAction::kSend, 1);
  run_on_a_busy_machine_until([&] { return has_appeared(); });
  expect_delivery();
}

TEST_F(FileCallers, AHastySendThatNobodyWaitsForArrivesOnABusyMachine) {
  begin_hastily();
  sender().leave(request_.id, FileAction::kSend, 1);
  run_on_a_busy_machine_until([&] { return has_appeared(); });
  expect_delivery();
}

// Each late wake looks like a pause of the daemon, which does not count towards a timeout.
TEST_F(FileCallers, AHastyOneTimesOutOnABusyMachine) {
  begin_hastily();
  kill(kReceiver);
  std::optional<FileCompletion> completion;
  run_on_a_busy_machine_until(
      [&] { return (completion = sender().take_completion()).has_value(); });
  ASSERT_TRUE(completion);
  EXPECT_EQ(completion->status.error().code, ErrorCode::kTimedOut);
}

TEST_F(FileCallers, ANewOneIsNotGivenAnOldFailure) {
  request_.timeout = 1s;
  disk(kReceiver).set_capacity(kMegabyte);
  begin(2 * kMegabyte);
  run_until([&] { return sender().progress(request_.id)->phase == FilePhase::kSending; });
  // The receiver meets the failure, and its answer is lost.
  disk(kReceiver).hang_directory(now_ + 500us);
  run_for(400us);
  run_alone(kReceiver, 1ms);
  disk(kReceiver).set_capacity(100 * kMegabyte);
  call(kNoCaller, 1s);
  expect_delivery();
}

}  // namespace
}  // namespace weft::file_callers_test
