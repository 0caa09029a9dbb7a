#include <gmock/gmock.h>

#include "daemon/native/native_nic.h"
#include "io/udp_socket.h"
#include "lab/testbed/nodes/planning.h"
#include "lab/testbed/scratch_directory.h"

namespace weft::ip_nic_test {
namespace {

const NodeId kSender = NodeId::host(0);
const NodeId kReceiver = NodeId::host(1);

// Two hosts on this machine's loopback.
class IpNicTest : public testing::Test {
 protected:
  static ClusterPlan make_plan() {
    Settings settings;
    settings.shape = Shape::hashed(2, 1);
    settings.link_rate = Rate::from_bits_per_second(1e10);
    return plan_local_cluster(settings, SwitchKind::kIp);
  }

  std::unique_ptr<NativeNic> open(NodeId host) {
    return std::move(
        NativeNic::open(loop_, cluster_, host, std::make_shared<check::ProbeInbox>())->front());
  }

  void send(PathId path, uint8_t lane) {
    Burst burst;
    burst.assign({.lane = lane, .source = kSender, .destination = kReceiver, .path = path});
    sender_->send(burst, loop_.refresh_now());
    sender_->flush();
  }

  std::unique_ptr<testbed::ScratchDirectory> folder_ =
      std::move(*testbed::ScratchDirectory::make());
  Cluster cluster_ = *Cluster::create(folder_->path() / "fabric", make_plan());
  EventLoop loop_;
  std::unique_ptr<NativeNic> sender_ = open(kSender);
};

// With a hop limit of 0 it would pass for one that a host has forwarded, and earn no receipt.
TEST_F(IpNicTest, APacketArrivesFromItsSourceHavingCrossedOneSwitch) {
  const std::unique_ptr<NativeNic> receiver = open(kReceiver);
  send(5, 0);
  loop_.run_once(clock_now() + 10s);
  std::vector<std::tuple<NodeId, PathId, int>> arrived;
  receiver->receive([&](std::span<const Arrival> batch) {
    for (const Arrival& each : batch) {
      arrived.emplace_back(each.packet.source, each.packet.path, each.packet.hop_limit);
    }
  });
  EXPECT_THAT(arrived, testing::ElementsAre(std::tuple(kSender, 5, kHopLimit - 1)));
}

TEST_F(IpNicTest, APacketLeavesFromItsPathsPortForItsLanesPort) {
  const Descriptor socket =
      std::move(*open_udp_socket(cluster_.lane_address(kReceiver, 3), 1 << 16));
  const Watch watch(loop_, socket.get(), [](uint32_t) {});
  for (const PathId path : {0, 7, 127, 7}) {
    send(path, 3);
    loop_.run_once(clock_now() + 10s);
    Address from;
    socklen_t size = sizeof(from);
    ASSERT_EQ(recvfrom(socket.get(), nullptr, 0, 0, from.raw(), &size), 0);
    EXPECT_EQ(from, cluster_.source_address(kSender, path));
  }
}

}  // namespace
}  // namespace weft::ip_nic_test
