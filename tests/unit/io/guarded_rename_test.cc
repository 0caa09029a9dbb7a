// Directory::rename_if_unchanged on a real disk. test_send_machine_faults.py strikes inside it.

#include "unit/io/directory_disk_fixture.h"

namespace weft::guarded_rename_test {
namespace {

using Renamed = Directory::Renamed;

class GuardedRenameTest : public DirectoryDiskTest {
 protected:
  GuardedRenameTest() {
    write("received/name", 0, "old");
    write("partial/file", 0, "new");
    checked_ = version_of("partial/file");
  }

  // Only the empty marks of retired inodes may stay.
  ~GuardedRenameTest() override {
    for (const fs::path left : fs::recursive_directory_iterator(state_ / "transfers")) {
      const fs::path retired = state_ / "transfers/retired";
      EXPECT_TRUE(left == retired || (left.parent_path() == retired && fs::is_empty(left))) << left;
    }
  }

  void expect_refusal() {
    const Result<Renamed> renamed = rename_if_unchanged("partial/file", checked_, "received/name");
    EXPECT_TRUE(renamed && *renamed == Renamed::kNo);
    EXPECT_EQ(text_of("received/name"), "old");
  }

  uint64_t checked_ = 0;
};

TEST_F(GuardedRenameTest, ReplacesAFileAndKeepsNoLinkToIt) {
  fs::create_hard_link(state_ / "received/name", state_ / "link");
  EXPECT_NE(*rename_if_unchanged("partial/file", checked_, "received/name"), Renamed::kNo);
  EXPECT_EQ(text_of("received/name"), "new");
  EXPECT_EQ(text_of("partial/file"), "(missing)");
  EXPECT_EQ(fs::hard_link_count(state_ / "link"), 1);
}

TEST_F(GuardedRenameTest, MakesTheFoldersOfANewName) {
  EXPECT_NE(*rename_if_unchanged("partial/file", checked_, "received/step9/name"), Renamed::kNo);
  EXPECT_EQ(text_of("received/step9/name"), "new");
}

TEST_F(GuardedRenameTest, RefusesAFileThatHasChanged) {
  write("partial/file", 3, "er");
  expect_refusal();
  EXPECT_EQ(text_of("partial/file"), "newer");
}

TEST_F(GuardedRenameTest, RefusesAnotherInItsPlace) {
  write("other", 0, "new");
  ASSERT_TRUE(rename("other", "partial/file"));
  expect_refusal();
}

TEST_F(GuardedRenameTest, RefusesOneThatIsGone) {
  ASSERT_TRUE(remove("partial/file"));
  expect_refusal();
}

TEST_F(GuardedRenameTest, FailsAndMovesNothingIfAFolderHasTheName) {
  EXPECT_FALSE(rename_if_unchanged("partial/file", checked_, "received").ok());
  EXPECT_EQ(text_of("partial/file"), "new");
}

TEST_F(GuardedRenameTest, UndoesNothingForANoteThatCameWithACopy) {
  fs::create_directories(state_ / "transfers");
  fs::create_symlink("partial/file\nreceived/name\n1 3 0\n1 1", state_ / "transfers/renaming");
  fs::rename(state_ / "partial/file", state_ / "received/name");
  fs::last_write_time(state_ / "received/name", fs::file_time_type::clock::now() - 1h);
  std::ofstream(state_ / "transfers/replaced") << "old";
  disk_ = std::move(*open_directory_disk(state_));
  EXPECT_NE(version_of("received/name"), 0);  // This waits for the start.
  EXPECT_EQ(text_of("received/name"), "new");
}

}  // namespace
}  // namespace weft::guarded_rename_test
