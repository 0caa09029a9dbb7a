// The controller and every host that answers are restored from a backup that is older than the
// other hosts' joining. Orders are then confirmed in two histories that know nothing of each other.

#include <gmock/gmock.h>

#include "core/control/diagnosis.h"
#include "unit/node/management_network.h"

namespace weft::parted_histories_test {
namespace {

using testing::IsEmpty;
using Names = std::set<std::string>;

constexpr Shape kRoom{.leaves = 3, .spines = 4, .hosts_per_leaf = 1};
constexpr NodeId kController = NodeId::controller();
constexpr NodeId kRestored = NodeId::host(0);
constexpr NodeId kLate1 = NodeId::host(1);
constexpr NodeId kLate2 = NodeId::host(2);

constexpr size_t kManyTerms = 16;  // As many as release 0.4.0 lists.

// Each letter names a spine.
Topology cabling(uint32_t version, std::string_view spines = "wxyz") {
  Topology topology = Topology::fully_cabled(kRoom);
  for (int spine = 0; spine < kRoom.spines; ++spine) {
    topology.set_label(NodeId::spine(spine), {std::string(1, spines[spine])});
  }
  topology.set_version({.origin = 7, .number = version});
  return topology;
}

// As release 0.3.1 would have written it, once that has been loaded.
std::string without_history(const std::string& bytes) {
  std::optional<SavedRecord> record = read_record(bytes, kRoom);
  if (!record) return bytes;
  pb::FabricConfig written;
  write_config(record->config, written);
  written.clear_drain_history();
  return write_record(*read_config(written, kRoom), record->plan, 0);
}

class Fabric {
 public:
  explicit Fabric(uint64_t seed = 1) : network(kRoom, seed) {
    network.topology = cabling(1);
    network.start_controller(store);
    network.start(kRestored);
    network.run_for(1s);
  }

  void back_up_and_grow() {
    backup_ = {store, network.nodes[kRestored].disk};
    network.start_nodes({kRestored});
    network.run_for(1s);
  }

  void restore() {
    network.cut_off = {kLate1, kLate2};
    std::tie(store, network.nodes[kRestored].disk) = backup_;
    network.kill(kController);
    network.start(kRestored);
    restart_controller();
  }

  // The controller is restored, and every host restarts on a disk that does not answer yet.
  void restore_beside_slow_disks() {
    store = backup_.first;
    network.kill(kController);
    for (const NodeId host : network.topology.hosts()) {
      slow_disks_[host] = std::exchange(network.nodes[host].disk, "");
      network.start(host);
    }
    restart_controller();
  }

  void let_disks_answer() {
    for (const auto& [host, saved] : slow_disks_) {
      ManagementNetwork::Node& node = network.nodes[host];
      node.client->restore(saved, network.now);
      node.disk = node.client->record();
      network.settle(host);
    }
    network.run_for(3s);
  }

  // Every node restarts, on a disk that a release up to 0.3.1 wrote last.
  void upgrade() {
    store = MemoryControlStore(without_history(*store.load()));
    network.kill(kController);
    for (const NodeId host : network.topology.hosts()) {
      network.nodes[host].disk = without_history(network.nodes[host].disk);
      if (network.nodes[host].is_running) network.start(host);
    }
    restart_controller();
  }

  void restart_controller(int times = 1) {
    for (int count = 0; count < times; ++count) {
      network.start_controller(store);
      network.run_for(3s);
    }
  }

  void confirm(const std::string& name, bool drained) {
    for (const NodeId spine : network.term().topology().spines()) {
      if (network.term().topology().label_of(spine).name != name) continue;
      ASSERT_TRUE(network.drain(spine.name(), drained, /*force=*/true));
    }
    await_confirmation();
  }

  void apply(const Topology& topology) {
    ASSERT_TRUE(network.term().set_topology(topology, /*force=*/true, network.now));
    network.settle(kController);
    await_confirmation();
  }

  // What is drained once all hosts answer.
  Names reunite() {
    network.cut_off = {};
    network.run_for(5s);
    EXPECT_TRUE(network.controller().state().is_up(kRoom.hosts()));
    const std::set<Drain>& drains = network.term().config().drains;
    for (int host = 0; host < kRoom.hosts(); ++host) {
      EXPECT_EQ(network.paths(host)->drained, links_of(drains, kRoom));
    }
    Names names;
    for (const Drain& drain : drains)
      names.insert(network.term().topology().label_of(drain.from).name);
    return names;
  }

  MemoryControlStore store{ControlStore::kNewFabric};
  ManagementNetwork network;

 private:
  void await_confirmation() {
    network.run_for(1s);
    ASSERT_THAT(network.term().hosts_behind(network.term().config().version), IsEmpty());
  }

  std::pair<MemoryControlStore, std::string> backup_;
  std::map<NodeId, std::string> slow_disks_;
};

// The parameter is how often the controller restarts in the lost history, and in the restored one.
class PartedHistoriesTest : public Fabric, public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  void begin_lost_history() {
    back_up_and_grow();
    restart_controller(std::get<0>(GetParam()));
  }

  Names end_restored_history() {
    restart_controller(std::get<1>(GetParam()));
    return reunite();
  }
};

INSTANTIATE_TEST_SUITE_P(EitherHasTheHigherEpoch, PartedHistoriesTest,
                         testing::Combine(testing::Values(0, 1, 3), testing::Values(0, 1)));

TEST_P(PartedHistoriesTest, TheDrainsAndUndrainsOfBothHold) {
  confirm("w", true);
  confirm("z", true);
  begin_lost_history();
  confirm("x", true);
  confirm("w", false);
  restore();
  confirm("y", true);
  confirm("z", false);
  EXPECT_EQ(end_restored_history(), (Names{"x", "y"}));
}

TEST_P(PartedHistoriesTest, ADrainReturnsFromDisksThatAnswerLate) {
  begin_lost_history();
  confirm("x", true);
  restore_beside_slow_disks();
  restart_controller(std::get<1>(GetParam()));
  let_disks_answer();
  EXPECT_EQ(reunite(), Names{"x"});
  network.run_for(3s);
  EXPECT_TRUE(network.is_quiet());
}

TEST_P(PartedHistoriesTest, ALateDisksCablingAndDrainsAreMergedWithWhatWasOrderedMeanwhile) {
  begin_lost_history();
  confirm("x", true);
  apply(cabling(2, "xyzw"));
  restore_beside_slow_disks();
  confirm("y", true);
  network.kill(kController);
  let_disks_answer();
  if (std::get<1>(GetParam()) > 0) network.start_nodes();
  restart_controller();
  EXPECT_EQ(reunite(), (Names{"x", "y"}));
  EXPECT_EQ(network.term().topology(), cabling(2, "xyzw"));
}

TEST_P(PartedHistoriesTest, ADrainIsNotLiftedByAnUndrainThatCameBeforeIt) {
  confirm("w", true);
  begin_lost_history();
  confirm("w", false);
  restore();
  confirm("w", true);
  EXPECT_EQ(end_restored_history(), Names{"w"});
}

TEST_P(PartedHistoriesTest, DrainsFollowTheirSpinesIntoTheRestoredHistorysCabling) {
  begin_lost_history();
  confirm("x", true);
  restore();
  confirm("y", true);
  apply(cabling(2, "xyzw"));
  EXPECT_EQ(end_restored_history(), (Names{"x", "y"}));
}

TEST_P(PartedHistoriesTest, DrainsFollowTheirSpinesIntoTheLostHistorysCabling) {
  begin_lost_history();
  confirm("x", true);
  apply(cabling(2, "xyzw"));
  restore();
  confirm("y", true);
  EXPECT_EQ(end_restored_history(), (Names{"x", "y"}));
}

TEST(PartedCablingsTest, TheOneThatIsDisplacedIsReportedUntilAnotherIsApplied) {
  for (const uint32_t lost_version : {1, 2, 3}) {
    Fabric fabric;
    const auto is_reported = [&fabric] {
      const std::vector<Problem> problems = diagnose(fabric.network.term(), fabric.network.now);
      return std::ranges::count(problems, "cabling", &Problem::subject) > 0;
    };
    fabric.back_up_and_grow();
    if (lost_version > 1) fabric.apply(cabling(lost_version, "wxya"));
    fabric.restore();
    fabric.apply(cabling(2, "wxyb"));
    fabric.reunite();
    EXPECT_EQ(is_reported(), lost_version > 1) << lost_version;
    fabric.apply(cabling(4, "wxyc"));
    fabric.reunite();
    EXPECT_FALSE(is_reported()) << lost_version;
  }
}

TEST(PartedCablingsTest, NoneIsAppliedWhileAHostOfThePlanIsUnheard) {
  Fabric fabric;
  fabric.back_up_and_grow();
  fabric.apply(cabling(2, "wxya"));
  fabric.restore();
  EXPECT_FALSE(
      fabric.network.term().set_topology(cabling(2, "wxyb"), /*force=*/false, fabric.network.now));
  fabric.reunite();
  EXPECT_EQ(fabric.network.term().topology(), cabling(2, "wxya"));
  EXPECT_THAT(fabric.network.term().displaced_cablings(), IsEmpty());
}

TEST(PartedCablingsTest, ARivalIsFoundAndRememberedAcrossRestarts) {
  for (const uint32_t forced_version : {2, 3}) {
    Fabric fabric;
    fabric.back_up_and_grow();
    fabric.apply(cabling(2, "wxya"));
    fabric.restore();
    fabric.apply(cabling(forced_version, "wxyb"));
    fabric.restart_controller();
    fabric.reunite();
    fabric.restart_controller();
    EXPECT_EQ(fabric.network.term().displaced_cablings().size(), 1) << forced_version;
  }
}

TEST_P(PartedHistoriesTest, HostsThatRestartDoNotTradeTheirHistoryForAPeers) {
  begin_lost_history();
  confirm("x", true);
  restore();
  confirm("y", true);
  apply(cabling(2));
  network.cut_off = {kController};
  network.start(kLate1);
  network.start(kLate2);
  network.run_for(3s);
  EXPECT_EQ(end_restored_history(), (Names{"x", "y"}));
}

TEST_P(PartedHistoriesTest, DrainsFromBeforeAnUpgradeAreMergedToo) {
  confirm("w", true);
  confirm("z", true);
  store = MemoryControlStore(without_history(*store.load()));
  restart_controller();
  begin_lost_history();
  confirm("x", true);
  confirm("w", false);
  restore();
  confirm("y", true);
  EXPECT_EQ(end_restored_history(), (Names{"x", "y", "z"}));
}

TEST(DrainHistoryTest, AnUpgradeAfterTheBackupLosesNoDrain) {
  for (const bool has_later_orders : {false, true}) {
    Fabric fabric;
    fabric.back_up_and_grow();
    fabric.confirm("x", true);
    fabric.store = MemoryControlStore(without_history(*fabric.store.load()));
    fabric.restart_controller();
    if (has_later_orders) fabric.confirm("z", true);
    fabric.restore();
    fabric.restart_controller(2);
    fabric.confirm("y", true);
    EXPECT_EQ(fabric.reunite(), (has_later_orders ? Names{"x", "y", "z"} : Names{"x", "y"}));
  }
}

TEST(DrainHistoryTest, ManyTermsAfterTheRestoreLoseNoDrain) {
  Fabric fabric;
  fabric.back_up_and_grow();
  fabric.confirm("x", true);
  fabric.restore();
  for (size_t term = 0; term <= kManyTerms; ++term) {
    fabric.restart_controller();
    fabric.confirm("y", true);
  }
  EXPECT_EQ(fabric.reunite(), (Names{"x", "y"}));
}

// Each history drains a spine of its own, between any number of terms that drain another.
TEST(DrainHistoryTest, NoDrainIsLostHoweverLongOrOldTheHistoriesAre) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Fabric fabric(seed);
    ManagementNetwork& network = fabric.network;
    Random random(seed);
    const auto pass_terms = [&] {
      for (auto left = random.below(random.chance(0.5) ? 3 : 3 * kManyTerms); left > 0; --left) {
        fabric.restart_controller();
        fabric.confirm("z", true);
      }
    };
    const bool is_backup_old = random.chance(0.5);
    const uint64_t recabled = random.below(3);
    fabric.confirm("z", true);
    if (is_backup_old) fabric.store = MemoryControlStore(without_history(*fabric.store.load()));
    if (is_backup_old) network.nodes[kRestored].disk = *fabric.store.load();
    fabric.back_up_and_grow();
    pass_terms();
    fabric.confirm("x", true);
    if (recabled == 1) fabric.apply(cabling(2, "xyzw"));
    if (is_backup_old) fabric.upgrade();
    pass_terms();

    fabric.restore();
    pass_terms();
    fabric.confirm("y", true);
    if (recabled == 2) fabric.apply(cabling(2, "xyzw"));
    pass_terms();

    if (random.chance(0.3)) {  // The late hosts meet their peer first.
      network.cut_off = {kController};
      network.start_nodes({kRestored});
      network.run_for(3s);
    }
    if (random.chance(0.5)) {  // A new term hears them first.
      network.cut_off = {kRestored};
      if (random.chance(0.5)) fabric.store = {};
      fabric.restart_controller();
    }
    EXPECT_EQ(fabric.reunite(), (Names{"x", "y", "z"}));
  }
}

TEST(PartedCablingsTest, ARivalIsReportedAfterManyAppliesAndWithoutTheControllersDisk) {
  for (const bool is_lost_one_longer : {false, true}) {
    Fabric fabric;
    const auto apply_versions = [&fabric](bool are_many, std::string_view spines) {
      for (uint32_t version = 2; version <= (are_many ? 40U : 2U); ++version) {
        fabric.apply(cabling(version, spines));
      }
    };
    fabric.back_up_and_grow();
    apply_versions(is_lost_one_longer, "wxya");
    fabric.restore();
    apply_versions(!is_lost_one_longer, "wxyb");
    fabric.store = {};
    fabric.restart_controller();
    fabric.reunite();
    EXPECT_EQ(fabric.network.term().displaced_cablings().size(), 1) << is_lost_one_longer;
  }
}

// No rule can treat the two cases differently: see journal/bugs/backups-erase-a-cabling.md.
TEST(PartedCablingsTest, RestoredNodesHearTheSameWhetherOrNotAnOrderWasLost) {
  std::vector<std::pair<Instant, std::vector<std::byte>>> heard[2];
  for (const bool has_lost_orders : {false, true}) {
    Fabric fabric;
    ManagementNetwork& network = fabric.network;
    fabric.back_up_and_grow();
    if (has_lost_orders) fabric.confirm("x", true);
    if (has_lost_orders) fabric.apply(cabling(2, "wxya"));
    for (const NodeId node : {kController, kRestored, kLate1, kLate2}) network.kill(node);
    network.run_for(Instant() + 60s - network.now);
    network.random = Random(5);
    network.tap = [&](const ControlMessage& message) {
      heard[has_lost_orders].emplace_back(network.now, message.body);
    };
    fabric.restore();
    fabric.apply(cabling(2, "wxyb"));
  }
  EXPECT_THAT(heard[0], testing::Not(IsEmpty()));
  EXPECT_EQ(heard[0], heard[1]);
}

// As when their cluster files name different etcds.
TEST(DrainHistoryTest, TwoLeadersWithStoresOfTheirOwnUndoNoOrderOfEachOther) {
  Fabric fabric;
  ManagementNetwork& network = fabric.network;
  fabric.back_up_and_grow();
  MemoryControlStore other_store;
  network.start_controller(fabric.store, 0, 1s);
  network.start_controller(other_store, 1, 1s);
  network.run_for(3s);
  std::set<Drain> expected;
  for (int round = 0; round < 30; ++round) {
    const Drain spine{NodeId::spine(static_cast<int>(network.random.below(2))), {}};
    const bool drained = network.random.chance(0.5);
    ASSERT_TRUE(network.drain(spine.name(), drained, /*force=*/true,
                              static_cast<int>(network.random.below(2))));
    expected.erase(spine);
    if (drained) expected.insert(spine);
    network.run_for(3s);
    ASSERT_EQ(network.paths(0)->drained, links_of(expected, kRoom)) << "round " << round;
  }
}

TEST(DrainHistoryTest, ABackupOfATentativeDrainUndoesNoUndrain) {
  Fabric fabric;
  fabric.back_up_and_grow();
  fabric.network.cut_off = {kLate2};
  fabric.restart_controller();
  ASSERT_TRUE(fabric.network.drain("spine0"));
  const std::string backup = *fabric.store.load();
  fabric.store = MemoryControlStore(without_history(backup));
  fabric.restart_controller();
  ASSERT_EQ(fabric.reunite(), Names{"w"});
  fabric.confirm("w", false);
  fabric.store = MemoryControlStore(backup);
  fabric.restart_controller();
  EXPECT_THAT(fabric.reunite(), IsEmpty());
}

// No history parts here, but old disks return long after their terms have been forgotten, and
// any copy may have passed through an earlier release.
TEST(DrainHistoryTest, NoOldCopyUndoesAnOrder) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Fabric fabric(seed);
    ManagementNetwork& network = fabric.network;
    Random& random = network.random;
    network.jitter = 2ms;
    fabric.back_up_and_grow();
    std::vector<std::string> disks(1);
    const auto any_disk = [&] {
      const std::string& disk =
          random.chance(0.5) ? disks.back() : disks[random.below(disks.size())];
      return random.chance(seed % 2 == 0 ? 0 : 0.4) ? without_history(disk) : disk;
    };
    std::string spines = "wxyz";
    Names expected;
    for (uint32_t round = 0; round < 3 * kManyTerms; ++round) {
      const std::string name(1, spines[random.below(spines.size())]);
      const bool drained = random.chance(0.5);
      fabric.confirm(name, drained);
      expected.erase(name);
      if (drained) expected.insert(name);
      if (random.chance(0.2)) {
        std::swap(spines[0], spines[random.below(spines.size())]);
        fabric.apply(cabling(round + 2, spines));
      }
      disks.push_back(*fabric.store.load());

      fabric.store = MemoryControlStore(any_disk());
      network.nodes[kRestored].disk = any_disk();
      network.nodes[kLate1].disk = any_disk();
      network.cut_off = {kLate2};
      network.kill(kController);
      network.start(kRestored);
      network.start(kLate1);
      fabric.restart_controller(static_cast<int>(1 + random.below(2)));
      ASSERT_EQ(fabric.reunite(), expected) << "round " << round;
    }
    EXPECT_LT(network.largest, 1400);
  }
}

}  // namespace
}  // namespace weft::parted_histories_test
