#include "daemon/link_pacer.h"

#include <gtest/gtest.h>

namespace weft::link_pacer_test {
namespace {

// A byte takes a microsecond, and a lane may be 100 ms ahead of the link.
class LinkPacerTest : public testing::Test {
 protected:
  static constexpr Instant kNow{1h};

  LinkPacer first_{{.settings = {.link_rate = Rate::from_bits_per_second(8e6)}}, 100ms};
  LinkPacer second_ = first_.for_another_lane();
};

TEST_F(LinkPacerTest, LanesQueueBehindEachOther) {
  EXPECT_EQ(second_.take_link(300'000, kNow, kNow), kNow);
  EXPECT_EQ(first_.next_start(kNow, kNow), kNow);
  EXPECT_EQ(first_.take_link(1000, kNow, kNow), kNow + 300ms);
  EXPECT_EQ(first_.next_start(kNow, kNow), kNow + 201ms);
}

TEST_F(LinkPacerTest, ATrainThatOvertakesIsPacedByItselfAloneAndDelaysTheRest) {
  second_.take_link(300'000, kNow, kNow);
  EXPECT_EQ(first_.take_link_first(60'000, kNow, kNow), kNow);
  EXPECT_EQ(first_.next_start(kNow, kNow), kNow);
  first_.take_link_first(60'000, kNow, kNow);
  EXPECT_EQ(first_.next_start(kNow, kNow), kNow + 20ms);
  EXPECT_EQ(second_.next_departure(kNow), kNow + 420ms);
}

TEST(PolledLink, QueuesOnePacketIfFourWouldKeepDataOnAFailedLinkForLong) {
  for (const auto& [bits_per_second, packets] : {std::pair(20e6, 1), std::pair(10e9, 4)}) {
    ClusterPlan plan{.settings = {.link_rate = Rate::from_bits_per_second(bits_per_second)}};
    plan.settings.hop_delay = 0s;
    EXPECT_EQ(LinkPacer::for_a_lane_that_polls(plan, 0s).longest_queue(),
              packets * plan.settings.packet_time());
  }
}

}  // namespace
}  // namespace weft::link_pacer_test
