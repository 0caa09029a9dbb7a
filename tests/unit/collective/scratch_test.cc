#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "core/collective/builder.h"
#include "core/collective/memory_storage.h"

namespace weft::scratch_test {
namespace {

constexpr int kSlot = 8896;

TEST(Scratch, ALargePieceBeginsACacheLineAndSmallOnesLieTogether) {
  Builder builder(0, kSlot, Stripes());
  builder.allocate_scratch(kTokenBytes);
  EXPECT_EQ(builder.allocate_scratch(kTokenBytes).offset, kTokenBytes);
  EXPECT_EQ(builder.allocate_scratch(4 * kSlot + 8).offset, kCacheLine);
  EXPECT_EQ(builder.allocate_scratch(4 * kSlot).offset, 2 * kCacheLine + 4 * kSlot);
}

// So large a scratch is written past the caches, but for a slot that is not of whole lines.
TEST(Scratch, OperandsLandWholeInALargeOne) {
  const Shape shape{1, 1, 2};
  const Roster roster = *Roster::make(std::vector<HostId>{0, 1}, shape);
  const Schedule schedule{.scratch_bytes = 17 << 20};
  std::vector<std::byte> room(schedule.scratch_bytes + kCacheLine);
  const size_t to_line = -std::bit_cast<uintptr_t>(room.data()) % kCacheLine;
  const std::span scratch = std::span(room).subspan(to_line, schedule.scratch_bytes);
  const auto storage =
      MemoryStorage::make({.count = 0}, roster, 0, schedule, kSlot, {{{}}, scratch, {}});
  ASSERT_TRUE(storage) << storage.error().message;

  std::vector<uint32_t> numbers((kSlot + 100) / sizeof(uint32_t));
  std::iota(numbers.begin(), numbers.end(), 1);
  const std::span operand = std::as_bytes(std::span(numbers));
  const Range range{.length = operand.size(), .to = {.offset = kSlot, .buffer = Buffer::kScratch}};
  (*storage)->write(range, kSlot, 100, Payload::borrow(&operand[kSlot]));
  (*storage)->write(range, 0, kSlot, Payload::borrow(operand.data()));
  (*storage)->finish_writes();
  std::vector<std::byte> expected(4 * kSlot);
  std::ranges::copy(operand, &expected[kSlot]);
  EXPECT_TRUE(std::ranges::equal(scratch.first(expected.size()), expected));
}

}  // namespace
}  // namespace weft::scratch_test
