#include "lab/testbed/nodes/power_cut/power_cut.h"

#include "unit/io/directory_disk_fixture.h"

namespace weft::power_cut_test {
namespace {

class PowerCutTest : public DirectoryDiskTest {
 protected:
  PowerCutTest() {
    EXPECT_TRUE(prepare_for_power_cuts(state_));
    restart();
  }

  void restart() { disk_ = with_power_cuts(std::move(*open_directory_disk(state_)), state_); }
};

TEST_F(PowerCutTest, APowerCutDropsExactlyWhatWasNotSynced) {
  for (const char* name : {"a/edited", "a/moved", "replaced", "removed"}) write(name, 0, name);
  ASSERT_TRUE(wait_for(disk_->sync(Instant())));

  write("a/edited", 2, "EDITED and longer");
  write("new", 0, "new");
  ASSERT_TRUE(rename("a/moved", "replaced"));
  restart();  // A mere kill loses nothing, and saves nothing either.
  EXPECT_EQ(text_of("replaced"), "a/moved");
  ASSERT_TRUE(remove("removed"));
  write("replaced", 0, "x");

  disk_.reset();
  EXPECT_GT(*drop_unsynced_changes(state_), 0u);
  for (const char* name : {"a/edited", "a/moved", "replaced", "removed"}) {
    EXPECT_EQ(text_of(name), name);
  }
  EXPECT_EQ(text_of("new"), "(missing)");
}

TEST_F(PowerCutTest, ASyncCoversWhatAnAbandonedOneWouldHave) {
  write("file", 0, "first");
  SyncTask abandoned = disk_->sync(Instant());
  write("file", 0, "other");
  abandoned.reset();
  SyncTask sync = disk_->sync(Instant());
  write("file", 0, "later");
  ASSERT_TRUE(wait_for(std::move(sync)));

  disk_.reset();
  ASSERT_TRUE(drop_unsynced_changes(state_));
  EXPECT_EQ(text_of("file"), "other");
}

}  // namespace
}  // namespace weft::power_cut_test
