#include "core/health/link_table.h"

#include <gtest/gtest.h>

#include "core/topology/planner.h"

namespace weft::link_table_test {
namespace {

// Or the two would send each other their tables for ever.
TEST(LinkTable, AfterACableIsRemovedItAgreesWithOneThatNeverHeardOfIt) {
  const Settings settings{.shape = {2, 2, 1}, .link_rate = Rate::from_bits_per_second(1e9)};
  const Timing timing(settings);
  Observer observer;
  LinkTable old(timing, NodeId::host(0), observer);
  LinkTable fresh(timing, NodeId::host(1), observer);
  old.judge({.link = Link::up(0, 0), .condition = Condition::kBlackholed}, Instant());
  fresh.merge(old.judge({.link = Link::up(0, 1), .condition = Condition::kLossy}, Instant()),
              Instant());

  Topology topology = Topology::fully_cabled(settings.shape);
  topology.remove_cable(NodeId::leaf(0), NodeId::spine(0));
  old.keep_only(make_plan(topology, settings.shape).paths_of(0, settings.shape));
  EXPECT_FALSE(old.has_failed(Link::up(0, 0)));
  EXPECT_TRUE(old.has_failed(Link::up(0, 1)));
  EXPECT_EQ(old.digest(), fresh.digest());
}

TEST(LinkTable, ALongerProbationIsNewsOnceAndOnlyOfALossyLink) {
  const Settings settings{.shape = {2, 2, 1}, .link_rate = Rate::from_bits_per_second(100e9)};
  const Timing timing(settings);
  Observer observer;
  LinkTable table(timing, NodeId::host(0), observer);
  const LinkState lossy = table.judge({.link = Link::up(0, 0), .condition = Condition::kLossy}, {});
  const Duration wanted = 5 * timing.probation(lossy);
  const std::optional<LinkState> news = table.lengthen_probation(lossy.link, wanted, {});
  ASSERT_TRUE(news && news->supersedes(lossy));
  EXPECT_GE(timing.probation(*news), wanted);
  EXPECT_FALSE(table.lengthen_probation(lossy.link, wanted, {}));
  EXPECT_FALSE(table.lengthen_probation(Link::up(0, 1), wanted, {}));
}

}  // namespace
}  // namespace weft::link_table_test
