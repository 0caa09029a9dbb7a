// How plans with many names are written, and how they reach hosts.

#include <gmock/gmock.h>

#include "core/base/hash.h"
#include "core/topology/planner.h"
#include "unit/node/management_network.h"

namespace weft::large_plan_test {
namespace {

constexpr NodeId kController = NodeId::controller();
constexpr NodeId kFirst = NodeId::host(0);
constexpr NodeId kSecond = NodeId::host(1);

std::string random_text(size_t size, Random& random) {
  constexpr std::string_view kLetters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  std::string text;
  while (text.size() < size) text += kLetters[random.below(kLetters.size())];
  return text;
}

Topology with_random_names(const Shape& shape) {
  Random random(1);
  Topology topology = Topology::fully_cabled(shape);
  topology.set_version({.origin = 7, .number = 1});
  for (const NodeId host : topology.hosts()) {
    topology.set_label(host, {random_text(kLongestName, random), "10.0.0.1", host.numbered_name()});
  }
  return topology;
}

class LargePlanTest : public testing::Test {
 protected:
  void start(const Shape& shape) {
    network.emplace(shape);
    network->topology = with_random_names(shape);
    network->tap = [this](const ControlMessage& message) { pages += unwrap(message)->has_page(); };
    network->start_controller(store);
    network->start(kFirst);
    network->run_for(200ms);
    ASSERT_TRUE(network->paths(0));
    pages_of_whole = std::exchange(pages, 0);
  }

  Status apply(Topology& next) {
    next.set_version({7, next.version().number + 1});
    const Status status = network->term().set_topology(next, /*force=*/true, network->now);
    network->settle(kController);
    network->run_for(10ms);
    return status;
  }

  MemoryControlStore store{ControlStore::kNewFabric};
  std::optional<ManagementNetwork> network;
  int pages = 0;
  int pages_of_whole = 0;
};

constexpr Shape kThousand{.leaves = 16, .spines = 8, .hosts_per_leaf = 64, .planes = 2};

TEST_F(LargePlanTest, TheMostHostsWithTheLongestNamesGetItFromEachOther) {
  start({.leaves = 128, .spines = 1, .hosts_per_leaf = 256});
  EXPECT_GT(pages_of_whole * kPlanPageBytes, 1500000);
  network->start(kSecond);  // It joins, and then loses its disk.
  for (int tries = 0; tries < 1000 && !network->paths(1); ++tries) network->run_for(5ms);
  network->kill(kSecond);
  network->nodes[kSecond].disk.clear();
  network->kill(kController);
  network->loss = 0.05;
  network->start(kSecond);
  for (int tries = 0; tries < 1000 && !network->paths(1); ++tries) {
    network->nodes[kSecond].client->suggest_peer(0);
    network->run_for(5ms);
  }
  ASSERT_TRUE(network->paths(1));
  EXPECT_TRUE(network->paths(1)->labels == network->topology.labels());
}

TEST_F(LargePlanTest, OneThatNoHostWouldTakeIsRefused) {
  start(kThousand);
  Topology next = network->topology;
  next.set_label(kSecond, {"far", std::string(kLargestPlan, '1')});
  const Status applied = apply(next);
  ASSERT_FALSE(applied);
  EXPECT_THAT(applied.error().message, testing::HasSubstr("shorter names"));
  EXPECT_TRUE(network->term().topology() == network->topology);
}

TEST_F(LargePlanTest, OnlyWhatHasChangedIsSent) {
  start(kThousand);
  Topology next = network->topology;
  next.remove_node(NodeId::spine(0));
  ASSERT_TRUE(apply(next));
  EXPECT_EQ(std::exchange(pages, 0), 1);
  EXPECT_FALSE(network->paths(0)->has_link(Link::up(0, 0)));

  next.set_label(NodeId::host(700), {"renamed", "10.0.0.2", "host700"});
  ASSERT_TRUE(apply(next));
  EXPECT_LT(pages, pages_of_whole / 3);
  EXPECT_TRUE(network->paths(0)->labels == next.labels());
}

TEST_F(LargePlanTest, AHostsOwnFileSparesWhatIsTheSameButIsNeverBelieved) {
  start(kThousand);
  network->kill(kFirst);
  Topology own = network->topology;
  own.remove_node(NodeId::spine(0));
  network->start(kSecond);
  network->nodes[kSecond].client->expect_plan(write_plan(make_plan(own, kThousand), kThousand));
  network->run_for(200ms);
  EXPECT_EQ(pages, 1);
  ASSERT_TRUE(network->paths(1));
  EXPECT_TRUE(network->paths(1)->has_link(Link::up(0, 0)));
}

TEST_F(LargePlanTest, TheSameCablingInOtherBytesIsNoRival) {
  start(kThousand);
  SavedRecord record = *read_record(network->nodes[kFirst].disk, kThousand);
  pb::PathPlan unused;
  unused.set_cabling_version(1);
  record.plan += unused.SerializeAsString();
  record.config.plan_digest = hash_of(record.plan);
  network->kill(kFirst);
  network->nodes[kSecond].disk = write_record(record.config, record.plan, 0);
  network->start(kSecond);
  network->run_for(200ms);
  EXPECT_TRUE(network->term().poller().is_in_sync(kSecond));
  EXPECT_THAT(network->term().displaced_cablings(), testing::IsEmpty());
}

TEST(HeldPlan, GivesEachHostThePlannersPathsAndIsShared) {
  Topology topology = Topology::fully_cabled(kThousand);
  Random random(2);
  for (const auto [leaf, other] : topology.cables()) {
    if (random.chance(0.1)) topology.remove_cable(leaf, other);
  }
  const PathPlan plan = make_plan(topology, kThousand);
  const std::string bytes = write_plan(plan, kThousand);
  EXPECT_TRUE(read_plan(bytes, kThousand) == plan);
  const auto held = HeldPlan::read(bytes, kThousand, {});
  EXPECT_EQ(HeldPlan::read(bytes, kThousand, {}), held);
  for (const NodeId host : topology.hosts()) {
    ASSERT_TRUE(held->table.paths_of(host.index(), held->planes[1]) ==
                plan.paths_of(host.index(), kThousand, 1));
  }
}

TEST(HeldPlan, NamesThatCountUpwardsTakeUnderAByteEach) {
  Topology topology = Topology::fully_cabled(kThousand);
  for (int host = 0; host < kThousand.hosts(); ++host) {
    topology.set_label(NodeId::host(host),
                       {"gpu-" + std::to_string(1000 + host) + ".hall-b.example.com",
                        "10.0." + std::to_string(host / 256) + "." + std::to_string(host % 256)});
  }
  const std::string bytes = write_plan(make_plan(topology, kThousand), kThousand);
  EXPECT_LT(bytes.size(), kThousand.hosts());
  EXPECT_TRUE(read_plan(bytes, kThousand)->labels == topology.labels());
}

TEST(HeldPlan, TheCablesOfTheLargestFabricFitOnePage) {
  constexpr Shape kShape{.leaves = 128, .spines = 128, .hosts_per_leaf = 128, .planes = 4};
  EXPECT_LT(write_plan(make_plan(Topology::fully_cabled(kShape), kShape), kShape).size(),
            kPlanPageBytes);
}

}  // namespace
}  // namespace weft::large_plan_test
