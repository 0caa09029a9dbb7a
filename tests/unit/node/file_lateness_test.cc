// A send that has stood still for its timeout before its turn never replaces another's file.

#include <gmock/gmock.h>

#include "unit/node/file_transfer.h"

namespace weft::file_lateness_test {
namespace {

constexpr HostId kSuccessor = 2;  // The job goes on from here.

enum class Stall { kReceiverDown, kSenderPaused, kOwnDiskHung, kOnTheWayToTheDaemon };

class LateFile : public FileTransfer {
 protected:
  LateFile() : FileTransfer(3) { request_.timeout = 5ms; }

  void stall_a_send(Stall stall, uint64_t size) {
    kill(kReceiver);
    if (stall == Stall::kOwnDiskHung) {
      disk(kSender).hang_directory(now_ + 2 * request_.timeout);
      restart(kSender);
    }
    request_.is_awaited = stall == Stall::kSenderPaused || stall == Stall::kOnTheWayToTheDaemon;
    if (stall == Stall::kOnTheWayToTheDaemon) {
      request_.turn_deadline.emplace(now_, request_.timeout);
    }
    begin(size);
    if (stall == Stall::kSenderPaused) now_ += 3 * request_.timeout;
    if (!request_.is_awaited) run_for(5 * request_.timeout / 2);
    start(kReceiver);
  }

  Contents send_newer(HostId from, uint64_t size) {
    Contents newer = Contents::patterned(size, 2);
    disk(from).put_source("/newer", newer);
    EXPECT_TRUE(host(from).files().send(
        {request_.id + 1000, kReceiver, "/newer", 0, request_.name, 1s}, now_));
    return newer;
  }

  FileProgress newer_progress() { return *host(kSuccessor).files().progress(request_.id + 1000); }

  Status outcome_at(HostId sender) {
    std::optional<FileCompletion> completion;
    run_until([&] { return (completion = host(sender).files().take_completion()).has_value(); });
    return completion ? completion->status : Error{};
  }
};

class StalledFile : public LateFile, public testing::WithParamInterface<Stall> {};

TEST_P(StalledFile, LeavesTheNameToANewerOneHoweverFarThatHasCome) {
  Random random(1);
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    ++request_.id;
    request_.name = std::to_string(round);
    stall_a_send(GetParam(), round % 2 == 0 ? 1000 : 8 * kMegabyte);
    const Contents newer = send_newer(kSuccessor, 4 * kMegabyte);
    mute(kSender);
    run_until([&] {
      return host(kSuccessor).files().progress(request_.id + 1000)->phase >= FilePhase::kOffering;
    });
    if (round % 3 == 0) {
      restart(kReceiver);
      run_until([&] {
        return host(kSuccessor).files().progress(request_.id + 1000)->phase >= FilePhase::kSending;
      });
    }
    run_for(static_cast<int>(random.next() % 1000) * 1us);
    mute({});
    EXPECT_TRUE(outcome_at(kSuccessor));
    EXPECT_FALSE(outcome_at(kSender));
    EXPECT_TRUE(*disk(kReceiver).find("received/" + request_.name) == newer);
    EXPECT_NE(sender().failures().find(request_.id), nullptr);
  }
}

INSTANTIATE_TEST_SUITE_P(, StalledFile,
                         testing::Values(Stall::kReceiverDown, Stall::kSenderPaused,
                                         Stall::kOwnDiskHung, Stall::kOnTheWayToTheDaemon));

// The newer send is silent all the while, so only the receiver can tell of it.
TEST_P(StalledFile, KeepsOutNoNewerOneThatTheReceiverHadBegunBeforeItRestarted) {
  for (int round = 0; round < 4; ++round) {
    SCOPED_TRACE(round);
    ++request_.id;
    request_.name = std::to_string(round);
    const Contents newer = send_newer(kSuccessor, 40 * kMegabyte);
    run_until([&] { return newer_progress().bytes_saved > 0; });
    mute(kSuccessor);
    if (round % 2 == 0) cut_power(kReceiver);
    if (round >= 2) restart(kReceiver);
    stall_a_send(GetParam(), 1000);
    EXPECT_FALSE(outcome_at(kSender));
    mute({});
    EXPECT_TRUE(outcome_at(kSuccessor));
    EXPECT_TRUE(*disk(kReceiver).find("received/" + request_.name) == newer);
  }
}

TEST_F(LateFile, KeepsOutNoNewerOneThoughItsHostHasSinceAskedForATurnInTime) {
  const Contents newer = send_newer(kSuccessor, 40 * kMegabyte);
  run_until([&] { return newer_progress().bytes_saved > 0; });
  mute(kSuccessor);
  request_.was_given_up = [] { return true; };  // So it asks for a turn, and leaves it unused.
  begin(1000);
  ASSERT_FALSE(outcome_at(kSender));
  ++request_.id;
  request_.was_given_up = nullptr;
  request_.turn_deadline.emplace(now_, request_.timeout);
  begin(1000);
  EXPECT_FALSE(outcome_at(kSender));
  mute({});
  EXPECT_TRUE(outcome_at(kSuccessor));
  EXPECT_TRUE(*received() == newer);
}

TEST_F(LateFile, IsRefusedAtTheRenameIfAFileThatNobodyKnewOfHasComeFirst) {
  const Contents newer = send_newer(kSuccessor, 1000);
  run_until([&] {
    return host(kSuccessor).files().progress(request_.id + 1000)->phase >= FilePhase::kOffering;
  });
  mute(kSuccessor);
  stall_a_send(Stall::kReceiverDown, 40 * kMegabyte);
  run_until_saved(kMegabyte);
  mute(kSender);
  ASSERT_TRUE(outcome_at(kSuccessor));
  restart(kSender);
  mute({});
  EXPECT_FALSE(outcome_at(kSender));
  EXPECT_TRUE(*received() == newer);
}

TEST_F(LateFile, DoesNotFollowASendOfItsOwnHostThatWasCalledLater) {
  request_.called_at = now_;
  request_.turn_deadline.emplace(now_ + request_.timeout, request_.timeout);
  run_for(2 * request_.timeout);
  const Contents newer = send_newer(kSender, 1000);
  begin(8 * kMegabyte);
  for (const FileCompletion& each : {finish(), finish()}) {
    EXPECT_EQ(each.status.ok(), each.id != request_.id);
  }
  EXPECT_TRUE(*received() == newer);
}

TEST_F(LateFile, StillFollowsThoseThatWereCalledBeforeIt) {
  kill(kReceiver);
  request_.is_awaited = false;
  for (request_.id = 1; request_.id <= 40; ++request_.id) {
    request_.source = "/source" + std::to_string(request_.id);
    begin(1000 + request_.id);
  }
  run_for(3 * request_.timeout);
  start(kReceiver);
  run_until([&] { return sender().places_used() == 0; });
  EXPECT_TRUE(*received() == contents_);
}

TEST(TurnDeadline, MovesWithProgressUntilItHasPassed) {
  TurnDeadline deadline(Instant(10s), 10s);
  deadline.note_progress(Instant(9s));
  EXPECT_FALSE(deadline.has_passed(Instant(18s)));
  deadline.note_progress(Instant(20s));
  EXPECT_TRUE(deadline.has_passed(Instant(20s)));
}

}  // namespace
}  // namespace weft::file_lateness_test
