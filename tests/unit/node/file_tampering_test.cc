// "Saved" must be true whatever is done to the receiver's files, and whenever.

#include "unit/node/file_transfer.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace weft::file_tampering_test {
namespace {

using testing::HasSubstr;

enum class Harm { kRemoveBytes, kReplaceBytes, kChangeBytes, kRemoveRecords, kTakeDelivery };
enum class Stop { kNone, kKill, kPowerCut };

class FileTampering : public FileTransfer {
 protected:
  // Longer than a small transfer, in steps that are shorter than a sync.
  static constexpr Duration kWholeTransfer = 2ms;
  static constexpr Duration kStride = 50us;

  void inflict(Harm harm) {
    Directory& victim = disk(kReceiver);
    if (harm == Harm::kTakeDelivery) {
      deliveries_taken_ += has_appeared();
      ASSERT_TRUE(victim.remove(kReceivedName));
      return;
    }
    const std::string folder =
        harm == Harm::kRemoveRecords ? "transfers/records" : "transfers/partial";
    for (const std::string& name : receivers_files(folder)) {
      const std::string path = fmt::format("{}/{}", folder, name);
      if (harm != Harm::kChangeBytes) {
        ASSERT_TRUE(victim.remove(path));
      }
      if (harm == Harm::kReplaceBytes || harm == Harm::kChangeBytes) {
        ASSERT_TRUE((*victim.open(path))->write(30, std::as_bytes(std::span("damage"))));
      }
    }
  }

  Status send_with(Harm harm, Stop stop, Duration after) {
    kill(kReceiver);
    disk(kReceiver).wipe();
    start(kReceiver);
    deliveries_taken_ = 0;
    ++request_.id;
    begin(kMegabyte);
    run_for(after);
    if (stop == Stop::kKill) kill(kReceiver);
    if (stop == Stop::kPowerCut) cut_power(kReceiver);
    inflict(harm);
    if (stop != Stop::kNone) start(kReceiver);
    return finish().status;
  }

  int deliveries_taken_ = 0;
};

TEST_F(FileTampering, WhileTheReceiverRunsItCostsOnlyARedo) {
  for (const Harm harm :
       {Harm::kRemoveBytes, Harm::kReplaceBytes, Harm::kChangeBytes, Harm::kRemoveRecords}) {
    for (Duration after{}; after < kWholeTransfer; after += kStride) {
      SCOPED_TRACE(fmt::format("harm {} at {} s", static_cast<int>(harm), to_seconds(after)));
      const Status status = send_with(harm, Stop::kNone, after);
      ASSERT_TRUE(status) << status.error().message;
      ASSERT_TRUE(received() != nullptr && *received() == contents_);
    }
  }
}

TEST_F(FileTampering, WhileTheReceiverIsDownItGivesTheRightFileOnceOrAnError) {
  int doubts = 0;
  for (const Stop stop : {Stop::kKill, Stop::kPowerCut}) {
    for (const Harm harm : {Harm::kRemoveBytes, Harm::kReplaceBytes, Harm::kChangeBytes,
                            Harm::kRemoveRecords, Harm::kTakeDelivery}) {
      for (Duration after{}; after < kWholeTransfer; after += kStride) {
        SCOPED_TRACE(fmt::format("harm {} at {} s", static_cast<int>(harm), to_seconds(after)));
        const Status status = send_with(harm, stop, after);
        ASSERT_EQ(deliveries_taken_ + has_appeared(), status ? 1 : deliveries_taken_);
        ASSERT_TRUE(!has_appeared() || (received() != nullptr && *received() == contents_));
        if (status) continue;
        // These two look alike to the next life, and nothing else may end in doubt.
        ASSERT_TRUE(harm == Harm::kRemoveBytes || harm == Harm::kTakeDelivery);
        ASSERT_THAT(status.error().message, HasSubstr("may or may not have been delivered"));
        ++doubts;
      }
    }
  }
  EXPECT_GT(doubts, 0) << "no stop fell between the record and the rename";
}

TEST_F(FileTampering, ThatNeverStopsEndsInAnError) {
  begin(40 * kMegabyte);
  std::optional<FileCompletion> completion;
  run_until([&] {
    inflict(Harm::kRemoveBytes);
    return (completion = sender().take_completion()).has_value();
  });
  ASSERT_FALSE(completion->status);
  EXPECT_THAT(completion->status.error().message, HasSubstr("keeps removing"));
}

TEST_F(FileTampering, TheLossOfOneOfARecordsTwoFilesLeavesASavedFileSaved) {
  for (const size_t lost : {0, 1}) {
    ASSERT_TRUE(send_with(Harm::kRemoveBytes, Stop::kNone, 0s));
    kill(kReceiver);
    inflict(Harm::kTakeDelivery);
    const std::vector<std::string> files = receivers_files("transfers/records");
    ASSERT_EQ(files.size(), 2);
    ASSERT_TRUE(disk(kReceiver).remove("transfers/records/" + files[lost]));
    start(kReceiver);
    begin(kMegabyte);
    const Status again = finish().status;
    EXPECT_TRUE(again) << again.error().message;
    EXPECT_FALSE(has_appeared());
  }
}

// The journal says "checked" once more, since the entry after the failed rename is lost.
TEST_F(FileTampering, AReceiverThatHasRunThroughoutIsNotInDoubtAfterAFailedRename) {
  const std::string obstacle = std::string(kReceivedName) + "/obstacle";
  for (const size_t lost : {0, 1}) {
    request_.id += 1;
    inflict(Harm::kTakeDelivery);
    disk(kReceiver).create_from_outside(obstacle, Contents::patterned(1, 0));
    begin(kMegabyte);
    ASSERT_THAT(finish().status.error().message, HasSubstr("cannot rename"));
    disk(kReceiver).remove_from_outside(obstacle);
    disk(kReceiver).remove_from_outside(
        DurableValue::file_name(record_path({kSender, request_.id}), lost));
    inflict(Harm::kRemoveBytes);
    begin(kMegabyte);
    expect_delivery();
  }
}

TEST_F(FileTampering, AReceiverThatHasRunThroughoutIsNotInDoubtAfterItsDiskWasFull) {
  begin(kMegabyte);
  run_until([&] { return has_appeared(); });
  inflict(Harm::kTakeDelivery);
  disk(kReceiver).set_capacity(0);
  ASSERT_THAT(finish().status.error().message, HasSubstr("No space"));
  disk(kReceiver).set_capacity(100 * kMegabyte);
  const Status again = send(request_).status;
  EXPECT_TRUE(again) << again.error().message;
  EXPECT_FALSE(has_appeared());
}

}  // namespace
}  // namespace weft::file_tampering_test
