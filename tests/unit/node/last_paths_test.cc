// Operators' orders, judged by a list of every path between every two hosts.

#include <gmock/gmock.h>

#include "core/control/cable_tester.h"
#include "core/control/diagnosis.h"
#include "unit/node/management_network.h"

namespace weft::last_paths_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Shape kShape{.leaves = 3, .spines = 2, .hosts_per_leaf = 2, .planes = 2};

using Pairs = std::set<std::pair<NodeId, NodeId>>;

std::vector<std::vector<Link>> paths_between(const Topology& topology, NodeId from, NodeId to) {
  std::vector<std::vector<Link>> paths;
  for (const NodeId near : topology.neighbours(from)) {
    for (const NodeId far : topology.neighbours(to)) {
      if (near == far) paths.push_back({{from, near}, {far, to}});
      for (const NodeId spine : topology.spines()) {
        if (near != far && topology.has_cable(near, spine) && topology.has_cable(spine, far)) {
          paths.push_back({{from, near}, {near, spine}, {spine, far}, {far, to}});
        }
      }
    }
  }
  return paths;
}

class LastPathsTest : public testing::TestWithParam<int> {
 protected:
  void start() {
    network.start_controller(store);
    network.start_nodes();
    network.run_for(50ms);
    network.term().refresh(network.now);
    network.settle(NodeId::controller());
    network.run_for(100ms);
  }

  void fail(Link link) {
    dead.push_back(link);
    pb::Telemetry::LinkState& state = *network.nodes[NodeId::host(0)].telemetry.add_links();
    state.set_condition(static_cast<uint32_t>(Condition::kBlackholed));
    state.set_version(1);
    state.set_prober(NodeId::host(0).bits());
    state.set_from(link.from.bits());
    state.set_to(link.to.bits());
  }

  // As a host does whose data gets through to that peer, but by no path of that plane.
  void report_silent(std::span<const Link> path) {
    auto& reported = *network.nodes[path.front().from].telemetry.add_silent_paths();
    reported.add_switches(path.front().from.bits());
    for (const Link link : path) reported.add_switches(link.to.bits());
  }

  // Every host has sent to every other.
  void report_silent_planes() {
    for (const NodeId from : network.topology.hosts()) {
      for (const NodeId to : network.topology.hosts()) {
        std::map<int, std::vector<Link>> silent;
        std::set<int> working;
        for (const std::vector<Link>& path : paths_between(network.topology, from, to)) {
          silent.try_emplace(kShape.plane_of(path.front()), path);
          if (std::ranges::find_first_of(path, dead) == path.end())
            working.insert(kShape.plane_of(path.front()));
        }
        for (const auto& [plane, path] : silent) {
          if (from != to && !working.empty() && !working.contains(plane)) report_silent(path);
        }
      }
    }
  }

  // Hosts run the product's tester, whose probes come back unless they meet a dead link.
  void give_hosts_testers() {
    for (const NodeId host : network.topology.hosts()) {
      const auto tester = std::make_shared<CableTester>(network.settings, host.index());
      network.nodes[host].tests_cables = [=, this](const pb::CableTest& order, auto& passed) {
        tester->take_order(order, passed);
        for (Port port = 0; port < kShape.planes; ++port) {
          while (const std::optional<Packet> test = tester->transmit(port)) {
            if (arrives(*test, kShape.neighbour(host, port))) tester->receive(*test);
          }
        }
      };
    }
  }

  bool arrives(Packet test, NodeId leaf) const {
    EXPECT_EQ(test.segments.current(), leaf);
    EXPECT_EQ(test.length, network.settings.payload_bytes);
    EXPECT_FALSE(test.is_urgent());
    for (NodeId at = test.source; !test.segments.current().is_none(); test.segments.shift()) {
      const Link link{std::exchange(at, test.segments.current()), test.segments.current()};
      if (std::ranges::count(dead, link) > 0) return false;
    }
    return true;
  }

  std::set<Link> unproved_after_test(const Topology& cabling, const std::set<Drain>& part = {}) {
    std::set<Drain> all = drains();
    all.insert(part.begin(), part.end());
    LeaderTerm& term = network.term();
    const auto owed = [&] { return term.cable_tests().owed(term, cabling, all, network.now); };
    term.begin_cable_test(network.now);
    for (int round = 0; round < 4; ++round) {
      term.ask_for_tests(owed(), network.now);
      network.settle(NodeId::controller());
      network.run_for(10ms);
    }
    std::set<Link> cables;
    for (const CableTests::Owed& each : owed()) cables.insert(each.cable);
    return cables;
  }

  Status apply(Topology next, const std::set<Link>& unproved = {}) {
    next.set_version({.number = network.term().topology().version().number + 1});
    Status status = network.term().set_topology(next, false, network.now, false, unproved);
    network.settle(NodeId::controller());
    network.run_for(100ms);
    return status;
  }

  Link draw_link(Random& random) const {
    const std::vector<Link> cables = network.topology.cables();
    const Link cable = cables[random.next() % cables.size()];
    return random.chance(0.5) ? cable : cable.reversed();
  }

  Drain draw_drain(Random& random) {
    if (!drains().empty() && random.chance(0.3)) return *drains().rbegin();
    const Link link = draw_link(random);
    if (random.chance(0.1)) return {NodeId::plane(kShape.plane_of(link)), {}};
    return {link.from, link.from.is_switch() && random.chance(0.4) ? NodeId() : link.to};
  }

  Pairs pairs_that_need(const std::set<Drain>& part, const Topology& topology) {
    std::set<Drain> all = drains();
    all.insert(part.begin(), part.end());
    const auto crosses = [](std::vector<Link> links) {
      return [links = std::move(links)](const std::vector<Link>& path) {
        return std::ranges::find_first_of(path, links) != path.end();
      };
    };
    Pairs pairs;
    for (const NodeId from : topology.hosts()) {
      for (const NodeId to : topology.hosts()) {
        std::vector<std::vector<Link>> paths = paths_between(topology, from, to);
        std::erase_if(paths, crosses(dead));
        if (from != to && std::ranges::all_of(paths, crosses(links_of(all, kShape))) &&
            std::ranges::any_of(paths, crosses(links_of(part, kShape)))) {
          pairs.emplace(from, to);
        }
      }
    }
    return pairs;
  }

  const std::set<Drain>& drains() { return network.term().config().drains; }

  MemoryControlStore store;
  ManagementNetwork network{kShape};
  std::vector<Link> dead;
};

TEST_P(LastPathsTest, DrainApplyAndStatusAgreeWithTheListOfPaths) {
  Random random(GetParam());
  const NodeId newcomer = NodeId::host(5);
  network.topology.remove_node(newcomer);
  if (random.chance(0.5)) network.topology.remove_cable(NodeId::host(2), NodeId::leaf(4));
  for (int count = GetParam() % 3; count > 0; --count) fail(draw_link(random));
  start();

  for (int step = 0; step < 8; ++step) {
    const Drain drain = draw_drain(random);
    const bool is_needed = !pairs_that_need({drain}, network.topology).empty();
    const Status status = network.drain(drain.name());
    EXPECT_FALSE(status && is_needed) << drain.name();
    EXPECT_TRUE(status || is_needed || !dead.empty()) << drain.name();
    if (!status && random.chance(0.3)) static_cast<void>(network.drain(drain.name(), true, true));

    const std::vector<Problem> problems = diagnose(network.term(), network.now);
    EXPECT_EQ(std::ranges::count(problems, ProblemKind::kDrainInUse, &Problem::kind) == 0,
              pairs_that_need(drains(), network.topology).empty());
  }

  Topology next = network.topology;
  next.add_cable(newcomer, kShape.neighbour(newcomer, 0));
  const bool is_sound =
      pairs_that_need(drains(), next) == pairs_that_need(drains(), network.topology);
  const Status status = apply(next);
  EXPECT_FALSE(status && !is_sound);
  EXPECT_TRUE(status || !is_sound || !dead.empty());
}

TEST_P(LastPathsTest, NoOrderTakesWhatStuckPortsHaveLeft) {
  Random random(GetParam());
  for (int count = 1 + GetParam() % 2; count > 0; --count) {
    const NodeId host = NodeId::host(3 * (count - 1) + static_cast<int>(random.next() % 3));
    const Link port = kShape.link_from(host, static_cast<Port>(random.next() % 2));
    if (random.chance(0.7)) dead.push_back(port);
    dead.push_back(port.reversed());
  }
  report_silent_planes();
  start();

  for (const int plane : {0, 1}) {
    const Drain drain{NodeId::plane(plane), {}};
    const bool is_needed = !pairs_that_need({drain}, network.topology).empty();
    EXPECT_NE(network.drain(drain.name()).ok(), is_needed) << drain.name();
    ASSERT_TRUE(network.drain(drain.name(), /*drained=*/false));
  }
  for (int step = 0; step < 4; ++step) {
    const Drain drain = draw_drain(random);
    const bool is_needed = !pairs_that_need({drain}, network.topology).empty();
    EXPECT_FALSE(network.drain(drain.name()) && is_needed) << drain.name();
    ASSERT_TRUE(network.drain(drain.name(), /*drained=*/false));
  }

  EXPECT_TRUE(apply(network.topology));
  const Link port =
      kShape.link_from(NodeId::host(static_cast<int>(random.next() % 6)), GetParam() / 2 % 2);
  const bool is_needed =
      !pairs_that_need({{port.from, port.to}, {port.to, port.from}}, network.topology).empty();
  Topology next = network.topology;
  next.remove_cable(port.from, port.to);
  EXPECT_FALSE(apply(next) && is_needed) << port.name();
}

// No host has sent any data, so only the test of cables can find the stuck directions.
TEST_P(LastPathsTest, NoOrderCountsOnACableThatDropsDataUnseen) {
  Random random(GetParam());
  give_hosts_testers();
  start();
  EXPECT_THAT(unproved_after_test(network.topology), IsEmpty());
  for (int count = GetParam() % 6; count > 0; --count) dead.push_back(draw_link(random));

  for (int step = 0; step < 8; ++step) {
    const Drain drain = draw_drain(random);
    const bool is_needed = !pairs_that_need({drain}, network.topology).empty();
    const std::set<Link> unproved = unproved_after_test(network.topology, {drain});
    const Status status =
        network.term().set_drained({&drain, 1}, true, false, network.now, unproved);
    EXPECT_FALSE(status && is_needed) << drain.name();
    EXPECT_TRUE(status || is_needed || !dead.empty()) << drain.name();
    ASSERT_TRUE(network.drain(drain.name(), /*drained=*/false));
  }

  const Link cable = draw_link(random);
  const bool is_needed =
      !pairs_that_need({{cable.from, cable.to}, {cable.to, cable.from}}, network.topology).empty();
  Topology next = network.topology;
  next.remove_cable(cable.from, cable.to);
  const Status status = apply(next, unproved_after_test(next));
  EXPECT_FALSE(status && is_needed) << cable.name();
  EXPECT_TRUE(status || !dead.empty()) << cable.name();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastPathsTest, testing::Range(0, 60));

TEST_F(LastPathsTest, AStuckPortSpoilsNoTestOfAnUplinkAndPassesNoLaterTest) {
  give_hosts_testers();
  start();
  EXPECT_THAT(unproved_after_test(network.topology), IsEmpty());
  const Link port{NodeId::leaf(0), NodeId::host(0)};
  dead.push_back(port);
  EXPECT_THAT(unproved_after_test(network.topology), ElementsAre(port));
}

TEST_F(LastPathsTest, OtherHostsTestTheUplinksOfOneThatIsSilent) {
  give_hosts_testers();
  start();
  network.kill(NodeId::host(0));
  network.term().refresh(network.now);
  network.settle(NodeId::controller());
  network.run_for(5s);
  dead = {Link::up(0, 0), Link::down(1, 0)};
  EXPECT_THAT(unproved_after_test(network.topology), ElementsAre(Link::up(0, 0), Link::up(0, 1)));
}

TEST(CableTester, GivesEachOfManyCablesItsTurnAndTestsNoOtherHostsCable) {
  const Settings settings{.shape = {.leaves = 2, .spines = 80, .hosts_per_leaf = 2}};
  CableTester tester(settings, 0);
  pb::CableTest order;
  for (int spine = 0; spine <= 80; ++spine) order.add_cables(Link::up(0, spine).bits());
  order.add_cables(Link::up(1, 0).bits());
  order.add_cables(Link{NodeId::leaf(0), NodeId::host(1)}.bits());
  std::set<NodeId> tested;
  for (size_t round = 1; round <= 3; ++round) {
    pb::CableTest passed;
    tester.take_order(order, passed);
    EXPECT_THAT(passed.cables(), IsEmpty());
    while (const std::optional<Packet> test = tester.transmit(0))
      tested.insert(test->segments.next());
    EXPECT_EQ(tested.size(), std::min<size_t>(32 * round, 80));
  }
}

TEST_F(LastPathsTest, AHostHasNoPortInAPlaneThatItsOwnFileLacks) {
  pb::Telemetry::Setting& planes = *network.nodes[NodeId::host(3)].telemetry.add_settings();
  planes.set_name("planes");
  planes.set_value("1");
  start();
  const Status status = network.drain("plane0");
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("host3"));
  EXPECT_TRUE(network.drain("plane1"));
}

TEST_F(LastPathsTest, ADrainFollowsAPlaneThatGetsAnotherNumber) {
  Topology swapped = network.topology;
  for (const int plane : {0, 1}) {
    const std::vector<NodeId> before = kShape.switches_of(NodeId::plane(plane));
    const std::vector<NodeId> after = kShape.switches_of(NodeId::plane(1 - plane));
    for (size_t at = 0; at < before.size(); ++at) {
      const Label label{"the-" + before[at].numbered_name()};
      network.topology.set_label(before[at], label);
      swapped.set_label(after[at], label);
    }
  }
  start();
  ASSERT_TRUE(network.drain("plane1"));
  ASSERT_TRUE(apply(swapped));
  EXPECT_THAT(drains(), ElementsAre(Drain{NodeId::plane(0), {}}));
}

TEST_F(LastPathsTest, ADrainGoesWithItsPlane) {
  start();
  ASSERT_TRUE(network.drain("plane1"));
  Topology next = network.topology;
  for (const NodeId node : kShape.switches_of(NodeId::plane(1))) next.remove_node(node);
  ASSERT_TRUE(apply(next));
  EXPECT_THAT(drains(), IsEmpty());
}

}  // namespace
}  // namespace weft::last_paths_test
