// What hosts report when they cannot report everything, and what the controller makes of it.

#include <gmock/gmock.h>

#include "core/control/diagnosis.h"
#include "core/control/scoped_reports.h"
#include "unit/node/management_network.h"

namespace weft::report_scope_test {
namespace {

constexpr Shape kShape{.leaves = 32, .spines = 32, .hosts_per_leaf = 16};

std::vector<LinkState> dead_uplinks(int count) {
  std::vector<LinkState> states;
  for (int index = 0; index < count; ++index) {
    states.push_back({.link = Link::up(index % 32, index / 32),
                      .version = 1,
                      .condition = Condition::kBlackholed});
  }
  return states;
}

class SharesTest : public testing::Test {
 protected:
  void start(const std::vector<LinkState>& states, int step = 1) {
    for (int host = 0; host < kShape.hosts(); host += step) {
      network.nodes[NodeId::host(host)].adds_to_report = [=](pb::Telemetry& out) {
        report_links(
            states, host, [](Link) { return 0s; }, out);
      };
      network.start(NodeId::host(host));
    }
    network.run_for(3s);
    network.largest = 0;
    network.term().refresh(network.now);
    network.settle(NodeId::controller());
    network.run_for(10ms);
  }

  void SetUp() override {
    network.settings.polls_switches = false;
    network.start_controller(store);
  }

  MemoryControlStore store{ControlStore::kNewFabric};
  ManagementNetwork network{kShape};
};

TEST_F(SharesTest, EveryLinkIsReportedInOrdinaryPacketsThoughMostHostsAreDead) {
  start(dead_uplinks(500), /*step=*/3);
  EXPECT_EQ(network.term().telemetry().links().size(), 500);
  EXPECT_LT(network.largest, 1400);
}

TEST_F(SharesTest, WhatAllHostsHaveForgottenIsForgotten) {
  start(dead_uplinks(500));
  start({});
  EXPECT_THAT(network.term().telemetry().links(), testing::IsEmpty());
}

TEST_F(SharesTest, AReportThatIsCutSaysSo) {
  start(dead_uplinks(1000), /*step=*/kShape.hosts());
  const size_t missing = 1000 - network.term().telemetry().links().size();
  EXPECT_THAT(
      diagnose(network.term(), network.now),
      testing::Contains(testing::Field(
          &Problem::text, testing::HasSubstr(std::to_string(missing) + " more faulty links"))));
}

TEST(TrafficSample, GivesEachLinkItsOwnOnAverageAndABusyOneExactly) {
  constexpr int kHosts = 4000;
  std::vector<uint64_t> sums(1000);
  for (int host = 0; host < kHosts; ++host) {
    TrafficCounts counts = {{0, 100000}};
    for (uint32_t link = 1; link < sums.size(); ++link) counts.emplace_back(link, 1000 + link);
    sample_traffic(counts, 200, host);
    ASSERT_LE(counts.size(), 200);
    for (const auto& [link, bytes] : counts) sums[link] += bytes;
  }
  EXPECT_EQ(sums[0], uint64_t{100000} * kHosts);
  for (uint32_t link = 1; link < sums.size(); ++link) {
    ASSERT_NEAR(static_cast<double>(sums[link]) / kHosts / (1000 + link), 1, 0.2) << link;
  }
}

TEST(TrafficMeter, ReportsAgainWhatTheControllerMissed) {
  TrafficMeter meter({.shape = kShape, .polls_switches = false});
  Burst burst;
  burst.assign_if_any(
      Packet{.segments = {{NodeId::leaf(0), NodeId::spine(0), NodeId::leaf(1), NodeId::host(16)}}});
  const auto packets_reported = [&](uint64_t seen) {
    meter.count(burst);
    pb::Telemetry report;
    report.mutable_scope()->set_most_traffic_links(10);
    report.mutable_scope()->set_traffic_seen(seen);
    meter.report(report);
    return report.traffic_bytes(0) / burst.link_bytes();
  };
  EXPECT_EQ(packets_reported(0), 1);
  EXPECT_EQ(packets_reported(1), 1);
  EXPECT_EQ(packets_reported(1), 2);
  EXPECT_EQ(packets_reported(1), 3);
  EXPECT_EQ(packets_reported(4), 1);
}

TEST(PollWindow, PollsGoAsFastAsTheyAreAnsweredButNoFaster) {
  ManagementNetwork network({.leaves = 64, .spines = 2, .hosts_per_leaf = 32});
  network.settings.management_stall = 100ms;
  network.settings.polls_switches = false;
  MemoryControlStore store{ControlStore::kNewFabric};
  network.start_controller(store);
  network.run_for(20ms);
  EXPECT_LE(network.messages, 512);

  network.start_nodes();
  network.run_for(2s);
  ASSERT_TRUE(network.drain("spine0"));
  network.run_for(20ms);
  EXPECT_TRUE(network.controller().state().is_up(2048));
}

}  // namespace
}  // namespace weft::report_scope_test
