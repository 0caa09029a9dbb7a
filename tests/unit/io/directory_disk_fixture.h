#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "io/disk/directory_disk.h"

namespace weft {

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
    disk_ = std::move(*open_directory_disk(state_));
  }
  ~DirectoryDiskTest() override { fs::remove_all(outside_); }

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
  Result<Directory::Renamed> rename_if_unchanged(const std::string& from, uint64_t version,
                                                 const std::string& to) {
    return run(
        [=](Directory& directory) { return directory.rename_if_unchanged(from, version, to); });
  }
  uint64_t version_of(const std::string& name) {
    return (*run([=](Directory& directory) { return directory.look_up(name); }))->version;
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

}  // namespace weft
