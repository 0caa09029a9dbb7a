#include "client/buffers.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <array>
#include <numeric>

#include "core/base/random.h"

namespace weft::clients {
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

}  // namespace
}  // namespace weft::clients
