// No kind of request may make a disk hold ever more descriptors.

#include "unit/io/directory_disk_fixture.h"

namespace weft::descriptors_test {
namespace {

class DiskDescriptors : public DirectoryDiskTest {
 protected:
  // Files are closed in the background, so it waits for that.
  static bool falls_to(int most) {
    for (int looks = 0; looks < 2000; ++looks) {
      if (std::distance(fs::directory_iterator("/proc/self/fd"), {}) <= most) return true;
      std::this_thread::sleep_for(10ms);
    }
    return false;
  }
};

TEST_F(DiskDescriptors, AFileThatWasOnlyReadIsLetGo) {
  write("bucket", 0, "entries");
  for (int count = 0; count < 200; ++count) {
    ASSERT_TRUE(run([](Directory& directory) { return directory.open_to_read("bucket"); }));
  }
  EXPECT_TRUE(falls_to(100));
}

TEST_F(DiskDescriptors, FewAreKeptForASyncThatNobodyAsksFor) {
  for (int count = 0; count < 600; ++count) ASSERT_TRUE(open("file"));
  EXPECT_TRUE(falls_to(400));
}

}  // namespace
}  // namespace weft::descriptors_test
