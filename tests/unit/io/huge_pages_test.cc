#include "io/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace weft::huge_pages_test {
namespace {

TEST(HugePages, MappingsAreAlignedWhileAnotherThreadMapsToo) {
  const int file = memfd_create("test", MFD_CLOEXEC);
  std::atomic<int> misaligned = 0;
  const auto map_often = [&](uint64_t offset) {
    for (int round = 0; round < 2000; ++round) {
      void* const start = map_for_huge_pages(file, offset, kHugePageBytes, PROT_NONE);
      ASSERT_NE(start, MAP_FAILED);
      if (reinterpret_cast<uintptr_t>(start) % kHugePageBytes != offset) ++misaligned;
      munmap(start, kHugePageBytes);
    }
  };
  std::thread other(map_often, kHugePageBytes / 4);
  map_often(kHugePageBytes / 2);
  other.join();
  close(file);
  EXPECT_EQ(misaligned, 0);
}

}  // namespace
}  // namespace weft::huge_pages_test
