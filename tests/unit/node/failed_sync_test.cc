// What a failed sync has left in the kernel's cache reads back, but is not on the disk.

#include "unit/node/file_transfer.h"

namespace weft::failed_sync_test {
namespace {

class FailedSync : public FileTransfer {
 protected:
  FileRequest cancellation() const {
    return {.id = request_.id, .receiver = kReceiver, .action = FileAction::kCancel};
  }

  void fail_the_sync_of_a_write_to(const std::string& folder) {
    run_until([&] {
      const std::vector<std::string> paths = disk(kReceiver).paths_under(folder);
      return !paths.empty() && disk(kReceiver).find(paths.front())->size() > 0;
    });
    kill(kReceiver);
    disk(kReceiver).fail_writeback();
  }

  void fail_to_cancel() {
    ASSERT_TRUE(sender().send(cancellation(), now_));
    fail_the_sync_of_a_write_to(kRecordsFolder);
  }

  void fail_to_archive() {
    begin_a_sweep_after(25h);
    fail_the_sync_of_a_write_to(kArchiveFolder);
  }

  void start_both() {
    for (const HostId id : {kSender, kReceiver}) restart(id);
  }

  FilePhase ask_after_a_power_cut() {
    cut_power(kReceiver);
    start_both();
    return ask();
  }
};

TEST_F(FailedSync, ACancellationIsWrittenAgainBeforeItIsConfirmed) {
  fail_to_cancel();
  start_both();
  ASSERT_EQ(send(cancellation()).progress.phase, FilePhase::kCancelled);
  EXPECT_EQ(ask_after_a_power_cut(), FilePhase::kCancelled);
}

TEST_F(FailedSync, AnArchivedOutcomeIsWrittenAgainBeforeItsRecordGoes) {
  begin(1000);
  expect_delivery();
  run_for(1ms);
  fail_to_archive();
  sweep_after(25h);
  ASSERT_TRUE(receivers_files(kRecordsFolder).empty());
  EXPECT_EQ(ask_after_a_power_cut(), FilePhase::kSaved);
}

TEST_F(FailedSync, AnArchivedOutcomeIsWrittenAgainBeforeItIsConfirmed) {
  fail_to_cancel();
  fail_to_archive();
  start_both();
  ASSERT_EQ(ask(), FilePhase::kCancelled);
  EXPECT_EQ(ask_after_a_power_cut(), FilePhase::kCancelled);
}

}  // namespace
}  // namespace weft::failed_sync_test
