#include "core/health/dead_link_log.h"

#include <gtest/gtest.h>

namespace weft::dead_link_log_test {
namespace {

TEST(DeadLinkLog, RecallsALinkAcrossRestartsUntilThereIsNewsOrItIsOld) {
  std::vector<uint64_t> words(16 * RecordTable::kRowWords);
  RecordTable table(words, 1);
  const Instant now;
  const Link port{NodeId::host(0), NodeId::leaf(0)};
  const std::vector<LinkState> dead{{.link = port, .condition = Condition::kBlackholed}};
  const std::vector<LinkState> healed{{.link = port}};
  DeadLinkLog(table, now).expire(dead, now);
  DeadLinkLog(table, now).expire({}, now + 1s);

  DeadLinkLog third(table, now);
  ASSERT_EQ(third.recall({}).size(), 1);
  EXPECT_EQ(third.recall({})[0].link, port);
  EXPECT_TRUE(third.recall(healed).empty());
  third.expire({}, third.deadline());
  EXPECT_FALSE(third.recalls_any());
  EXPECT_FALSE(DeadLinkLog(table, now).recalls_any());
}

}  // namespace
}  // namespace weft::dead_link_log_test
