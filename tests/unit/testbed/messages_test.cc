#include "lab/testbed/messages.h"

#include <gtest/gtest.h>

namespace weft::testbed::messages_test {
namespace {

Prepared share(int group, uint64_t digest, double squares) {
  Prepared prepared;
  (*prepared.mutable_digests())[group] = digest;
  prepared.set_elements(3000);
  prepared.set_squares(squares);
  prepared.set_squares_of_one_rounding(1);
  return prepared;
}

uint64_t wrong_among(const Prepared& first, const Prepared& second) {
  Prepared all;
  merge_into(all, first);
  merge_into(all, second);
  return wrong_results(all);
}

TEST(Checks, NeedEqualBitsWithinEachGroup) {
  EXPECT_EQ(wrong_among(share(0, 5, 1), share(0, 5, 1)), 0);
  EXPECT_EQ(wrong_among(share(0, 5, 1), share(1, 6, 1)), 0);
  EXPECT_EQ(wrong_among(share(0, 5, 1), share(0, 6, 1)), 1);
}

TEST(Checks, JudgeTheErrorOfAllSharesTogether) {
  EXPECT_EQ(wrong_among(share(0, 5, 3), share(0, 5, 4.9)), 0);
  EXPECT_EQ(wrong_among(share(0, 5, 3), share(0, 5, 5.1)), 1);
}

}  // namespace
}  // namespace weft::testbed::messages_test
