// A send that nobody waits for goes on trying, and leaves a record if it fails.

#include "unit/node/file_transfer.h"

#include <gmock/gmock.h>

#include <ctime>

namespace weft::file_unawaited_test {
namespace {

using testing::HasSubstr;

class UnawaitedFile : public FileTransfer {
 protected:
  UnawaitedFile() { request_.timeout = 5ms; }

  void begin_and_leave(uint64_t bytes_saved) {
    begin(20 * kMegabyte);
    run_until_saved(bytes_saved);
    sender().leave(request_.id, FileAction::kSend, request_.caller);
  }

  void lose_the_receiver_for_long() {
    kill(kReceiver);
    run_for(4 * request_.timeout);
  }

  std::string recorded() {
    const FailedSend* failure = sender().failures().find(request_.id);
    return failure != nullptr ? failure->error.message : "";
  }

  void damage(const std::string& path) {
    disk(kSender).overwrite_from_outside(path, Contents::patterned(100, 3));
  }
};

TEST_F(UnawaitedFile, OutlastsItsTimeoutAndARestartOfItsSender) {
  begin_and_leave(kMegabyte);
  lose_the_receiver_for_long();
  restart(kSender);
  lose_the_receiver_for_long();
  start(kReceiver);
  expect_delivery();
  EXPECT_EQ(recorded(), "");
}

TEST_F(UnawaitedFile, IsResumedWithoutErasingTheRefusalOfAnotherUnderItsIdentity) {
  begin_and_leave(kMegabyte);
  sender().failures().add(failure_of(request_, {ErrorCode::kMismatch, "in use"}), now_);
  lose_the_receiver_for_long();
  restart(kSender);
  start(kReceiver);
  expect_delivery();
  EXPECT_EQ(recorded(), "in use");
}

TEST_F(UnawaitedFile, TakesAFreeNameHoweverLateTheReceiverFirstAnswers) {
  begin_and_leave(0);
  lose_the_receiver_for_long();
  start(kReceiver);
  expect_delivery();
}

TEST_F(UnawaitedFile, ButThenReplacesNoFileSinceThatMayBeNewer) {
  begin(1000);
  expect_delivery();
  ++request_.id;
  begin_and_leave(0);
  lose_the_receiver_for_long();
  start(kReceiver);
  EXPECT_FALSE(finish().status);
  EXPECT_THAT(recorded(), HasSubstr("may be newer"));
  EXPECT_EQ(received()->size(), 1000);
}

TEST_F(UnawaitedFile, NorDoesItIfItsOwnDaemonWasPausedForThatLong) {
  begin(1000);
  expect_delivery();
  ++request_.id;
  kill(kReceiver);
  begin_and_leave(0);
  run_for(1ms);
  now_ += 4 * request_.timeout;
  start(kReceiver);
  EXPECT_FALSE(finish().status);
  EXPECT_THAT(recorded(), HasSubstr("may be newer"));
}

TEST_F(UnawaitedFile, IsRecordedIfItsHostLosesPowerWhileTheReceiverIsAway) {
  request_.timeout = 2s;
  kill(kReceiver);
  begin(1000);
  run_for(700ms);
  cut_power(kSender);
  start(kSender);
  run_for(1ms);
  EXPECT_THAT(recorded(), HasSubstr("restarted"));
}

TEST_F(UnawaitedFile, TakesAFreeNameThoughItsDaemonRestartsBeforeItHasATurn) {
  kill(kReceiver);
  begin_and_leave(0);
  for (int cut = 0; cut < 2; ++cut) {
    run_for(2ms);
    cut_power(kSender);
    start(kSender);
  }
  start(kReceiver);
  expect_delivery();
  EXPECT_EQ(recorded(), "");
}

TEST_F(UnawaitedFile, ButThenReplacesNoFileHoweverQuickTheRestart) {
  request_.timeout = 1s;
  begin(1000);
  expect_delivery();
  ++request_.id;
  kill(kReceiver);
  begin_and_leave(0);
  run_for(2ms);
  restart(kSender);
  start(kReceiver);
  EXPECT_FALSE(finish().status);
  EXPECT_THAT(recorded(), HasSubstr("may be newer"));
  EXPECT_EQ(received()->size(), 1000);
}

TEST_F(UnawaitedFile, KeepsItsPlaceAmongOthersWithoutATurnAcrossRestarts) {
  kill(kReceiver);
  request_.is_awaited = false;
  for (const TransferId id : {20, 30, 10}) {
    request_.id = id;
    request_.source = "/source" + std::to_string(id);
    begin(1000 + id);
    run_for(2ms);
    restart(kSender);
  }
  start(kReceiver);
  run_until([&] { return sender().places_used() == 0; });
  ASSERT_NE(received(), nullptr);
  EXPECT_EQ(received()->size(), 1010);
}

TEST_F(UnawaitedFile, DoesNotResumeWithoutATurnOnceAnApplicationMayHaveGivenItUp) {
  kill(kReceiver);
  begin_and_leave(0);
  request_.caller = 5;
  ASSERT_TRUE(sender().send(request_, now_));
  run_for(2ms);
  restart(kSender);
  EXPECT_THAT(recorded(), HasSubstr("restarted"));
}

TEST_F(UnawaitedFile, KeepsItsFailureThroughAPowerCutAtAnyMoment) {
  for (Duration after{}; after < 1ms; after += 50us) {
    ++request_.id;
    acknowledged_ = 0;
    begin_and_leave(kMegabyte);
    disk(kReceiver).set_capacity(0);
    ASSERT_FALSE(finish(request_).status);
    run_for(after);
    cut_power(kSender);
    start(kSender);
    run_for(3ms);
    ASSERT_THAT(recorded(), HasSubstr("cannot save")) << to_seconds(after);
    EXPECT_TRUE(disk(kSender).paths_under("transfers/sending/").empty());
    disk(kReceiver).set_capacity(1000 * kMegabyte);
    restart(kSender);
  }
  ASSERT_TRUE(send(request_).status);
  EXPECT_EQ(recorded(), "");
}

TEST_F(UnawaitedFile, SoDoesOneWhoseCallerIsStillThere) {
  request_.timeout = 15ms;
  kill(kReceiver);
  for (Duration after{}; after < 600us; after += 100us) {
    ++request_.id;
    begin(1000);
    ASSERT_FALSE(finish(request_).status);
    run_for(after);
    cut_power(kSender);
    start(kSender);
    run_for(1ms);
    ASSERT_NE(recorded(), "") << to_seconds(after);
  }
}

TEST_F(UnawaitedFile, IsJournaledWhileTheReceiversDiskHangs) {
  request_.timeout = 1s;
  disk(kReceiver).hang_directory(now_ + 1h);
  begin(1000);
  run_for(12ms);
  EXPECT_FALSE(sender().is_only_in_memory(request_.id));
}

TEST_F(UnawaitedFile, IsRecordedAndLoggedIfItsJournalIsDamaged) {
  begin_and_leave(kMegabyte);
  kill(kSender);
  for (const std::string& path : disk(kSender).paths_under("transfers/sending/")) damage(path);
  start(kSender);
  EXPECT_THAT(recorded(), HasSubstr("damaged"));
  int heard = 0;
  sender().failures().set_listener([&](const FailedSend&) { ++heard; });
  EXPECT_EQ(heard, 1);
  ASSERT_TRUE(send(request_).status);
  EXPECT_EQ(recorded(), "");
}

TEST_F(UnawaitedFile, StaysRecordedIfOneFileOfTheRecordsIsDamagedAndTellsIfBothAre) {
  sender().failures().add(failure_of(request_, {ErrorCode::kTimedOut, "lost"}), now_);
  run_for(2ms);
  kill(kSender);
  damage("transfers/failed.0");
  start(kSender);
  EXPECT_EQ(recorded(), "lost");
  run_for(2ms);
  kill(kSender);
  damage("transfers/failed.1");
  start(kSender);
  ASSERT_EQ(sender().failures().recent(now_).size(), 1);
  EXPECT_THAT(sender().failures().recent(now_).front().first->error.message, HasSubstr("damaged"));
}

TEST_F(UnawaitedFile, GoesOnOnceItIsLetGoUntilItsCallerWaitsAgain) {
  bool is_let_go = true;
  request_.caller = 1;
  request_.is_let_go = [&] { return is_let_go; };
  begin(20 * kMegabyte);
  lose_the_receiver_for_long();
  EXPECT_FALSE(sender().take_completion());
  is_let_go = false;
  EXPECT_FALSE(finish().status);
}

TEST_F(UnawaitedFile, MakesWayOnlyOnceItIsOverdue) {
  begin_and_leave(kMegabyte);
  EXPECT_FALSE(sender().make_room_for(kOperator, now_));
  lose_the_receiver_for_long();
  EXPECT_TRUE(sender().make_room_for(kOperator, now_));
  EXPECT_EQ(sender().places_used(), 0);
  EXPECT_THAT(recorded(), HasSubstr("needed its place"));
}

TEST_F(UnawaitedFile, ARestartDropsNoRecordAndAFullListSaysHowManyItHasLost) {
  const auto add = [&](TransferId id, ClientTag client) {
    sender().failures().add({.id = id, .client = client}, now_);
  };
  const auto store_and_restart = [&] {
    run_until([&] { return sender().failures().is_saved(); });
    restart(kSender);
  };
  TransferId id = 0;
  while (id < FailedSends::kMost) add(id++, nullptr);
  while (id < FailedSends::kMost + 5) add(id++, this);
  store_and_restart();
  EXPECT_NE(sender().failures().find(0), nullptr);
  EXPECT_EQ(sender().failures().recent(now_).size(), id);

  for (int count = 0; count < 3; ++count) add(id++, nullptr);
  store_and_restart();
  EXPECT_EQ(sender().failures().recent(now_).front().first->name, "(3 more)");
}

TEST_F(UnawaitedFile, TheCountOfATenantsDroppedFailuresIsNotLeftToTheOperator) {
  FailedSends& failures = sender().failures();
  for (TransferId id = 0; id <= FailedSends::kMost; ++id) {
    failures.add({.id = id, .user = 2001}, now_);
  }
  ASSERT_EQ(failures.recent(now_).size(), FailedSends::kMost + 1);
  for (const auto& [failure, age] : failures.recent(now_)) {
    ASSERT_FALSE(failures.is_operators_to_clear(*failure)) << failure->name;
  }
}

TEST_F(UnawaitedFile, IsNotListedOnceSavedThoughTheDiskWasFullWhenItsFailureWasSeen) {
  FailedSends& failures = sender().failures();
  failures.add(failure_of(request_, {ErrorCode::kTimedOut, "lost"}), now_);
  run_for(2ms);
  disk(kSender).set_capacity(0);
  failures.add({.id = 1, .name = std::string(200, 'x')}, now_);
  failures.forget(request_.id, kReceiver, now_);
  run_for(2ms);
  ASSERT_FALSE(failures.is_saved());
  disk(kSender).set_capacity(kMegabyte);
  begin(1000);
  expect_delivery();
  run_for(2ms);
  restart(kSender);
  EXPECT_EQ(recorded(), "");
}

TEST_F(UnawaitedFile, NoUserPushesOutAnothersRecordOrStallsTheHost) {
  FailedSends& failures = sender().failures();
  for (TransferId id = 0; id <= FailedSends::kMost; ++id) {
    failures.add({.id = id, .user = id == 0 ? kOperator : 2001}, now_);
  }
  EXPECT_NE(failures.find(0), nullptr);
  EXPECT_EQ(failures.find(1), nullptr);

  // It takes about 0.1 s. To walk all the others for each would take hundreds of times as long.
  const std::clock_t began = std::clock();
  for (TransferId id = 1; id <= 300'000; ++id) failures.add({.id = id, .user = 2001}, now_);
  EXPECT_LT(std::clock() - began, 10 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace weft::file_unawaited_test
