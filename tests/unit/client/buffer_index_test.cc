#include "client/buffer_index.h"

#include <gtest/gtest.h>

#include <ctime>
#include <map>
#include <random>

namespace weft::clients::buffer_index_test {
namespace {

TEST(BufferIndexTest, AgreesWithALookAtEveryBuffer) {
  std::vector<std::byte> memory(1 << 14);
  std::mt19937 random(1);
  const auto draw = [&] {
    const size_t bytes = 1 + random() % (size_t{1} << random() % 10);
    return std::span(memory).subspan(random() % (memory.size() - bytes) / 8 * 8, bytes);
  };
  BufferIndex index;
  std::map<uint64_t, Buffers> all;
  for (uint64_t place = 100; place < 20'000; ++place) {
    index.add(all[place] = Buffers(draw()), place);
    if (all.size() > 100) {
      index.remove(all.begin()->second, all.begin()->first);
      all.erase(all.begin());
    }
    const std::span<std::byte> sought = draw();
    const uint64_t before = place + 1 - random() % 100;
    const bool expected = std::any_of(all.begin(), all.lower_bound(before), [&](const auto& each) {
      const std::span<std::byte> held = each.second.hulls().front();
      return held.begin() < sought.end() && sought.begin() < held.end();
    });
    ASSERT_EQ(index.find_before(Buffers(sought), before) != 0, expected) << place;
  }
}

// Otherwise ranks that exchange the edges of a matrix would each wait to receive before they sent.
TEST(BufferIndexTest, ColumnsOfAMatrixAreApartButCrossItsRows) {
  std::array<std::byte, 100> matrix{};
  const auto column = [&](int number) {
    const weft_axis down{.count = 10, .stride = 10};
    Buffers buffers;
    buffers.append(&matrix[number], 1, {&down, 1});
    return buffers;
  };
  const Buffers received = column(3);
  BufferIndex index;
  index.add(received, 1);
  EXPECT_FALSE(index.find_before(column(4), 2));
  EXPECT_TRUE(index.find_before(Buffers(std::span(matrix).subspan(50, 10)), 2));
}

TEST(BufferIndexTest, AColumnIsFoundAmongThousandsAboutAsQuicklyAsARow) {
  constexpr ptrdiff_t kCount = 20'000;
  std::vector<std::byte> matrix(4 * kCount);
  const auto time_on_a_core = [&](ptrdiff_t apart, ptrdiff_t stride) {
    const std::clock_t began = std::clock();
    const weft_axis down{.count = 4, .stride = stride};
    BufferIndex index;
    for (ptrdiff_t number = 0; number < kCount; ++number) {
      Buffers buffers;
      buffers.append(&matrix[number * apart], 1, {&down, 1});
      index.add(buffers, 1 + number);
      EXPECT_EQ(index.find_before(buffers, 1 + kCount), 1 + number);
    }
    return std::clock() - began;
  };
  EXPECT_LT(time_on_a_core(1, kCount), 20 * time_on_a_core(4, 1) + 3 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace weft::clients::buffer_index_test
