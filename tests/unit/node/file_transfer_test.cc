#include "unit/node/file_transfer.h"

#include <gmock/gmock.h>

namespace weft::file_transfer_test {
namespace {

using testing::HasSubstr;

TEST_F(FileTransfer, CarriesAnEmptyFile) {
  begin(0);
  expect_delivery();
}

TEST_F(FileTransfer, ResumesBeyondFourGibibytes) {
  begin(4200 * kMegabyte + 3);
  run_until_saved(4100 * kMegabyte);
  cut_power(kReceiver);
  start(kReceiver);
  expect_delivery();
  EXPECT_GE(started_from_, 4100 * kMegabyte);
}

TEST_F(FileTransfer, BothEndsResumeByThemselvesAfterAPowerCut) {
  begin(40 * kMegabyte);
  run_until_saved(10 * kMegabyte);
  const uint64_t acknowledged = acknowledged_;
  for (const HostId id : {kSender, kReceiver}) cut_power(id);
  EXPECT_EQ(disk(kReceiver).find("received/folder/name"), nullptr);
  for (const HostId id : {kSender, kReceiver}) start(id);
  expect_delivery();
  EXPECT_GE(started_from_, acknowledged);
}

TEST_F(FileTransfer, ResumesUnderAnotherSizeOfPayload) {
  begin(60 * kMegabyte);
  uint64_t acknowledged = 0;
  for (const int payload : {4096, 8896}) {
    run_until_saved(acknowledged + 10 * kMegabyte);
    acknowledged = acknowledged_;
    for (const HostId id : {kSender, kReceiver}) cut_power(id);
    settings_.payload_bytes = payload;
    for (const HostId id : {kSender, kReceiver}) start(id);
  }
  ASSERT_NE(acknowledged % 8896, 0);
  ASSERT_FALSE(has_appeared());
  expect_delivery();
  EXPECT_GT(started_from_ + 8896, acknowledged);
}

TEST_F(FileTransfer, AReceiverWithAnOldDiskSaysSoAndIsSentTheBytesAgain) {
  begin(80 * kMegabyte);
  run_until_saved(5 * kMegabyte);
  const MemoryDisk::Snapshot old = disk(kReceiver).snapshot();
  run_until([&] { return sender().progress(request_.id)->bytes_saved > 30 * kMegabyte; });
  kill(kReceiver);
  disk(kReceiver).restore(old);
  start(kReceiver);
  const FileCompletion completion = finish();
  EXPECT_TRUE(completion.status);
  EXPECT_EQ(completion.progress.setbacks, 1u);
  EXPECT_TRUE(*received() == contents_);
}

TEST_F(FileTransfer, ARetryDoesNotDeliverAFileThatHasBeenConsumed) {
  EXPECT_EQ(ask(), FilePhase::kUnknown);
  begin(kMegabyte);
  expect_delivery();
  ASSERT_TRUE(disk(kReceiver).remove("received/folder/name"));
  for (const HostId id : {kSender, kReceiver}) {
    kill(id);
    start(id);
  }
  EXPECT_EQ(ask(), FilePhase::kSaved);
  EXPECT_TRUE(send(request_).status);
  EXPECT_EQ(disk(kReceiver).find("received/folder/name"), nullptr);
}

TEST_F(FileTransfer, AnIdentityStandsForOneFile) {
  begin(kMegabyte);
  FileRequest other = request_;
  other.name = "other";
  EXPECT_EQ(sender().send(other, now_).error().code, ErrorCode::kMismatch);
  expect_delivery();
  disk(kSender).put_source(request_.source, Contents::patterned(kMegabyte, 2));
  EXPECT_EQ(send(request_).status.error().code, ErrorCode::kMismatch);
  EXPECT_TRUE(*received() == contents_);
}

TEST_F(FileTransfer, ReplayedOffersMeanNothingToALaterLife) {
  begin(0);
  expect_delivery();
  kill(kReceiver);
  disk(kReceiver).wipe();
  start(kReceiver);
  for (const Packet& offer : std::exchange(messages_, {})) deliver(offer);
  EXPECT_EQ(ask(), FilePhase::kUnknown);
}

TEST_F(FileTransfer, FailsIfTheSourceChanges) {
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  disk(kSender).put_source(request_.source, Contents::patterned(40 * kMegabyte, 2));
  EXPECT_THAT(finish().status.error().message, HasSubstr("/source changed"));
  EXPECT_EQ(disk(kReceiver).find("received/folder/name"), nullptr);
}

TEST_F(FileTransfer, FailsOnAFullDiskAndGoesOnOnceThereIsRoom) {
  disk(kReceiver).set_capacity(30 * kMegabyte);
  begin(40 * kMegabyte);
  EXPECT_THAT(finish().status.error().message,
              testing::AllOf(HasSubstr("host1"), HasSubstr("No space left")));
  EXPECT_EQ(ask(), FilePhase::kSending);
  disk(kReceiver).set_capacity(50 * kMegabyte);
  ASSERT_TRUE(sender().send(request_, now_));
  expect_delivery();
  EXPECT_GT(started_from_, 0u);
}

TEST_F(FileTransfer, DamageToTheJournalOrToTheBytesCostsOnlyARedo) {
  for (const std::string folder : {"transfers/records/", "transfers/partial/"}) {
    ++request_.id;
    acknowledged_ = 0;
    begin(40 * kMegabyte + request_.id);
    run_until_saved(10 * kMegabyte);
    kill(kReceiver);
    for (const auto& [name, contents] : disk(kReceiver).snapshot()) {
      if (!name.starts_with(folder)) continue;
      ASSERT_TRUE((*disk(kReceiver).open(name))->write(30, std::as_bytes(std::span("damage"))));
    }
    start(kReceiver);
    expect_delivery();
    EXPECT_EQ(started_from_, 0u);
  }
}

TEST_F(FileTransfer, NamesASilentReceiverWithinTheTimeout) {
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  kill(kReceiver);
  const Instant killed = now_;
  const Error error = finish().status.error();
  EXPECT_EQ(error.code, ErrorCode::kTimedOut);
  EXPECT_THAT(error.message, HasSubstr("host1"));
  EXPECT_LE(now_ - killed, request_.timeout + settings_.packet_time());
}

TEST_F(FileTransfer, RefusesWhatMakesNoSense) {
  for (const char* name : {"", "../escape", "/etc/passwd", "a/../../b"}) {
    EXPECT_EQ(sender().send({1, kReceiver, "/source", 0, name}, now_).error().code,
              ErrorCode::kInvalid);
  }
  for (const HostId receiver : {kSender, HostId{2}}) {
    EXPECT_FALSE(sender().send({1, receiver, "/source", 0, "name"}, now_));
  }
  EXPECT_THAT(send(request_).status.error().message, HasSubstr("No such file"));
}

}  // namespace
}  // namespace weft::file_transfer_test
