#include "core/control/diagnosis.h"

#include <gmock/gmock.h>

#include "unit/node/management_network.h"

namespace weft::diagnosis_test {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class DiagnosisTest : public testing::Test {
 protected:
  void SetUp() override {
    network.start_controller(store);
    network.start_nodes();
    network.run_for(10ms);
  }

  pb::Telemetry& telemetry(NodeId node) { return network.nodes[node].telemetry; }

  void wait(int host, int for_host) {
    pb::Telemetry::Unfinished& operation = *telemetry(NodeId::host(host)).add_unfinished();
    operation.set_idle_seconds(5);
    operation.add_waiting_for()->set_host(for_host);
  }

  void refresh() {
    network.term().refresh(network.now);
    network.settle(NodeId::controller());
    network.run_for(1100ms);
  }

  std::string what_it_waits_for() {
    refresh();
    const auto operations = open_operations(network.term(), network.settings.shape, network.now);
    return operations.empty() ? "" : describe_wait(operations.front());
  }

  size_t problems() { return diagnose(network.term(), network.now).size(); }

  std::vector<std::string> sentences() {
    refresh();
    std::vector<std::string> texts;
    for (const Problem& one : diagnose(network.term(), network.now)) texts.push_back(one.text);
    return texts;
  }

  // As host0 would after it had tested the link.
  void report_dead(Link link) {
    pb::Telemetry::LinkState& state = *telemetry(NodeId::host(0)).add_links();
    state.set_from(link.from.bits());
    state.set_to(link.to.bits());
    state.set_version(7);
    state.set_condition(static_cast<uint32_t>(Condition::kBlackholed));
    state.set_prober(NodeId::host(0).bits());
  }

  void recable(Topology next) {
    next.set_version({.number = 1});
    ASSERT_TRUE(network.term().set_topology(next, /*force=*/true, network.now));
    refresh();
  }

  std::vector<std::string> events() {
    refresh();
    std::vector<std::string> texts;
    for (const Incident& one : network.term().telemetry().events()) {
      if (one.text.find("link") != std::string::npos || one.text.find('>') != std::string::npos) {
        texts.push_back(one.text);
      }
    }
    return texts;
  }

  void report_all_healed() {
    for (pb::Telemetry::LinkState& state : *telemetry(NodeId::host(0)).mutable_links()) {
      state.set_version(state.version() + 1);
      state.set_condition(static_cast<uint32_t>(Condition::kHealthy));
    }
  }

  // Its port measures it twice, at a quarter of its rate.
  void report_slow(Link link) {
    pb::Telemetry::Port& port = *telemetry(link.from).add_ports();
    port.set_neighbour(link.to.bits());
    for (int count = 1; count <= 2; ++count) {
      port.set_backlog_bytes(count * uint64_t{1'000'000});
      port.set_backlog_microseconds(count * uint64_t{4000});
      refresh();
    }
  }

  MemoryControlStore store;
  ManagementNetwork network{{.leaves = 2, .spines = 2, .hosts_per_leaf = 2}};
};

TEST_F(DiagnosisTest, FollowsAChainOfWaitsToItsEnd) {
  wait(0, 1);
  wait(1, 2);
  wait(2, 3);
  EXPECT_EQ(what_it_waits_for(), "waits for host3 (has not entered it)");
  network.kill(NodeId::host(3));
  EXPECT_EQ(what_it_waits_for(), "waits for host3 (does not answer)");
}

TEST_F(DiagnosisTest, DoesNotBlameAHostThatHasFinished) {
  wait(0, 1);
  telemetry(NodeId::host(1)).add_finished()->set_age_seconds(5);
  EXPECT_EQ(what_it_waits_for(), "waits for host1 (exchanging data)");
}

TEST_F(DiagnosisTest, BlamesNoNodeForTheControllersOwnStall) {
  network.term().refresh(network.now);
  network.settle(NodeId::controller());
  network.run_for(100us);
  network.paused = {NodeId::controller()};
  network.run_for(5s);
  EXPECT_EQ(problems(), 0);
}

TEST_F(DiagnosisTest, ReportsNoVerdictOnALinkWhoseSpineLeadsNowhereElse) {
  report_dead({NodeId::leaf(0), NodeId::spine(1)});
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("leaf0>spine1 loses")));
  Topology next = network.topology;
  next.remove_cable(NodeId::leaf(1), NodeId::spine(1));
  recable(next);
  EXPECT_THAT(sentences(), ElementsAre());
}

TEST_F(DiagnosisTest, ReportsNoVerdictOnALinkWhoseLeafHasNoHostsLeft) {
  report_dead({NodeId::spine(1), NodeId::leaf(1)});
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("spine1>leaf1 loses")));
  Topology next = network.topology;
  for (const NodeId host : next.hosts_on(NodeId::leaf(1))) next.remove_node(host);
  recable(next);
  EXPECT_THAT(sentences(), ElementsAre());
}

TEST_F(DiagnosisTest, OneStallDoesNotMakeALinkSlow) {
  pb::Telemetry::Port& port = *telemetry(NodeId::spine(0)).add_ports();
  port.set_neighbour(NodeId::leaf(1).bits());
  const auto send_a_megabyte_in = [&](int microseconds) {
    port.set_backlog_bytes(port.backlog_bytes() + 1'000'000);
    port.set_backlog_microseconds(port.backlog_microseconds() + microseconds);
    refresh();
    return problems();
  };
  EXPECT_EQ(send_a_megabyte_in(1000), 0);
  EXPECT_EQ(send_a_megabyte_in(90'000), 0);
  EXPECT_EQ(send_a_megabyte_in(1000), 0);
  EXPECT_EQ(send_a_megabyte_in(4000), 0);
  EXPECT_EQ(send_a_megabyte_in(4000), 1);
  EXPECT_EQ(send_a_megabyte_in(1000), 0);
}

TEST_F(DiagnosisTest, ASpeedFromBeforeARepairIsNotCalledThePresentOne) {
  report_slow({NodeId::leaf(0), NodeId::spine(1)});
  ASSERT_TRUE(network.drain("spine1"));
  EXPECT_THAT(sentences(),
              ElementsAre(testing::EndsWith("25% of its rate, or did before it was drained")));
  ASSERT_TRUE(network.drain("spine1", /*drained=*/false));
  refresh();
  EXPECT_EQ(problems(), 0);
}

TEST_F(DiagnosisTest, AHostThatWasBusyIsNotCalledSlowOnceItIsIdle) {
  const Link cable{NodeId::host(0), NodeId::leaf(0)};
  report_slow(cable);
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("host0 is slow: host0>leaf0 runs at 25%")));
  for (int second = 0; second < 6; ++second) refresh();
  EXPECT_EQ(problems(), 0);
  EXPECT_THAT(events(), ElementsAre("host0>leaf0 runs at 25% of its rate",
                                    "host0>leaf0 is no longer known to be slow"));
}

TEST_F(DiagnosisTest, AnIdleLinkStaysSlowIfASwitchOrProbesHaveFoundItSo) {
  const Link cable{NodeId::host(0), NodeId::leaf(0)};
  report_dead(cable);
  telemetry(cable.from).mutable_links(0)->set_condition(static_cast<uint32_t>(Condition::kSlow));
  report_slow(cable);
  report_slow(Link::up(1, 1));
  for (int second = 0; second < 10; ++second) refresh();
  EXPECT_THAT(sentences(),
              testing::UnorderedElementsAre(StartsWith("host0 is slow: host0>leaf0 runs at 25%"),
                                            StartsWith("leaf1>spine1 runs at 25%")));
}

TEST_F(DiagnosisTest, ForgetsAFailureThatARestartedFabricNoLongerKnowsOf) {
  report_dead(Link::up(0, 1));
  refresh();
  EXPECT_EQ(problems(), 1);
  telemetry(NodeId::host(0)).clear_links();
  refresh();
  EXPECT_EQ(problems(), 0);
}

TEST_F(DiagnosisTest, NamesLinksThatAreUnwellButStillInUse) {
  report_dead(Link::up(0, 0));
  report_dead(Link::up(0, 1));
  auto& links = *telemetry(NodeId::host(0)).mutable_links();
  links[0].set_condition(static_cast<uint32_t>(Condition::kSlow));
  links[0].set_rate_in_percent(40);
  links[1].set_condition(static_cast<uint32_t>(Condition::kGray));
  links[1].set_loss_in_ten_thousand(20);
  EXPECT_THAT(sentences(),
              ElementsAre("leaf0>spine1 loses 0.20%, seen by host0, still in use",
                          "leaf0>spine0 runs at 40% of its rate, seen by host0, still in use"));
}

TEST_F(DiagnosisTest, ALossyHostCableIsStillInUseAndMayBeSlowToo) {
  report_dead({NodeId::host(0), NodeId::leaf(0)});
  auto& link = *telemetry(NodeId::host(0)).mutable_links(0);
  link.set_condition(static_cast<uint32_t>(Condition::kLossy));
  link.set_loss_in_ten_thousand(200);
  link.set_rate_in_percent(50);
  EXPECT_THAT(
      sentences(),
      ElementsAre(
          "host0>leaf0 loses 2.0% and runs at 50% of its rate, seen by host0, still in use"));
}

TEST_F(DiagnosisTest, KeepsAFailureThatALongReportHadNoRoomFor) {
  report_dead(Link::up(0, 1));
  refresh();
  telemetry(NodeId::host(0)).clear_links();
  telemetry(NodeId::host(0)).set_has_more_links(true);
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("leaf0>spine1 loses every packet")));
}

TEST_F(DiagnosisTest, ASwitchsLightShowsAnUnusedCableAndExplainsAFailedOne) {
  telemetry(NodeId::spine(1)).add_dark_links(Link::up(0, 1).bits());
  EXPECT_THAT(sentences(), ElementsAre("leaf0>spine1 has no light"));
  report_dead(Link::up(0, 1));
  EXPECT_THAT(sentences(), ElementsAre("leaf0>spine1 has no light, seen by host0, out of use"));
}

TEST_F(DiagnosisTest, BlamesASwitchForItsDeadLinksOnlyIfItDoesNotAnswer) {
  report_dead(Link::up(0, 1));
  report_dead(Link::up(1, 1));
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("leaf0>spine1"), StartsWith("leaf1>spine1")));
  network.kill(NodeId::spine(1));
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("spine1 has gone silent")));
}

TEST_F(DiagnosisTest, ADeadLeafIsOneProblemThatNamesItsHosts) {
  network.kill(NodeId::leaf(1));
  report_dead({NodeId::host(2), NodeId::leaf(1)});
  EXPECT_THAT(sentences(), ElementsAre("leaf1 has not answered", StartsWith("host2>leaf1 loses")));
  report_dead({NodeId::host(3), NodeId::leaf(1)});
  EXPECT_THAT(
      sentences(),
      ElementsAre("leaf1 has gone silent, seen by the hosts, and has cut off host2, host3"));
}

TEST_F(DiagnosisTest, ADeadSpineIsOneEventAndSoIsItsReturn) {
  report_dead(Link::up(0, 0));
  report_dead(Link::up(0, 1));
  report_dead(Link::down(1, 0));
  EXPECT_THAT(events(),
              ElementsAre("leaf0>spine0 loses every packet", "leaf0>spine1 loses every packet",
                          "spine1>leaf0 loses every packet"));
  report_dead(Link::up(1, 1));
  report_dead(Link::down(1, 1));
  refresh();
  report_all_healed();
  EXPECT_THAT(events(),
              ElementsAre("leaf0>spine0 loses every packet", "4 links of spine1 lose every packet",
                          "leaf0>spine0 is healthy again", "4 links of spine1 are healthy again"));
}

TEST_F(DiagnosisTest, FailuresOfASpinesLinksThatAreFarApartAreToldApart) {
  report_dead(Link::up(0, 1));
  refresh();
  network.run_for(1min);
  report_dead(Link::up(1, 1));
  EXPECT_THAT(events(), ElementsAre(StartsWith("leaf0>spine1"), StartsWith("leaf1>spine1")));
}

TEST_F(DiagnosisTest, ALinkThatHostsHaveClearedIsNotSlowByAnOldMeasurement) {
  report_slow(Link::up(0, 1));
  EXPECT_THAT(sentences(), ElementsAre("leaf0>spine1 runs at 25% of its rate"));
  report_dead(Link::up(0, 1));
  refresh();
  report_all_healed();
  EXPECT_THAT(sentences(), ElementsAre());
}

TEST_F(DiagnosisTest, AHostThatEntersFirstAndFinishesFirstIsNotCalledLate) {
  for (int sequence = 0; sequence < 4; ++sequence) {
    for (const auto& [host, seconds, age] : {std::tuple(0, 1.01F, 1.F), std::tuple(2, 2.F, 0.F)}) {
      pb::Telemetry::Finished& step = *telemetry(NodeId::host(host)).add_finished();
      step.set_sequence(sequence);
      step.set_seconds(seconds);
      step.set_age_seconds(age);
    }
  }
  EXPECT_THAT(sentences(), ElementsAre());
}

TEST_F(DiagnosisTest, AHostThatFinishesEarlyBesideASlowCableIsNotCalledLate) {
  for (int sequence = 0; sequence < 4; ++sequence) {
    for (const int host : {0, 2}) {
      pb::Telemetry::Finished& step = *telemetry(NodeId::host(host)).add_finished();
      step.set_sequence(sequence);
      step.set_seconds(host == 0 ? 1 : 2);
    }
  }
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("host0 is slow: it entered 4 of")));
  report_slow({NodeId::leaf(1), NodeId::host(2)});
  EXPECT_THAT(sentences(), ElementsAre(StartsWith("host2 is slow: leaf1>host2 runs at")));
}

}  // namespace
}  // namespace weft::diagnosis_test
