#include "client/buffers.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <set>

#include "core/base/random.h"

namespace weft::clients::buffers_test {
namespace {

using Bytes = std::vector<std::byte>;

// Views of up to three axes, in any order and direction. Returns the address of each byte.
std::vector<std::byte*> append_view(Buffers& buffers, std::byte* data, Random& random) {
  const uint64_t row_bytes = 1 + random.below(9);
  std::vector<weft_axis> axes(random.below(4));
  auto reach = static_cast<ptrdiff_t>(row_bytes);
  for (weft_axis& axis : axes) {
    reach += random.chance(0.5) ? 0 : 3;
    axis = {1 + random.below(4), random.chance(0.3) ? -reach : reach};
    reach *= static_cast<ptrdiff_t>(axis.count);
  }
  random.shuffle(axes);
  EXPECT_TRUE(buffers.append(data, row_bytes, axes));

  std::vector<std::byte*> addresses = {data};
  axes.push_back({row_bytes, 1});
  for (const auto [count, stride] : axes) {
    for (std::byte* start : std::exchange(addresses, {})) {
      for (size_t step = 0; step < count; ++step, start += stride) addresses.push_back(start);
    }
  }
  return addresses;
}

TEST(Buffers, CopyAnyStretchOfAnyViews) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    Bytes memory(16'000);
    for (std::byte& byte : memory) byte = static_cast<std::byte>(random.next());
    Buffers buffers;
    std::vector<std::byte*> addresses;
    for (const size_t middle : {10'000, 2000, 6000}) {
      std::ranges::copy(append_view(buffers, &memory[middle], random),
                        std::back_inserter(addresses));
    }
    ASSERT_EQ(buffers.bytes(), addresses.size());

    const uint64_t offset = random.below(addresses.size());
    Bytes flat(random.below(addresses.size() - offset + 1));
    ASSERT_TRUE(buffers.read(offset, flat));
    Bytes expected = memory;
    for (size_t at = 0; at < flat.size(); ++at) {
      ASSERT_EQ(flat[at], *addresses[offset + at]) << seed;
      expected[addresses[offset + at] - memory.data()] = flat[at] = ~flat[at];
    }
    ASSERT_TRUE(buffers.write(offset, flat));
    ASSERT_TRUE(memory == expected) << seed;
  }
}

TEST(Buffers, OverlapOnlyIfTheyShareBytes) {
  std::array<std::byte, 100> memory{};
  const auto tens_from = [&](std::initializer_list<int> starts) {
    Buffers buffers;
    for (const int start : starts) buffers.append(&memory[start], 10, {});
    return buffers;
  };
  EXPECT_FALSE(tens_from({40, 0, 20}).overlap(tens_from({50, 10, 30})));
  EXPECT_TRUE(tens_from({40, 0, 20}).overlap(tens_from({50, 10, 31})));
  EXPECT_TRUE(tens_from({9}).overlap(tens_from({50, 0})));
  EXPECT_FALSE(tens_from({}).overlap(tens_from({0})));
  EXPECT_TRUE(tens_from({0, 10}).is_one_row());
}

TEST(Buffers, RefuseMemoryThatCannotBeUsed) {
  constexpr size_t kSize = 1 << 17;
  void* const pages = mmap(nullptr, kSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const Buffers buffers({static_cast<std::byte*>(pages), kSize});
  Bytes flat(kSize);
  EXPECT_TRUE(buffers.read(0, flat));
  EXPECT_FALSE(buffers.write(0, flat));
  mprotect(static_cast<char*>(pages) + kSize / 2, kSize / 2, PROT_NONE);
  EXPECT_FALSE(buffers.read(0, flat));
  munmap(pages, kSize);
}

TEST(Buffers, RefuseOneBadPageAnywhereInALargeRow) {
  constexpr size_t kSize = 2 << 20;
  const size_t page = sysconf(_SC_PAGESIZE);
  Bytes flat(kSize);
  for (const size_t bad : {size_t{0}, 3 * page, kSize / 2, kSize - 2 * page, kSize - page}) {
    auto* const pages = static_cast<std::byte*>(
        mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    const Buffers buffers({pages, kSize});
    EXPECT_TRUE(buffers.write(0, flat) && buffers.read(0, flat));
    mprotect(pages + bad, page, PROT_READ);
    EXPECT_TRUE(buffers.read(0, flat)) << bad;
    EXPECT_FALSE(buffers.write(0, flat)) << bad;
    mprotect(pages, kSize, PROT_READ);
    EXPECT_FALSE(buffers.write(0, flat));
    mprotect(pages + bad, page, PROT_NONE);
    EXPECT_FALSE(buffers.read(0, flat)) << bad;
    munmap(pages + bad, page);
    EXPECT_FALSE(buffers.read(0, flat)) << bad;
    munmap(pages, kSize);
  }
}

TEST(Buffers, RefuseAGuardPageAnywhereInALargeRow) {
  constexpr int kInstallGuard = 102;  // MADV_GUARD_INSTALL, which older headers lack.
  constexpr size_t kSize = 20 << 20;
  const size_t page = sysconf(_SC_PAGESIZE);
  Bytes flat(kSize - 32);
  for (const size_t bad : {size_t{0}, 3 * page, kSize / 2, size_t{16 << 20}, kSize - page}) {
    auto* const pages = static_cast<std::byte*>(
        mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    const Buffers buffers({pages + 16, flat.size()});
    EXPECT_TRUE(buffers.write(0, flat));
    const bool is_guarded = madvise(pages + bad, page, kInstallGuard) == 0;
    EXPECT_NE(buffers.read(0, flat), is_guarded) << bad;
    EXPECT_NE(buffers.write(0, flat), is_guarded) << bad;
    munmap(pages, kSize);
    if (!is_guarded) GTEST_SKIP() << "guard pages need Linux 6.13";
  }
}

TEST(Buffers, RefuseALargeRowThatPassesTheEndOfItsFile) {
  constexpr size_t kSize = 2 << 20;
  const int file = memfd_create("row", 0);
  ASSERT_EQ(ftruncate(file, kSize), 0);
  void* const pages = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  const Buffers buffers({static_cast<std::byte*>(pages), kSize});
  Bytes flat(kSize);
  EXPECT_TRUE(buffers.write(0, flat));
  ASSERT_EQ(ftruncate(file, kSize / 4 * 3), 0);
  EXPECT_FALSE(buffers.read(0, flat));
  munmap(pages, kSize);
  close(file);
}

TEST(Buffers, RefuseAHoleUnderAnyRowButNotOneBetweenRows) {
  const ptrdiff_t page = sysconf(_SC_PAGESIZE);
  auto* const pages = static_cast<std::byte*>(
      mmap(nullptr, 5 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(pages + 3 * page, page, PROT_NONE);
  for (const ptrdiff_t stride : {ptrdiff_t{8}, page, 2 * page, 3 * page, -page, -2 * page}) {
    const weft_axis axis{static_cast<size_t>(4 * page / std::abs(stride) + 1), stride};
    Buffers buffers;
    buffers.append(pages + (stride < 0 ? 4 * page : 0), 4, {&axis, 1});
    Bytes flat(buffers.bytes());
    EXPECT_EQ(buffers.read(0, flat), std::abs(stride) == 2 * page) << stride;
    EXPECT_EQ(buffers.write(0, flat), std::abs(stride) == 2 * page) << stride;
  }
  munmap(pages, 5 * page);
}

TEST(Buffers, ColumnsOfAnyLengthAreToldApart) {
  std::array<std::byte, 64> memory{};
  const auto column = [&](int start, size_t rows) {
    const weft_axis axis{rows, 12};
    Buffers buffers;
    buffers.append(&memory[start], 4, {&axis, 1});
    return buffers;
  };
  for (int start = 0; start < 24; ++start) {
    const bool shares = start % 12 < 4 || start % 12 > 8;
    const size_t rows = shares ? 3 : size_t{1} << 24;
    EXPECT_EQ(column(0, rows).share_bytes_with(column(start, rows)), shares) << start;
    EXPECT_EQ(column(start, rows).share_bytes_with(column(0, rows)), shares) << start;
  }
}

TEST(BuffersTest, SharingAgreesWithAListOfAllBytes) {
  Bytes memory(1 << 16);
  Random random(2);
  int shared = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::array<Buffers, 2> buffers;
    std::array<std::set<std::byte*>, 2> bytes;
    for (const int side : {0, 1, round % 2}) {
      const auto added = append_view(buffers[side], &memory[30'000 + random.below(200)], random);
      bytes[side].insert(added.begin(), added.end());
    }
    const bool expected =
        std::ranges::any_of(bytes[0], [&](std::byte* each) { return bytes[1].contains(each); });
    ASSERT_EQ(buffers[0].share_bytes_with(buffers[1]), expected) << round;
    shared += expected ? 1 : 0;
  }
  EXPECT_GT(shared, 2000);
  EXPECT_LT(shared, 18'000);
}

// To list the rows of these would take terabytes.
TEST(BuffersTest, BlocksOfATransposedArrayAreComparedWithoutListingThem) {
  constexpr ptrdiff_t kSide = 12'000;
  std::array<std::byte, 4 * kSide> column{};
  const auto block = [&](size_t first_row, ptrdiff_t step) {
    const auto taken = static_cast<size_t>(kSide / step);
    const std::array<weft_axis, 3> axes{
        {{500, 4}, {taken, 4 * kSide * step}, {taken, 4 * kSide * kSide * step}}};
    Buffers buffers;
    buffers.append(&column[4 * first_row], 4, axes);
    return buffers;
  };
  for (const ptrdiff_t step : {1, 3}) {
    EXPECT_FALSE(block(0, 2).share_bytes_with(block(500, step)));
    EXPECT_TRUE(block(0, 2).share_bytes_with(block(499, step)));
  }
}

}  // namespace
}  // namespace weft::clients::buffers_test
