#include "core/control/diagnosis.h"

#include <gmock/gmock.h>

#include "unit/node/management_network.h"

namespace weft {
namespace {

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

  size_t problems() { return diagnose(network.term(), network.settings.shape, network.now).size(); }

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

TEST_F(DiagnosisTest, OneStallDoesNotMakeALinkSlow) {
  pb::Telemetry::Port& port = *telemetry(NodeId::spine(0)).mutable_ports(1);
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

TEST_F(DiagnosisTest, ForgetsAFailureThatARestartedFabricNoLongerKnowsOf) {
  pb::Telemetry::LinkState& state = *telemetry(NodeId::leaf(0)).add_links();
  state.set_from(NodeId::leaf(0).bits());
  state.set_to(NodeId::spine(1).bits());
  state.set_version(7);
  state.set_condition(static_cast<uint32_t>(Condition::kDark));
  refresh();
  EXPECT_EQ(problems(), 1);
  telemetry(NodeId::leaf(0)).clear_links();
  refresh();
  EXPECT_EQ(problems(), 0);
}

}  // namespace
}  // namespace weft
