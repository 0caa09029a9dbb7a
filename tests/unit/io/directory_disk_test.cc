#include "io/disk/directory_disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "io/descriptor.h"
#include "lab/sim/contents.h"
#include "unit/io/directory_disk_fixture.h"

namespace weft::directory_disk_test {
namespace {

TEST_F(DirectoryDiskTest, FollowsNoLinkOutOfTheDirectory) {
  std::ofstream(outside_ / "secret") << "secret";
  fs::create_directory_symlink(outside_, state_ / "door");
  fs::create_symlink(outside_ / "secret", state_ / "window");
  write("file", 0, "file");

  EXPECT_FALSE(open("door/secret"));
  EXPECT_FALSE(open("window"));
  EXPECT_FALSE(open("../secret"));
  EXPECT_FALSE(rename("file", "door/secret"));
  EXPECT_FALSE(remove("door/secret"));
  EXPECT_TRUE(rename("file", "window"));  // Replaces the link itself.
  EXPECT_EQ(text_of("../secret"), "secret");
}

TEST_F(DirectoryDiskTest, HashesAsTheDiskInMemoryDoes) {
  const Contents contents = Contents::patterned((9 << 20) + 3, 1);
  std::vector<std::byte> bytes(contents.size());
  contents.read(0, bytes);
  const std::unique_ptr<File> file = std::move(*open("file"));
  ASSERT_TRUE(run([&](Directory&) { return file->write(0, bytes); }));
  EXPECT_EQ(*wait_for(file->digest(Instant())), contents.digest());
}

TEST_F(DirectoryDiskTest, RunsJobsInOrderAndSkipsThoseThatWereDropped) {
  std::promise<void> release;
  std::string ran;
  const auto note = [&](char letter) {
    return disk_->run(Instant(), [&ran, letter](Directory&) {
      ran += letter;
      return Status();
    });
  };
  const SyncTask stuck = disk_->run(Instant(), [held = release.get_future().share()](Directory&) {
    held.wait();
    return Status();
  });
  const SyncTask first = note('a');
  note('b');
  SyncTask last = note('c');
  release.set_value();
  ASSERT_TRUE(wait_for(std::move(last)));
  EXPECT_EQ(ran, "ac");
}

TEST_F(DirectoryDiskTest, SourcesThatHangHoldUpNeitherOtherSourcesNorTheDirectory) {
  std::promise<void> release;
  const auto hang = [held = release.get_future().share()](Sources&) {
    held.wait();
    return Status();
  };
  std::vector<SyncTask> stuck(20);
  for (SyncTask& task : stuck) task = disk_->run_on_sources(Instant(), hang);
  write("file", 0, "text");
  EXPECT_NE(version_of_source(state_ / "file"), 0u);
  release.set_value();
}

// Files are made far faster than they are synced, and each is kept open until then.
TEST_F(DirectoryDiskTest, FilesThatAwaitASyncTakeFewDescriptors) {
  const auto count_open = [] { return std::distance(fs::directory_iterator("/proc/self/fd"), {}); };
  const ptrdiff_t before = count_open();
  const Result<ptrdiff_t> most = run([&](Directory& directory) -> Result<ptrdiff_t> {
    ptrdiff_t seen = 0;
    for (int file = 0; file < 1500; ++file) {
      const Result<std::unique_ptr<File>> made = directory.open(std::to_string(file));
      if (!made) return made.error();
      EXPECT_TRUE((*made)->write(0, std::as_bytes(std::span("text"))));
      if (file % 100 == 99) seen = std::max(seen, count_open());
    }
    return seen;
  });
  ASSERT_TRUE(most);
  EXPECT_LE(*most - before, 400);
}

TEST_F(DirectoryDiskTest, OnlyAReadableDescriptorProvesASource) {
  const fs::path path = outside_ / "source";
  std::ofstream(path) << "text";
  const auto prove = [](const fs::path& what, int flags) {
    return prove_source(std::make_shared<Descriptor>(::open(what.c_str(), flags)));
  };
  EXPECT_FALSE(prove(path, O_WRONLY));
  EXPECT_FALSE(prove(path, O_PATH));
  EXPECT_FALSE(prove(outside_, O_RDONLY));

  const ProvenSource source = *prove(path, O_RDONLY);
  const uint64_t version = source.file->facts()->version;
  EXPECT_EQ(version_of_source(source.path), version);
  std::ofstream(outside_ / "other") << "TEXT";
  fs::rename(outside_ / "other", path);
  EXPECT_NE(version_of_source(source.path), version);
}

}  // namespace
}  // namespace weft::directory_disk_test
