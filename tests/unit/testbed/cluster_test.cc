#include <gmock/gmock.h>

#include <set>

#include "config/cluster_file.h"
#include "daemon/udp/link_socket.h"
#include "io/clock.h"
#include "lab/testbed/nodes/planning.h"

namespace weft::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

ClusterPlan plan_of(Shape shape, int machines) {
  std::vector<Address> addresses;
  for (int machine = 0; machine < machines; ++machine) {
    const std::string ip =
        "127.0." + std::to_string(machine / 250) + "." + std::to_string(1 + machine % 250);
    addresses.push_back(*Address::resolve(ip, kDefaultPort));
  }
  return plan_cluster({.shape = shape, .link_rate = Rate::from_bits_per_second(10e6)}, addresses,
                      4);
}

class ClusterTest : public testing::Test {
 protected:
  ~ClusterTest() override { fs::remove_all(directory_); }

  std::string error_of(const ClusterPlan& plan) {
    const Result<Cluster> cluster = Cluster::create(directory_, plan);
    return cluster ? "" : cluster.error().message;
  }

  fs::path directory_ = fs::temp_directory_path() / ("weft-" + std::to_string(fresh_seed()));
};

TEST_F(ClusterTest, AnyNumberOfMachinesGivesEveryNodeItsOwnPorts) {
  const Shape shape{64, 32, 32};
  for (const int machines : {1, 2, 12, 64, 65, 96, 97, 160, 1000}) {
    ASSERT_TRUE(Cluster::create(directory_, plan_of(shape, machines))) << machines;
    const Result<Cluster> cluster = Cluster::load(directory_);
    std::set<std::string> addresses;
    for (const NodeId node : all_nodes(cluster->settings())) {
      ASSERT_TRUE(addresses.insert(cluster->management_address(node).text()).second);
      for (Port port = 0; !node.is_controller() && port < shape.ports(node); ++port) {
        ASSERT_TRUE(addresses.insert(cluster->link_address(node, port).text()).second);
      }
    }
  }
}

TEST_F(ClusterTest, NinetySixMachinesHoldALeafWithItsHostsOrASpine) {
  const std::string text = format_cluster_file(plan_of({64, 32, 32}, 96));
  EXPECT_THAT(text, HasSubstr("nodes = \"leaf3 host96-127\""));
  EXPECT_THAT(text, HasSubstr("nodes = \"spine9\""));
}

TEST_F(ClusterTest, TheFileReadsBackAsItWasWritten) {
  ClusterPlan plan = plan_of({3, 4, 5}, 2);
  plan.network = {.shaped = false, .offload = false, .mtu = 1500};
  plan.etcd = {"http://127.0.0.1:2379", "http://127.0.0.2:2379"};
  plan.state_root = "/var/lib/a \"quoted\" name";
  const std::string text = format_cluster_file(plan);
  EXPECT_EQ(format_cluster_file(*parse_cluster_file(text, "cluster.toml")), text);
}

TEST_F(ClusterTest, ANodeOnTwoMachinesOrOnNoneIsNamed) {
  ClusterPlan plan = plan_of({2, 2, 2}, 2);
  plan.machines[1].nodes.push_back(NodeId::leaf(0));
  EXPECT_THAT(error_of(plan), HasSubstr("leaf0 is listed twice"));
  plan.machines.pop_back();
  EXPECT_THAT(error_of(plan), HasSubstr("leaf1 runs nowhere"));
}

TEST_F(ClusterTest, AKeyThatOthersCanReadIsRefused) {
  const Result<Cluster> cluster = Cluster::create(directory_, plan_of({1, 1, 2}, 1));
  ASSERT_TRUE(cluster->read_keys());
  EXPECT_NE(cluster->read_keys()->accepted[0]->to_text(), *cluster->read_token());
  fs::permissions(directory_ / "key", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(cluster->read_keys().error().message, HasSubstr("chmod 600"));
}

TEST_F(ClusterTest, AnOrdinaryNetworkGetsASmallerPayload) {
  ClusterPlan plan = plan_of({1, 1, 2}, 1);
  plan.network.mtu = 1500;
  EXPECT_EQ(largest_payload(plan), 1360);
}

}  // namespace
}  // namespace weft::cluster_test
