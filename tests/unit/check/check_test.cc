#include "check/check.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "check/evidence.h"
#include "core/base/random.h"

namespace weft::check::check_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A network in which chosen steps lose, shrink or remark packets. It never queues.
class FakeNetwork final : public Network {
 public:
  explicit FakeNetwork(Shape shape) {
    plan.settings.link_rate = Rate::from_bits_per_second(1e9);
    plan.cabling.topology = Topology::fully_cabled(shape);
  }

  std::set<NodeId> hosts_that_answer(const std::vector<NodeId>& hosts) override {
    std::set<NodeId> answering(hosts.begin(), hosts.end());
    for (const NodeId host : silent) answering.erase(host);
    return answering;
  }

  Result<std::vector<Fate>> send(const std::vector<Probe>& probes, double) override {
    std::vector<Fate> fates;
    for (const Probe& probe : probes) {
      const auto meets = [&](const std::set<Step>& faulty) {
        return std::ranges::any_of(steps_of(probe.route),
                                   [&](Step step) { return faulty.contains(step); });
      };
      for (const Step step : steps_of(probe.route)) {
        EXPECT_TRUE(topology().has_cable(step.link.from, step.link.to));
      }
      EXPECT_LE(probe.route.size(), 7);
      const int packets = meets(dead) || (probe.is_full_size && meets(narrow)) ? 0 : probe.packets;
      fates.push_back({packets, probe.priority_period > 0 && !meets(remarking) ? packets : 0});
    }
    probes_sent += probes.size();
    return fates;
  }

  Topology& topology() { return plan.cabling.topology; }

  // Such as "mtu: leaf0's port to spine1, spine1's port to leaf0".
  std::vector<std::string> findings() {
    std::vector<std::string> lines;
    const Result<Report> report = check_network(plan, *this, PriorityTest::kSomePorts);
    for (const Finding& finding : report->findings) {
      lines.push_back(fmt::format("{}: {}", finding.kind, fmt::join(finding.subjects, ", ")));
    }
    return lines;
  }

  ClusterPlan plan;
  std::set<NodeId> silent;
  std::set<Step> dead;
  std::set<Step> narrow;
  std::set<Step> remarking;
  size_t probes_sent = 0;
};

constexpr Shape kShape{.leaves = 3, .spines = 3, .hosts_per_leaf = 2};

std::string ends_of(Link link) {
  const auto port = [](Link end) {
    return end.from.is_host() ? end.from.name() : end.from.name() + "'s port to " + end.to.name();
  };
  return port(link) + ", " + port(link.reversed());
}

TEST(Check, NamesExactlyTheLinkOfAnySingleFault) {
  for (const Shape shape : {kShape, Shape{2, 2, 2}, Shape{3, 2, 3}}) {
    for (const Link cable : Topology::fully_cabled(shape).cables()) {
      for (const Link link : {cable, cable.reversed()}) {
        for (const auto& [kind, fault] : {std::pair("one_way", &FakeNetwork::dead),
                                          {"mtu", &FakeNetwork::narrow},
                                          {"remarked", &FakeNetwork::remarking}}) {
          FakeNetwork network(shape);
          network.*fault = {{link}};
          EXPECT_THAT(network.findings(), ElementsAre(kind + (": " + ends_of(link))));
        }
      }
      FakeNetwork network(shape);
      network.dead = {{cable}, {cable.reversed()}};
      EXPECT_THAT(network.findings(), ElementsAre("dead_cable: " + ends_of(cable)));
    }
  }
}

TEST(Check, TellsSwappedUplinksFromADeadLeafEvenIfTheyAreAllThatItHas) {
  FakeNetwork network({2, 2, 2});
  network.dead = {{Link::up(1, 0)}, {Link::up(1, 1)}};
  EXPECT_THAT(network.findings(),
              ElementsAre("swapped: leaf1's port to spine0, leaf1's port to spine1"));
}

TEST(Check, BlamesASwitchOnceAndNotItsCables) {
  for (const NodeId node : {NodeId::leaf(1), NodeId::spine(2)}) {
    FakeNetwork network(kShape);
    for (const Link link : kShape.links_at(node)) network.dead.insert({link});
    EXPECT_THAT(network.findings(), ElementsAre("no_forwarding: " + node.name()));
  }
}

TEST(Check, SpinesThatRefuseToTurnDoNotGetSoundLinksBlamed) {
  FakeNetwork network(kShape);
  for (const Link cable : network.topology().cables()) {
    if (cable.to.is_spine()) network.dead.insert({cable, /*is_turn=*/true});
  }
  network.dead.insert({Link::down(1, 2)});
  EXPECT_THAT(
      network.findings(),
      ElementsAre("one_way: " + ends_of(Link::down(1, 2)), testing::StartsWith("no_turn: spine0"),
                  testing::StartsWith("no_turn: spine1"), testing::StartsWith("no_turn: spine2")));
}

TEST(Check, ProvesTheUplinksOfALeafWhoseHostsAreNotRunningYet) {
  FakeNetwork network(kShape);
  network.silent = {NodeId::host(4), NodeId::host(5)};
  EXPECT_THAT(network.findings(), ElementsAre("silent_host: host4, host5"));
  network.dead = {{Link::up(2, 1)}};
  EXPECT_THAT(network.findings(),
              ElementsAre("silent_host: host4, host5", "one_way: " + ends_of(Link::up(2, 1))));
}

TEST(Check, NeverPassesAFaultyNetworkNorBlamesASoundCable) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    FakeNetwork network({4, 4, 3});
    std::set<std::string> faulty;
    for (const Link cable : network.topology().cables()) {
      if (cable.to.index() != 0 && random.chance(0.1)) {
        network.topology().remove_cable(cable.from, cable.to);
      } else if (random.chance(0.06)) {
        (random.chance(0.5) ? network.dead : network.narrow)
            .insert({random.chance(0.5) ? cable : cable.reversed()});
        faulty.insert({ends_of(cable), ends_of(cable.reversed())});
      }
    }
    const std::vector<std::string> findings = network.findings();
    EXPECT_EQ(findings.empty(), faulty.empty()) << seed;
    for (const std::string& line : findings) {
      const bool names_a_cable = line.find(", ") != std::string::npos &&
                                 !line.starts_with("swapped") && !line.starts_with("unproven");
      EXPECT_TRUE(!names_a_cable || faulty.contains(line.substr(line.find(": ") + 2)))
          << seed << " " << line;
    }
  }
}

TEST(Check, TakesAFewProbesForEachCableAtFullSize) {
  FakeNetwork network({64, 32, 32});
  EXPECT_THAT(network.findings(), IsEmpty());
  EXPECT_LT(network.probes_sent, 10 * network.topology().cables().size());
}

}  // namespace
}  // namespace weft::check::check_test
