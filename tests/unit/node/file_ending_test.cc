// Transfers that are cancelled or given up, and what becomes of their files and records.

#include "unit/node/file_transfer.h"

#include <gmock/gmock.h>

namespace weft::file_ending_test {
namespace {

using testing::HasSubstr;

using testing::IsEmpty;

class FileEnding : public FileTransfer {
 protected:
  // The outcome of a send that ends meanwhile is left in `sent_`.
  FileCompletion cancel() {
    EXPECT_TRUE(sender().send(
        {.id = request_.id, .receiver = kReceiver, .timeout = 20ms, .action = FileAction::kCancel},
        now_));
    FileCompletion completion = finish();
    for (; completion.action != FileAction::kCancel; completion = finish()) {
      sent_ = completion.status;
    }
    return completion;
  }

  Status outcome_of_send() { return sent_ ? *std::exchange(sent_, std::nullopt) : finish().status; }

  std::optional<Status> sent_;
};

TEST_F(FileEnding, ACancellationSaysTrulyWhetherItWasTooLate) {
  std::map<FilePhase, int> answers;
  for (Duration after{}; after < 2ms; after += 25us) {
    ++request_.id;
    ASSERT_TRUE(disk(kReceiver).remove(kReceivedName));
    begin(kMegabyte);
    run_for(after);
    const FilePhase answer = cancel().progress.phase;
    ++answers[answer];
    const bool was_too_late = answer == FilePhase::kSaved;
    ASSERT_EQ(outcome_of_send().ok(), was_too_late);
    ASSERT_THAT(receivers_files("transfers/partial"), IsEmpty());
    cut_power(kReceiver);
    start(kReceiver);
    ASSERT_EQ(send(request_).status.ok(), was_too_late);
    ASSERT_EQ(has_appeared(), was_too_late);
    ASSERT_EQ(ask(), answer);
  }
  EXPECT_THAT(answers, testing::ElementsAre(testing::Key(FilePhase::kSaved),
                                            testing::Key(FilePhase::kCancelled)));
}

TEST_F(FileEnding, AFileThatWasSeenIsNotCalledCancelledAfterAPowerCut) {
  int undone = 0;
  for (int round = 0; round < 20; ++round) {
    ++request_.id;
    begin(kMegabyte);
    run_until([this] { return has_appeared(); });
    cut_power(kReceiver);
    undone += !has_appeared();
    ASSERT_FALSE(cancel().status);
    std::ignore = outcome_of_send();
    start(kReceiver);
    ASSERT_EQ(cancel().progress.phase, FilePhase::kSaved);
    ASSERT_TRUE(disk(kReceiver).remove(kReceivedName));
  }
  EXPECT_GT(undone, 0);
}

TEST_F(FileEnding, AReceiverThatIsBehindQueuesNoAnswerTwice) {
  begin(kMegabyte);
  int offers = 0;
  for (const Instant end = now_ + 40ms; now_ < end; now_ += settings_.packet_time()) {
    if (host(kSender).deadline() <= now_) host(kSender).expire(now_);
    const std::optional<Packet> packet = take_packet(host(kSender), now_);
    if (!packet) continue;
    offers += packet->kind == PacketKind::kMessage && packet->destination.index() == kReceiver;
    deliver(*packet);
  }
  int answers = 0;
  while (const std::optional<Packet> packet = take_packet(host(kReceiver), now_)) {
    answers += packet->kind == PacketKind::kMessage;
  }
  ASSERT_GT(offers, 10);
  EXPECT_EQ(answers, 1);
}

TEST_F(FileEnding, AnswersToOneTenantDoNotWaitForThoseToAnother) {
  constexpr TransferId kAlices = 100;
  ask();  // The hosts have now met.
  for (TransferId id = 1; id <= kAlices; ++id) {
    FileRequest question{.id = id, .receiver = kReceiver, .action = FileAction::kQuery};
    question.user = id == kAlices ? 2001 : 2002;
    ASSERT_TRUE(sender().send(question, now_));
    while (const std::optional<Packet> packet = take_packet(host(kSender), now_)) deliver(*packet);
  }
  std::vector<TransferId> answered;
  while (const std::optional<Packet> packet = take_packet(host(kReceiver), now_)) {
    if (packet->kind != PacketKind::kMessage) continue;
    files::Datagram datagram;
    ASSERT_TRUE(datagram.ParseFromArray(packet->body().data(), packet->length));
    answered.push_back(datagram.answer().id());
  }
  ASSERT_EQ(answered.size(), kAlices);
  EXPECT_THAT(std::span(answered).first(4), testing::Contains(kAlices));
}

// Beside heavy groups, a tenant's turns may come too seldom for any timeout.
TEST_F(FileEnding, AnAnswerDoesNotWaitForItsTenantsTurns) {
  ask();  // The hosts have now met.
  FileRequest question{.receiver = kSender, .action = FileAction::kQuery};
  question.user = 2001;
  for (question.id = 1; question.id <= 100; ++question.id) {
    ASSERT_TRUE(host(kReceiver).files().send(question, now_));
  }
  question.receiver = kReceiver;
  ASSERT_TRUE(sender().send(question, now_));
  while (const std::optional<Packet> packet = take_packet(host(kSender), now_)) deliver(*packet);
  std::vector<bool> are_answers;
  while (const std::optional<Packet> packet = take_packet(host(kReceiver), now_)) {
    if (packet->kind != PacketKind::kMessage) continue;
    files::Datagram datagram;
    ASSERT_TRUE(datagram.ParseFromArray(packet->body().data(), packet->length));
    are_answers.push_back(datagram.has_answer());
  }
  ASSERT_EQ(are_answers.size(), 101);
  EXPECT_TRUE(are_answers.front());
}

TEST_F(FileEnding, ACancellationWithoutAnAnswerFailsButStopsTheSender) {
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  kill(kReceiver);
  EXPECT_THAT(cancel().status.error().message, HasSubstr("host1 has not answered"));
  const Status sent = outcome_of_send();
  EXPECT_EQ(sent.error().code, ErrorCode::kTimedOut) << "kAborted would say that it never appears";
  EXPECT_THAT(sent.error().message, HasSubstr("has cancelled sending"));
  start(kReceiver);
  EXPECT_EQ(cancel().progress.phase, FilePhase::kCancelled);
}

TEST_F(FileEnding, ASendIsNeverAbortedIfItsFileIsSaved) {
  int saved = 0;
  for (Duration after{}; after < 2ms; after += 50us) {
    ++request_.id;
    begin(kMegabyte);
    run_for(after);
    kill(kReceiver);
    ASSERT_FALSE(cancel().status);
    const Status sent = outcome_of_send();
    start(kReceiver);
    if (cancel().progress.phase != FilePhase::kSaved || sent) continue;
    ++saved;
    ASSERT_NE(sent.error().code, ErrorCode::kAborted);
  }
  EXPECT_GT(saved, 0);
}

TEST_F(FileEnding, ARequestThatItsApplicationHasGivenUpTakesNoTurn) {
  request_.was_given_up = [] { return true; };
  begin(kMegabyte);
  EXPECT_EQ(finish().status.error().code, ErrorCode::kAborted);
  EXPECT_EQ(ask(), FilePhase::kUnknown);
}

TEST_F(FileEnding, ASavedFileIsFoundSavedThoughTheDiskSavesNothingMore) {
  begin(1000);
  expect_delivery();
  disk(kReceiver).set_timing({.sync = 1h});
  restart(kReceiver);
  EXPECT_EQ(
      send(
          {.id = request_.id, .receiver = kReceiver, .timeout = 20ms, .action = FileAction::kQuery})
          .progress.phase,
      FilePhase::kSaved);
}

TEST_F(FileEnding, AnAbandonedTransferIsCollectedAfterADay) {
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  sweep_after(23h);
  EXPECT_EQ(receivers_files("transfers/partial").size(), 1u);
  sweep_after(2h);
  EXPECT_THAT(receivers_files("transfers/partial"), IsEmpty());
  EXPECT_THAT(receivers_files("transfers/records"), IsEmpty());
  expect_delivery();
}

// A backup that read the archive before a sweep, and the rest after it, would have neither.
TEST_F(FileEnding, RecordsAndNotesOutlastTheSweepThatArchivesThem) {
  for (const Duration age : {25h, 100h}) {
    ++request_.id;
    begin(1000);
    expect_delivery();
    // As if an earlier release had delivered it, or a power cut had undone its entry.
    for (const std::string& path : disk(kReceiver).paths_under(kArchiveFolder)) {
      ASSERT_TRUE(disk(kReceiver).remove(path));
    }
    const auto is_kept = [&] {
      return !receivers_files(kRecordsFolder).empty() && !receivers_files(kTurnsFolder).empty();
    };
    sweep_after(age);
    ASSERT_THAT(receivers_files(kArchiveFolder), testing::Not(IsEmpty()));
    EXPECT_TRUE(is_kept());
    sweep_after(22h);
    EXPECT_EQ(is_kept(), age == 25h);
    sweep_after(2h);
    EXPECT_THAT(receivers_files(kRecordsFolder), IsEmpty());
    EXPECT_THAT(receivers_files(kTurnsFolder), IsEmpty());
    ASSERT_TRUE(disk(kReceiver).remove(kReceivedName));
  }
}

// As for a backup that read the archive just after the delivery, and the records days later.
TEST_F(FileEnding, TheArchiveAloneTellsOfADeliveryFromTheStart) {
  begin(1000);
  expect_delivery();
  kill(kReceiver);
  for (const std::string& path : disk(kReceiver).paths_under(kRecordsFolder)) {
    ASSERT_TRUE(disk(kReceiver).remove(path));
  }
  start(kReceiver);
  EXPECT_EQ(ask(), FilePhase::kSaved);
}

// Or a disk that has gone read-only could not tell the outcome.
TEST_F(FileEnding, AQuestionAboutARecordThatIsInTheArchiveTooWritesNothing) {
  begin(1000);
  expect_delivery();
  sweep_after(25h);
  const std::vector<std::string> buckets = disk(kReceiver).paths_under(kArchiveFolder);
  ASSERT_THAT(buckets, testing::Not(IsEmpty()));
  const auto times = [&] {
    std::vector<CalendarTime> all;
    all.reserve(buckets.size());
    for (const std::string& path : buckets)
      all.push_back((*disk(kReceiver).look_up(path))->modified);
    return all;
  };
  for (const std::string& path : buckets) disk(kReceiver).age(path, 1h);
  const std::vector<CalendarTime> before = times();
  EXPECT_EQ(ask(), FilePhase::kSaved);
  EXPECT_EQ(times(), before);
}

TEST_F(FileEnding, CollectedRecordsStillPreventASecondDeliveryWhereverThePowerIsCut) {
  for (Duration after{}; after < 10ms; after += 250us) {
    ++request_.id;
    begin(kMegabyte);
    expect_delivery();
    ASSERT_TRUE(disk(kReceiver).remove(kReceivedName));
    ASSERT_TRUE(disk(kReceiver).sync(now_)->poll(kNever));
    for (int sweep = 0; sweep < 2; ++sweep) {
      begin_a_sweep_after(25h);
      run_for(after);
      cut_power(kReceiver);
      sweep_after(0s);
    }
    ASSERT_THAT(receivers_files("transfers/records"), IsEmpty());
    ASSERT_THAT(receivers_files("transfers/turns"), IsEmpty());
    ASSERT_EQ(ask(), FilePhase::kSaved);
    ASSERT_TRUE(send(request_).status);
    ASSERT_FALSE(has_appeared());
  }
  request_.name = "other";
  EXPECT_EQ(send(request_).status.error().code, ErrorCode::kMismatch);
}

}  // namespace
}  // namespace weft::file_ending_test
