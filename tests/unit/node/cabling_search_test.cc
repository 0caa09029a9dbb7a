// The controller and every host of a backup's plan are restored. Only the hosts that were added
// later, which the controller does not poll, hold the cabling that added them.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/control/diagnosis.h"
#include "unit/node/management_network.h"

namespace weft::cabling_search_test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kController = NodeId::controller();
constexpr NodeId kFirst = NodeId::host(0);
constexpr NodeId kAdded = NodeId::host(1);

class CablingSearchTest : public testing::Test {
 protected:
  // It has the hosts below that number.
  Topology cabling(uint32_t version, int hosts, const std::string& spine = "spine") const {
    Topology topology = Topology::fully_cabled(network->settings.shape);
    for (const NodeId host : topology.hosts()) {
      if (host.index() >= hosts) topology.remove_node(host);
    }
    topology.set_label(NodeId::spine(0), {spine});
    topology.set_version({.origin = 7, .number = version});
    return topology;
  }

  void grow(int hosts, Shape room = {.leaves = 2, .spines = 2, .hosts_per_leaf = 2},
            uint64_t seed = 1) {
    network.emplace(room, seed);
    network->settings.management_stall = 100ms;
    network->topology = cabling(1, 1);
    store = MemoryControlStore(ControlStore::kNewFabric);
    network->start_controller(store);
    network->start(kFirst);
    network->run_for(2s);
    backup = {store, network->nodes[kFirst].disk};
    ASSERT_TRUE(apply(cabling(2, hosts)));
    for (int host = 1; host < hosts; ++host) network->start(NodeId::host(host));
    network->run_for(3s);
    ASSERT_TRUE(network->controller().state().is_up(hosts));
  }

  // Returns as soon as an `apply` would stop waiting.
  void restore() {
    std::tie(store, network->nodes[kFirst].disk) = backup;
    network->kill(kController);
    const std::set<NodeId> cut_off = std::exchange(network->cut_off, {kFirst});
    network->start(kFirst);
    network->run_for(1ms);
    network->cut_off = cut_off;
    network->start_controller(store);
    const Instant limit = network->now + 30s;
    while (network->term().is_searching_for_cablings(network->now)) {
      ASSERT_LT(network->now, limit);
      network->run_for(10ms);
    }
  }

  Status apply(const Topology& topology, bool force = false) {
    const Status status = network->term().set_topology(topology, force, network->now);
    network->settle(kController);
    network->run_for(1s);
    return status;
  }

  bool is_reported() {
    const std::vector<Problem> problems = diagnose(network->term(), network->now);
    return std::ranges::count(problems, "cabling", &Problem::subject) > 0;
  }

  // Those to the controller and those from it.
  std::pair<int, int> count_messages(Duration time) {
    std::pair<int, int> counts;
    network->tap = [&](const ControlMessage& message) {
      counts.first += message.to == kController;
      counts.second += message.from == kController;
    };
    network->run_for(time);
    network->tap = nullptr;
    return counts;
  }

  MemoryControlStore store;
  std::pair<MemoryControlStore, std::string> backup;
  std::optional<ManagementNetwork> network;
};

TEST_F(CablingSearchTest, ARunningHostsCablingIsBackBeforeAnyApply) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(seed);
    grow(2, {.leaves = 2, .spines = 2, .hosts_per_leaf = 2}, seed);
    network->jitter = 20ms;
    network->repeats = 0.2;
    if (seed % 2 == 0) network->start(kAdded);
    restore();
    EXPECT_EQ(network->term().topology(), cabling(2, 2));
    EXPECT_FALSE(apply(cabling(2, 1, "other")));
    EXPECT_TRUE(network->controller().state().is_up(2));
    EXPECT_FALSE(is_reported());
  }
}

TEST_F(CablingSearchTest, ItComesBackOverANetworkThatLosesAThird) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    grow(2, {.leaves = 2, .spines = 2, .hosts_per_leaf = 2}, seed);
    network->loss = 0.33;
    restore();
    network->run_for(30s);
    EXPECT_EQ(network->term().topology(), cabling(2, 2)) << seed;
  }
}

TEST_F(CablingSearchTest, AHostThatWakesLateIsReportedWhicheverCablingWins) {
  for (const uint32_t applied : {2, 3}) {
    grow(2);
    network->cut_off = {kAdded};
    restore();
    ASSERT_TRUE(apply(cabling(applied, 1, "other")));
    network->start_controller(store);
    network->cut_off = {};
    network->run_for(3s);
    EXPECT_TRUE(is_reported());
    EXPECT_EQ(count_messages(5s).second, 0) << "the loser is fetched once";
    ASSERT_TRUE(apply(cabling(4, 2)));
    network->run_for(3s);
    EXPECT_FALSE(is_reported());
    EXPECT_TRUE(network->controller().state().is_up(2));
  }
}

TEST_F(CablingSearchTest, AHigherVersionThatDisplacesAnApplyIsReportedAfterARestartToo) {
  for (const bool applies : {false, true}) {
    grow(2);
    backup = {store, network->nodes[kFirst].disk};
    for (const uint32_t version : {3, 5}) ASSERT_TRUE(apply(cabling(version, 3), /*force=*/true));
    network->start(NodeId::host(2));
    network->run_for(1s);
    network->kill(kAdded);
    network->nodes[kAdded].disk.clear();
    network->cut_off = {NodeId::host(2)};
    restore();
    if (applies) {
      ASSERT_TRUE(apply(cabling(3, 1, "other"), /*force=*/true));
    }
    network->start_controller(store);
    network->cut_off = {};
    network->run_for(3s);
    EXPECT_EQ(network->term().topology(), cabling(5, 3));
    EXPECT_EQ(is_reported(), applies);
  }
}

TEST_F(CablingSearchTest, OneAnnouncementHoldsUpAppliesEvenIfItsHostThenDies) {
  grow(2);
  ControlMessage announcement;
  network->tap = [&](const ControlMessage& message) {
    if (message.from == kAdded) announcement = message;
  };
  network->run_for(1s);
  network->tap = nullptr;
  network->kill(kAdded);
  restore();
  network->inject(announcement);
  network->run_for(5s);
  EXPECT_TRUE(is_reported());
  EXPECT_EQ(count_messages(5s).second, 0);
  EXPECT_FALSE(apply(cabling(2, 1, "other")));

  network->start(kAdded);
  network->run_for(3s);
  EXPECT_EQ(network->term().topology(), cabling(2, 2));
  EXPECT_FALSE(is_reported());
}

TEST_F(CablingSearchTest, ALateAnnouncementOfAReplacedCablingHoldsUpNothing) {
  grow(2);
  ControlMessage announcement;
  network->tap = [&](const ControlMessage& message) {
    if (message.from == kAdded) announcement = message;
  };
  network->run_for(1s);
  network->cut_off = {kAdded};
  restore();
  ASSERT_TRUE(apply(cabling(2, 2, "other")));

  // Its announcements are delayed until ordinary polls have given it the winner.
  network->tap = [&](const ControlMessage& message) {
    network->cut_off.clear();
    if (unwrap(message)->has_cabling_announcement()) network->cut_off = {kAdded};
  };
  network->run_for(5s);
  ASSERT_TRUE(network->controller().state().is_up(2));
  network->tap = nullptr;
  network->cut_off = {};
  network->inject(announcement);
  network->run_for(3s);
  EXPECT_FALSE(network->term().is_searching_for_cablings(network->now));
  EXPECT_EQ(count_messages(5s).second, 0);
  EXPECT_TRUE(apply(cabling(3, 2)));
}

TEST_F(CablingSearchTest, HostsThatAnnounceButHearNoPollAreReportedSteadily) {
  grow(4);
  network->tap = [&](const ControlMessage& message) {
    network->cut_off.clear();
    if (message.to.is_host() && (message.to != kFirst || message.from.is_host())) {
      network->cut_off = {message.to};
    }
  };
  restore();
  const size_t messages_before = network->messages;
  for (int look = 0; look < 1000; ++look) {
    network->run_for(10ms);
    ASSERT_TRUE(is_reported());
    ASSERT_FALSE(network->term().is_searching_for_cablings(network->now));
  }
  EXPECT_LE(network->messages - messages_before, 3 * 20 + 11) << "one poll a second";
  const Status refused = apply(cabling(2, 1, "other"));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("holds a version 2"));

  network->tap = nullptr;
  network->cut_off = {};
  network->run_for(3s);
  EXPECT_EQ(network->term().topology(), cabling(2, 4));
  EXPECT_FALSE(is_reported());
}

TEST_F(CablingSearchTest, AHostThatWasRemovedIsLeftAlone) {
  grow(2);
  ASSERT_TRUE(apply(cabling(3, 1), /*force=*/true));
  EXPECT_EQ(count_messages(5s).second, 0);
  network->start_controller(store);
  network->run_for(3s);
  EXPECT_EQ(network->term().topology(), cabling(3, 1));
  EXPECT_THAT(network->term().missing_cablings(), IsEmpty());
  EXPECT_FALSE(is_reported());
}

TEST_F(CablingSearchTest, TheLargestFabricAnnouncesEvenlyAndOneHostIsAsked) {
  constexpr int kHosts = 16384;
  grow(kHosts, {.leaves = 256, .spines = 4, .hosts_per_leaf = 64});
  int busiest = 0;
  for (int slice = 0; slice < 400; ++slice) busiest = std::max(busiest, count_messages(10ms).first);
  fmt::print("at most {} announcements in 10 ms\n", busiest);
  EXPECT_LT(busiest, 100);

  std::set<NodeId> asked;
  network->tap = [&](const ControlMessage& message) {
    if (message.may_be_elsewhere) asked.insert(message.to);
  };
  restore();
  EXPECT_THAT(asked, SizeIs(1));
  EXPECT_TRUE(network->controller().state().is_up(kHosts));
}

}  // namespace
}  // namespace weft::cabling_search_test
