#include "io/disk/syncer.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "unit/io/directory_disk_fixture.h"

namespace weft::syncer_test {
namespace {

// Only TSan sees it if the close is not ordered after the read.
TEST_F(DirectoryDiskTest, AFileMayBeReadAndDroppedDuringItsSync) {
  Syncer syncer(outside_);
  for (int round = 0; round < 5; ++round) {
    auto file = std::make_shared<Descriptor>(
        ::open((outside_ / "file").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    char letter = 'a';
    ASSERT_EQ(::pwrite(file->get(), &letter, 1, 0), 1);
    syncer.note_file(file);
    const auto outcome = std::make_shared<std::promise<Status>>();
    std::future<Status> synced = outcome->get_future();
    syncer.start(outcome);
    EXPECT_EQ(::pread(file->get(), &letter, 1, 0), 1);
    file.reset();
    EXPECT_TRUE(synced.get());
  }
}

}  // namespace
}  // namespace weft::syncer_test
