// A receiver has only so many places. Nobody can keep them all, and nobody waits for one in vain.

#include <gmock/gmock.h>

#include "unit/node/file_transfer.h"

namespace weft::file_admission_test {
namespace {

using testing::HasSubstr;

constexpr HostId kOther = 2;
constexpr size_t kPlaces = 32;
constexpr UserId kAlice = 2001;
constexpr UserId kBob = 2002;
constexpr uint64_t kLarge = 40 * kMegabyte;

class FileAdmission : public FileTransfer {
 protected:
  FileAdmission() : FileTransfer(3, kPlaces) {}

  // Returns once the receiver has begun them all. Their timeout outlasts the test.
  void begin_many(HostId from, size_t count, uint64_t size) {
    disk(from).put_source("/many", Contents::patterned(size, 2));
    for (const size_t end = begun_ + count; begun_ < end; ++begun_) {
      const FileRequest request{1000 + begun_, kReceiver, "/many", 0, std::to_string(begun_), 1h};
      ASSERT_TRUE(host(from).files().send(request, now_));
    }
    while (receivers_files("transfers/partial").size() < begun_) run_for(1ms);
  }

  void send_as(UserId user, HostId from, size_t count, uint64_t size, Duration timeout = 1h) {
    const std::string source = "/of-" + std::to_string(begun_);
    disk(from).put_source(source, Contents::patterned(size, 2));
    for (const size_t end = begun_ + count; begun_ < end; ++begun_) {
      FileRequest request{1000 + begun_, kReceiver, source, 0, std::to_string(begun_), timeout};
      request.user = user;
      request.opened = std::move(*disk(from).open_source(source));
      ASSERT_TRUE(host(from).files().send(request, now_));
    }
  }

  size_t places_taken() { return receivers_files("transfers/partial").size(); }
  size_t files_of(UserId user) { return receivers_files("users/" + std::to_string(user)).size(); }

  size_t begun_ = 0;
};

TEST_F(FileAdmission, TheTransfersOfADeadSenderGiveUpTheirPlaces) {
  begin_many(kSender, kPlaces, kLarge);
  kill(kSender);
  disk(kSender).wipe();
  start(kSender);
  begin(kMegabyte);
  expect_delivery();
}

TEST_F(FileAdmission, ASenderThatHasEveryPlaceGivesOneUp) {
  begin_many(kOther, kPlaces, kLarge);
  begin(kMegabyte);
  expect_delivery();
  EXPECT_EQ(receivers_files("received").size(), 0u) << "it waited for another to end";
}

TEST_F(FileAdmission, TransfersThatDoNotAdvanceGiveUpTheirPlaces) {
  begin_many(kOther, kPlaces / 2, kLarge);
  disk(kOther).hang_sources(now_ + 1h);
  begin_many(kSender, kPlaces / 2, 4 * kLarge);
  begin(kMegabyte);
  expect_delivery();
  EXPECT_EQ(sender().progress(1000 + kPlaces / 2)->phase, FilePhase::kSending);
}

TEST_F(FileAdmission, ASendTimesOutBehindTransfersThatWaitForTheReceiversDisk) {
  begin_many(kSender, kPlaces / 2, kLarge);
  begin_many(kOther, kPlaces / 2, kLarge);
  begin(kMegabyte);
  run_for(5ms);
  EXPECT_EQ(ask(), FilePhase::kUnknown) << "a question needs no place";
  disk(kReceiver).hang_directory(now_ + 1h);
  const Status status = finish(request_).status;
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("host1 has no room"));
}

TEST_F(FileAdmission, ASendOutwaitsItsTimeoutBehindTransfersThatAdvance) {
  begin_many(kSender, kPlaces / 2, kLarge);
  begin_many(kOther, kPlaces / 2, kLarge);
  const Instant began = now_;
  request_.timeout = 20ms;
  begin(1000);
  expect_delivery();
  EXPECT_GT(now_ - began, 2 * request_.timeout);
}

TEST_F(FileAdmission, ATenantWaitsAtItsShareAndKeepsNoOtherWaiting) {
  send_as(kAlice, kOther, 2 * kPlaces, 4 * kMegabyte);
  run_until([&] { return places_taken() == kPlaces / 2; });
  send_as(kBob, kSender, 1, 1000);
  run_until([&] { return files_of(kBob) == 1; });
  EXPECT_EQ(files_of(kAlice), 0u);
  size_t most = 0;
  run_until([&] {
    most = std::max(most, places_taken());
    return files_of(kAlice) == 2 * kPlaces;
  });
  EXPECT_EQ(most, kPlaces / 2);
}

TEST_F(FileAdmission, TheIdsOfOneUsersContainersHaveOneShare) {
  host(kReceiver).files().set_shares([](UserId user) { return std::min(user, kAlice); });
  send_as(kAlice + 1, kOther, kPlaces, kLarge);
  send_as(kAlice + 2, kSender, kPlaces, kLarge);
  run_until([&] { return places_taken() >= kPlaces / 2; });
  run_for(200ms);
  EXPECT_EQ(places_taken(), kPlaces / 2);
}

TEST_F(FileAdmission, ATenantsDeadSenderGivesUpItsShare) {
  send_as(kAlice, kOther, kPlaces / 2, kLarge);
  run_until([&] { return places_taken() == kPlaces / 2; });
  kill(kOther);
  send_as(kAlice, kSender, 1, kMegabyte, 5s);
  const Status status = finish().status;
  EXPECT_TRUE(status) << status.error().message;
  EXPECT_EQ(files_of(kAlice), 1u);
}

}  // namespace
}  // namespace weft::file_admission_test
