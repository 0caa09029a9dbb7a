#include "client/address_space.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace weft::clients::address_space_test {
namespace {

TEST(AddressSpaceTest, StretchesNeverOverlapAndNoGapIsLost) {
  constexpr uint64_t kBytes = uint64_t{3} << 30;
  AddressSpace space(100, kBytes);
  std::map<uint64_t, uint64_t> ends{{0, 100}, {kBytes, kBytes}};
  const auto widest_gap = [&] {
    uint64_t widest = 0;
    for (auto next = std::next(ends.begin()); next != ends.end(); ++next) {
      widest = std::max(widest, next->first - std::prev(next)->second);
    }
    return widest;
  };
  Random random(1);
  int refused = 0;
  for (int round = 0; round < 10'000; ++round) {
    const uint64_t bytes = 1 + random.below(uint64_t{1} << random.below(27));
    if (const std::optional<uint64_t> offset = space.take(bytes)) {
      const auto next = ends.upper_bound(*offset);
      ASSERT_TRUE(std::prev(next)->second <= *offset && *offset + bytes <= next->first);
      ends[*offset] = *offset + bytes;
    } else {
      ASSERT_LT(widest_gap(), bytes);
      ++refused;
    }
    const auto freed = ends.upper_bound(random.below(kBytes));
    if (freed->first == kBytes || random.chance(0.6)) continue;
    space.give_back(freed->first);
    ends.erase(freed);
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace weft::clients::address_space_test
