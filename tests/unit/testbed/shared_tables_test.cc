#include "lab/testbed/nodes/shared_tables.h"

#include <gtest/gtest.h>

namespace weft::shared_tables_test {
namespace {

TEST(FaultEntry, CarriesEveryKeyOfALinksFaultToTheNodes) {
  const Fault fault{.kind = FaultKind::kLoss,
                    .links = {Link::up(1, 0)},
                    .at = 1ms,
                    .until = 2ms,
                    .share = 0.5,
                    .period = 3ms,
                    .delay = 4ms,
                    .over = 1500,
                    .by_size = true,
                    .burst = 5ms};
  EXPECT_TRUE(FaultEntry::of(fault, Instant{}).to_fault() == fault);
}

}  // namespace
}  // namespace weft::shared_tables_test
