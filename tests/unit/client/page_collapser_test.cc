#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "client/arena.h"
#include "io/clock.h"
#include "io/huge_pages.h"

namespace weft::clients::page_collapser_test {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kBytesOfAWait = kMebibyte + kHugePageBytes;  // What await_collapses() fills.

// In the whole mapping in which these bytes lie. A page is mapped only once it is touched.
uint64_t huge_pages_around(std::span<const std::byte> bytes) {
  EXPECT_EQ(std::ranges::count(bytes, std::byte{7}), bytes.size());
  std::ifstream mappings("/proc/self/smaps");
  bool is_ours = false;
  for (std::string word; mappings >> word;) {
    if (const size_t dash = word.find('-'); dash != word.npos && std::isxdigit(word.front()) != 0) {
      is_ours =
          reinterpret_cast<uintptr_t>(bytes.data()) < std::strtoull(&word[dash + 1], nullptr, 16);
    } else if (uint64_t kibibytes = 0; is_ours && word == "ShmemPmdMapped:") {
      mappings >> kibibytes;
      return (kibibytes << 10) / kHugePageBytes;
    }
  }
  return 0;
}

bool can_collapse() {
  Arena arena = std::move(*Arena::create());
  const std::shared_ptr<ClientMemory> memory = *ClientMemory::map(arena.descriptor());
  return collapse_into_huge_pages({memory->base(), kHugePageBytes}) != Collapse::kRefused;
}

class PageCollapserTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!can_collapse()) GTEST_SKIP() << "this kernel gives shared memory no huge pages";
    arena_.use_threads();
  }

  // It begins in the middle of a huge page, and covers this many more.
  Extent borrow(uint64_t pages) {
    const Extent block = *arena_.borrow((pages + 2) * kHugePageBytes);
    return {round_up(block.offset + kMebibyte, kHugePageBytes) - kMebibyte,
            pages * kHugePageBytes + kMebibyte};
  }

  std::span<std::byte> bytes_of(Extent extent) const { return *daemon_view_->find(extent); }

  Extent borrow_filled(uint64_t pages) {
    const Extent extent = borrow(pages);
    std::ranges::fill(bytes_of(extent), std::byte{7});
    return extent;
  }

  void use(Extent extent, int times) {
    for (int time = 0; time < times; ++time) {
      arena_.note_lent(extent);
      arena_.note_returned(extent);
    }
  }

  // Pages are taken in order, so it waits for a new one behind all others. To touch those meanwhile
  // might leave them mapped as small pages.
  void await_collapses() {
    const Extent last = borrow_filled(1);
    use(last, 2);
    const auto is_huge = [&] {
      const std::shared_ptr<ClientMemory> view = *ClientMemory::map(arena_.descriptor());
      return huge_pages_around(view->find(last)->last(1)) == 1;
    };
    for (const Instant end = clock_now() + 20s; !is_huge(); std::this_thread::sleep_for(1ms)) {
      ASSERT_LT(clock_now(), end);
    }
  }

  uint64_t huge_pages_of_daemon(Extent extent) {
    await_collapses();
    return huge_pages_around(bytes_of(extent));
  }

  uint64_t bytes_held() const {
    struct stat file {};
    fstat(arena_.descriptor(), &file);
    return file.st_blocks * 512;
  }

  Arena arena_ = std::move(*Arena::create());
  std::shared_ptr<ClientMemory> daemon_view_ = *ClientMemory::map(arena_.descriptor());
};

TEST_F(PageCollapserTest, ASecondUseGivesBothSidesHugePagesAndNoMoreMemory) {
  constexpr uint64_t kBytes = 9 * kMebibyte;
  auto* const buffer = static_cast<std::byte*>(*arena_.allocate(kBytes));
  std::fill_n(buffer, kBytes, std::byte{7});
  const Extent extent = **arena_.find(buffer, kBytes);
  const uint64_t pages =
      (extent.offset + kBytes) / kHugePageBytes - divide_up(extent.offset, kHugePageBytes);
  const uint64_t held = bytes_held();
  use(extent, 2);
  EXPECT_EQ(huge_pages_of_daemon(extent), pages);
  EXPECT_EQ(huge_pages_around({buffer, kBytes}), pages);
  EXPECT_EQ(bytes_held(), held + kBytesOfAWait);

  ASSERT_TRUE(arena_.free(buffer).ok());
  EXPECT_EQ(bytes_held(), held + kBytesOfAWait - kBytes);
}

TEST_F(PageCollapserTest, OneUseIsNotEnough) {
  const Extent extent = borrow_filled(2);
  use(extent, 1);
  EXPECT_EQ(huge_pages_of_daemon(extent), 0);
}

TEST_F(PageCollapserTest, HolesStayAndPagesAreTriedAgainOnceTheyHaveNone) {
  const Extent extent = borrow(3);
  for (uint64_t at = 0; at < extent.bytes; at += kMebibyte) bytes_of(extent)[at] = std::byte{7};
  const uint64_t held = bytes_held();
  use(extent, 2);
  await_collapses();
  EXPECT_EQ(bytes_held(), held + kBytesOfAWait);

  std::ranges::fill(bytes_of(extent), std::byte{7});
  use(extent, 14);
  EXPECT_EQ(huge_pages_of_daemon(extent), 3);
}

TEST_F(PageCollapserTest, APageWaitsWhileAnyOfItsBytesAreLent) {
  const Extent extent = borrow_filled(1);
  const Extent last_byte{extent.offset + extent.bytes - 1, 1};
  arena_.note_lent(last_byte);
  use(extent, 2);
  EXPECT_EQ(huge_pages_of_daemon(extent), 0);
  arena_.note_returned(last_byte);
  EXPECT_EQ(huge_pages_of_daemon(extent), 1);
}

TEST_F(PageCollapserTest, HugePagesAreWithdrawnFromAFrozenDaemonLikeOthers) {
  constexpr uint64_t kBytes = 8 * kMebibyte;
  const std::span buffer(static_cast<std::byte*>(*arena_.allocate(kBytes)), kBytes);
  std::ranges::fill(buffer, std::byte{7});
  const Extent whole = **arena_.pin(buffer.data(), kBytes);
  use(whole, 2);
  ASSERT_GE(huge_pages_of_daemon(whole), 3);

  const Extent input{whole.offset, kBytes / 2};
  const Extent output{whole.offset + input.bytes, kBytes / 2};
  arena_.withdraw({.inputs = {input}, .outputs = {output}});
  EXPECT_EQ(std::ranges::count(buffer.first(input.bytes), std::byte{7}), input.bytes);
  std::ranges::fill(buffer, std::byte{8});
  std::ranges::fill(bytes_of(output), std::byte{9});
  EXPECT_EQ(std::ranges::count(bytes_of(input), std::byte{7}), input.bytes);
  EXPECT_EQ(std::ranges::count(buffer, std::byte{8}), kBytes);
}

TEST_F(PageCollapserTest, WritesMeanwhileAreKeptAndFreedBuffersLeaveNoPages) {
  constexpr uint64_t kBytes = 8 * kMebibyte;
  const uint64_t held = bytes_held();
  for (uint64_t round = 0; round < 40; ++round) {
    const std::span words(static_cast<uint64_t*>(*arena_.allocate(kBytes)), kBytes / 8);
    std::ranges::fill(words, 1);
    use(**arena_.find(words.data(), kBytes), 2);
    const uint64_t passes = round % 4;
    for (uint64_t pass = 0; pass < passes; ++pass) {
      for (uint64_t& word : words) ++word;
    }
    ASSERT_TRUE(passes == 0 || std::cmp_equal(std::ranges::count(words, 1 + passes), words.size()));
    ASSERT_TRUE(arena_.free(words.data()).ok());
    ASSERT_EQ(bytes_held(), held);
  }
}

}  // namespace
}  // namespace weft::clients::page_collapser_test
