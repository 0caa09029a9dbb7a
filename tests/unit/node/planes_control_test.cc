#include <gmock/gmock.h>

#include "core/control/diagnosis.h"
#include "unit/node/management_network.h"

namespace weft::planes_control_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Shape kShape{.leaves = 2, .spines = 2, .hosts_per_leaf = 3, .planes = 3};

class ControlOfPlanes : public testing::Test {
 protected:
  void SetUp() override {
    network.start_controller(store);
    network.start_nodes();
    network.run_for(50ms);
  }

  void refresh() {
    network.term().refresh(network.now);
    network.settle(NodeId::controller());
    network.run_for(1100ms);
  }

  // As the host says by another plane.
  void fail_port(HostId host, int plane) {
    const Link up = kShape.link_from(NodeId::host(host), plane);
    for (const Link link : {up, up.reversed()}) {
      pb::Telemetry::LinkState& state = *network.nodes[up.from].telemetry.add_links();
      state.set_from(link.from.bits());
      state.set_to(link.to.bits());
      state.set_version(7);
      state.set_condition(static_cast<uint32_t>(Condition::kBlackholed));
      state.set_prober(up.from.bits());
    }
  }

  void kill(NodeId target) {
    for (const NodeId node : kShape.switches_of(target)) {
      network.kill(node);
      for (const NodeId host : network.topology.hosts_on(node))
        fail_port(host.index(), kShape.plane_of(node));
    }
    refresh();
  }

  std::vector<std::string> problems() {
    std::vector<std::string> texts;
    for (const Problem& one : diagnose(network.term(), network.now)) texts.push_back(one.text);
    return texts;
  }

  std::string refusal_of(std::string_view target, bool force = false) {
    const Status status = network.drain(target, true, force);
    network.run_for(50ms);
    return status ? "" : status.error().message;
  }

  const std::vector<PathSet>& paths(int host) {
    return network.nodes[NodeId::host(host)].all_planes;
  }

  ManagementNetwork network{kShape};
  MemoryControlStore store;
};

TEST_F(ControlOfPlanes, ADrainedPlaneReachesOnlyItsOwnPathSet) {
  EXPECT_EQ(refusal_of("plane1"), "");
  EXPECT_THAT(paths(0)[0].drained, IsEmpty());
  EXPECT_THAT(paths(0)[1].drained, testing::SizeIs(2 * (6 + 2 * 2)));
  EXPECT_THAT(paths(0)[2].drained, IsEmpty());
}

TEST_F(ControlOfPlanes, NotEvenForceDrainsAHostsLastCable) {
  EXPECT_EQ(refusal_of("plane1"), "");
  EXPECT_EQ(refusal_of("leaf0"), "");
  for (const char* target : {"host1-leaf4", "leaf4>host1", "leaf4", "plane2"}) {
    EXPECT_THAT(refusal_of(target, true), HasSubstr("with only drained cables"));
  }
}

TEST_F(ControlOfPlanes, TwoHostsKeepAPlaneInCommon) {
  EXPECT_EQ(refusal_of("plane2"), "");
  fail_port(4, 0);
  refresh();
  EXPECT_THAT(refusal_of("host1-leaf2"), HasSubstr("last healthy path from host1 to host4"));
  EXPECT_THAT(refusal_of("host3-leaf3"), HasSubstr("last healthy path from host3 to host4"));
  EXPECT_EQ(refusal_of("spine2"), "");
  EXPECT_THAT(refusal_of("spine3"), HasSubstr("last healthy path from host0 to host4"));
  EXPECT_EQ(refusal_of("spine0"), "");
  EXPECT_EQ(refusal_of("spine1"), "");
}

TEST_F(ControlOfPlanes, ADeadLeafOrPlaneIsOneProblem) {
  kill(NodeId::leaf(0));
  kill(NodeId::plane(2));
  EXPECT_THAT(
      problems(),
      ElementsAre(HasSubstr("plane2 has gone silent, seen by the hosts, and 6 of them use"),
                  HasSubstr("leaf0 has gone silent, seen by the hosts, and 3 of them use")));
  std::vector<std::string> events;
  for (const Incident& one : network.term().telemetry().events()) events.push_back(one.text);
  EXPECT_THAT(events, ElementsAre("6 links of leaf0 lose every packet",
                                  "the links of plane2 lose every packet"));
  fail_port(1, 1);
  refresh();
  EXPECT_THAT(problems().front(), HasSubstr("has cut off host1"));
}

TEST_F(ControlOfPlanes, AHostWithAnotherNumberOfPlanesJoinsAndKeepsEveryDrain) {
  EXPECT_EQ(refusal_of("plane2"), "");
  network.kill(NodeId::controller());
  for (int host = 0; host < kShape.hosts(); ++host) {
    network.settings.shape.planes = host == 0 ? 4 : 2;
    network.start(NodeId::host(host));
  }
  network.run_for(1s);
  EXPECT_THAT(paths(0).at(3).leaf_of, testing::Each(kNoLeaf));
  EXPECT_THAT(paths(1), testing::SizeIs(2));

  network.kill(NodeId::host(0));
  network.settings.shape = kShape;
  MemoryControlStore empty;
  network.start_controller(empty);
  network.run_for(10s);
  EXPECT_THAT(network.term().config().drains, ElementsAre(Drain{NodeId::plane(2), {}}));
  network.kill(NodeId::controller());
}

}  // namespace
}  // namespace weft::planes_control_test
