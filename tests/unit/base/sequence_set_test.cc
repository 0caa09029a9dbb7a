#include "core/base/sequence_set.h"

#include <gtest/gtest.h>

#include <set>

#include "core/base/random.h"

namespace weft::sequence_set_test {
namespace {

TEST(SequenceSet, HoldsWhatWasAddedInTheFewestRuns) {
  constexpr uint64_t kNumbers = 200;
  for (const uint64_t base : {uint64_t{0}, UINT64_MAX - kNumbers + 1}) {
    Random random(base);
    SequenceSet set;
    std::set<uint64_t> expected;
    for (int round = 0; round < 150; ++round) {
      const uint64_t first = random.below(kNumbers);
      const uint64_t last = std::min(first + random.below(4), kNumbers - 1);
      set.add(base + first, base + last);
      for (uint64_t number = first; number <= last; ++number) expected.insert(number);
      size_t runs = 0;
      for (uint64_t number = 0; number < kNumbers; ++number) {
        ASSERT_EQ(set.contains(base + number), expected.contains(number));
        runs += expected.contains(number) && !expected.contains(number - 1);
      }
      ASSERT_EQ(set.runs().size(), runs);
    }
  }
}

}  // namespace
}  // namespace weft::sequence_set_test
