// A real disk's tasks show progress while they wait behind work that moves, and none when they
// hang.

#include <future>

#include "unit/io/directory_disk_fixture.h"

namespace weft::disk_progress_test {
namespace {

class DiskProgress : public DirectoryDiskTest {
 protected:
  // A job that does not return until it is released.
  struct Gate {
    std::promise<void> entered;
    std::promise<void> released;

    auto job() {
      return [this](auto&) {
        entered.set_value();
        released.get_future().wait();
        return Status();
      };
    }
    void wait_until_entered() { entered.get_future().wait(); }
  };

  bool has_progressed(const SyncTask& task) {
    now_ += 1s;
    return task->last_progress(now_) == now_;
  }

  Instant now_;
};

TEST_F(DiskProgress, JobsAheadCountForAJobAndForASync) {
  Gate first;
  Gate second;
  const SyncTask ahead[] = {disk_->run(now_, first.job()), disk_->run(now_, second.job())};
  SyncTask waiting[] = {disk_->run(now_, [](Directory&) { return Status(); }), disk_->sync(now_)};
  first.wait_until_entered();
  for (const SyncTask& task : waiting) EXPECT_FALSE(has_progressed(task));
  first.released.set_value();
  second.wait_until_entered();
  for (const SyncTask& task : waiting) EXPECT_TRUE(has_progressed(task));
  for (const SyncTask& task : waiting) EXPECT_FALSE(has_progressed(task));
  second.released.set_value();
  for (SyncTask& task : waiting) EXPECT_TRUE(wait_for(std::move(task)));
}

TEST_F(DiskProgress, OnlyEarlierReadsCountForOneThatHangs) {
  Gate earlier;
  Gate hung;
  SyncTask earlier_task = disk_->run_on_sources(now_, earlier.job());
  earlier.wait_until_entered();
  SyncTask hung_task = disk_->run_on_sources(now_, hung.job());
  hung.wait_until_entered();
  has_progressed(hung_task);

  ASSERT_TRUE(wait_for(disk_->run_on_sources(now_, [](Sources&) { return Status(); })));
  EXPECT_FALSE(has_progressed(hung_task));
  earlier.released.set_value();
  EXPECT_TRUE(wait_for(std::move(earlier_task)));
  EXPECT_TRUE(has_progressed(hung_task));
  hung.released.set_value();
  EXPECT_TRUE(wait_for(std::move(hung_task)));
}

}  // namespace
}  // namespace weft::disk_progress_test
