#include "io/disk/directory_disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <future>
#include <thread>

#include "io/descriptor.h"
#include "io/disk/power_cut.h"
#include "lab/sim/contents.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

template <typename Value>
Result<Value> wait_for(std::unique_ptr<DiskTask<Value>> task) {
  while (true) {
    if (auto outcome = task->poll(Instant())) return std::move(*outcome);
    std::this_thread::yield();
  }
}

class DirectoryDiskTest : public testing::Test {
 protected:
  DirectoryDiskTest() {
    std::string pattern = testing::TempDir() + "weft-disk-XXXXXX";
    outside_ = ::mkdtemp(pattern.data());
    state_ = outside_ / "state";
    EXPECT_TRUE(prepare_for_power_cuts(state_));
    restart();
  }
  ~DirectoryDiskTest() override { fs::remove_all(outside_); }

  void restart() { disk_ = std::move(*open_directory_disk(state_)); }

  template <typename Job>
  auto run(Job job) {
    return wait_for(disk_->run(Instant(), job));
  }

  Result<std::unique_ptr<File>> open(const std::string& name) {
    return run([=](Directory& directory) { return directory.open(name); });
  }
  Status rename(const std::string& from, const std::string& to) {
    return run([=](Directory& directory) { return directory.rename(from, to); });
  }
  Status remove(const std::string& name) {
    return run([=](Directory& directory) { return directory.remove(name); });
  }

  void write(const std::string& name, uint64_t offset, std::string_view text) {
    ASSERT_TRUE(run([=](Directory& directory) {
      return (*directory.open(name))->write(offset, std::as_bytes(std::span(text)));
    }));
  }

  uint64_t version_of_source(const std::string& path) {
    const auto examine = [=](Sources& sources) { return (*sources.open_source(path))->facts(); };
    return wait_for(disk_->run_on_sources(Instant(), examine))->version;
  }

  std::string text_of(const std::string& name) const {
    std::string text = "(missing)";
    std::getline(std::ifstream(state_ / name), text);
    return text;
  }

  fs::path outside_;
  fs::path state_;
  std::unique_ptr<Disk> disk_;
};

TEST_F(DirectoryDiskTest, APowerCutDropsExactlyWhatWasNotSynced) {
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

TEST_F(DirectoryDiskTest, OnlyAReadableDescriptorProvesASource) {
  const fs::path path = outside_ / "source";
  std::ofstream(path) << "text";
  const auto prove = [](const fs::path& what, int flags) {
    return prove_source(Descriptor(::open(what.c_str(), flags)).get());
  };
  EXPECT_FALSE(prove(path, O_WRONLY));
  EXPECT_FALSE(prove(path, O_PATH));
  EXPECT_FALSE(prove(outside_, O_RDONLY));

  const ProvenSource source = *prove(path, O_RDONLY);
  EXPECT_EQ(version_of_source(source.path), source.version);
  std::ofstream(outside_ / "other") << "TEXT";
  fs::rename(outside_ / "other", path);
  EXPECT_NE(version_of_source(source.path), source.version);
}

}  // namespace
}  // namespace weft
