#include <gtest/gtest.h>

#include "config/node_directory.h"
#include "daemon/bypass/ethernet.h"
#include "daemon/bypass/memory_end.h"
#include "lab/testbed/memory/host_ports.h"
#include "lab/testbed/nodes/planning.h"
#include "lab/testbed/scratch_directory.h"
#include "srv6/addresses.h"

namespace weft::memory_link_test {
namespace {

using bypass::kDataClass;
using bypass::kPriorityClass;
using bypass::kReceiveSlots;
using bypass::kSendSlots;
using bypass::MemoryEnd;

// Two hosts on one leaf. Everything runs on one thread, and the plane only when the test says.
class MemoryLinkTest : public testing::Test {
 protected:
  void start(bool is_shaped) {
    Settings settings;
    settings.shape = {.leaves = 1, .spines = 1, .hosts_per_leaf = 2};
    settings.link_rate = Rate::from_bits_per_second(1e3);
    ClusterPlan plan = plan_local_cluster(settings, SwitchKind::kMemory);
    plan.network.shaped = is_shaped;
    cluster_ = *Cluster::create(folder_->path() / "fabric", plan);
    ASSERT_TRUE(prepare_node_directory(*cluster_, NodeId::plane(0)).ok());
    ports_ = std::move(*HostPorts::open(loop_, *cluster_, 0));
    network_.emplace(loop_, *cluster_, 0, *faults_,
                     std::bind_front(&HostPorts::deliver, ports_.get()));
    connect(0);
    connect(1);
  }

  std::unique_ptr<MemoryEnd> new_end(HostId host) {
    return std::make_unique<MemoryEnd>(
        loop_, bypass::MemoryPlace{bypass::socket_of_plane(*cluster_, 0), 2, host},
        srv6::least_mtu(cluster_->settings()), 0, Instant());
  }

  void settle() {
    for (int turn = 0; turn < 8; ++turn) loop_.run_once(Instant());
  }

  void connect(HostId host) {
    ends_[host] = new_end(host);
    while (!ends_[host]->has_carrier()) loop_.run_once();
  }

  // From the first host to the second.
  bool send(bypass::TrafficClass traffic_class = kDataClass) {
    const Packet packet{.segments = {{NodeId::leaf(0), NodeId::host(1)}},
                        .kind = traffic_class == kDataClass ? PacketKind::kData : PacketKind::kAck,
                        .source = NodeId::host(0),
                        .destination = NodeId::host(1)};
    const MemoryEnd::Frame frame{ends_[0]->take_buffer(),
                                 static_cast<uint32_t>(bypass::frame_size(packet))};
    WEFT_CHECK(frame.bytes != nullptr);
    bypass::write_frame({}, packet, codec_, frame.bytes);
    if (ends_[0]->send(traffic_class, {&frame, 1}) == 1) return true;
    ends_[0]->give_back(frame.bytes);
    return false;
  }

  void forward(Instant now = clock_now()) {
    ports_->collect(*network_, now);
    network_->run_until(now);
    ports_->flush();
  }

  // Whether each frame that waits for the second host is of the priority class.
  std::vector<bool> receive() {
    std::vector<bool> classes;
    for (MemoryEnd::Frame frame{}; ends_[1]->receive(kPriorityClass, {&frame, 1}) == 1 ||
                                   ends_[1]->receive(kDataClass, {&frame, 1}) == 1;
         ends_[1]->give_back(frame.bytes)) {
      classes.push_back(
          has_priority(std::span(frame.bytes, frame.size).subspan(sizeof(bypass::EthernetHeader))));
    }
    return classes;
  }

  std::unique_ptr<testbed::ScratchDirectory> folder_ =
      std::move(*testbed::ScratchDirectory::make());
  std::optional<Cluster> cluster_;
  EventLoop loop_;
  std::unique_ptr<FaultTable> faults_ = std::make_unique<FaultTable>();
  std::unique_ptr<HostPorts> ports_;
  std::optional<PlaneNetwork> network_;
  std::array<std::unique_ptr<MemoryEnd>, 2> ends_;
  Codec codec_{KeyRing::of({}), NodeId::host(0), 0};
};

TEST_F(MemoryLinkTest, AHostThatDoesNotReadMissesFramesAndHoldsNoMoreBuffers) {
  start(false);
  const size_t at_first = ports_->buffers_in_use();
  for (int count = 0; count < 3 * kReceiveSlots; ++count) {
    ASSERT_TRUE(send());
    forward();
  }
  EXPECT_EQ(ends_[1]->missed(), 2 * kReceiveSlots);
  EXPECT_EQ(ports_->buffers_in_use(), at_first + kReceiveSlots);
  EXPECT_EQ(receive().size(), kReceiveSlots);
}

TEST_F(MemoryLinkTest, ThePriorityClassOvertakesAFullQueueOfUnreadData) {
  start(false);
  for (int count = 0; count <= kReceiveSlots; ++count) {
    ASSERT_TRUE(send(count < kReceiveSlots ? kDataClass : kPriorityClass));
    forward();
  }
  EXPECT_TRUE(receive().front());
  EXPECT_EQ(ends_[1]->missed(), 0);
}

TEST_F(MemoryLinkTest, AHostThatOnlyReceivesGivesItsBuffersBack) {
  start(false);
  const size_t at_first = ports_->buffers_in_use();
  for (int count = 0; count < 5 * kReceiveSlots; ++count) {
    ASSERT_TRUE(send());
    forward();
    ASSERT_EQ(receive().size(), 1);
  }
  EXPECT_LT(ports_->buffers_in_use(), at_first + kReceiveSlots);
}

TEST_F(MemoryLinkTest, AllBuffersOfADeadHostComeBackAndItsSuccessorStartsAfresh) {
  start(false);
  const size_t of_one_host = ports_->buffers_in_use() / 2;
  for (int count = 0; count < bypass::kMostFramesAtOnce; ++count) ASSERT_TRUE(send());
  forward();
  ASSERT_NE(ends_[1]->take_buffer(), nullptr);
  ends_[1].reset();
  settle();
  EXPECT_EQ(ports_->buffers_in_use(), of_one_host);

  connect(1);
  ASSERT_TRUE(send());
  forward();
  EXPECT_EQ(receive().size(), 1);
}

TEST_F(MemoryLinkTest, ASecondDaemonWaitsForTheFirstToEnd) {
  start(false);
  const std::unique_ptr<MemoryEnd> second = new_end(1);
  settle();
  EXPECT_FALSE(second->has_carrier());
  EXPECT_TRUE(ends_[1]->has_carrier());
  ends_[1].reset();
  while (!second->has_carrier()) loop_.run_once();
}

TEST_F(MemoryLinkTest, ASlowLinkFillsTheSendQueueAndThePriorityClassOvertakesIt) {
  start(true);
  int queued = 0;
  while (send()) ++queued;
  EXPECT_EQ(queued, kSendSlots);
  ASSERT_TRUE(send(kPriorityClass));

  EXPECT_FALSE(ends_[0]->is_backed_up());  // So far the plane is only late.

  // Each takes 1.072 s on each of its two links.
  const Instant began = clock_now();
  std::vector<bool> classes;
  for (Duration passed{}; passed < 5s; passed += 10ms) {
    forward(began + passed);
    for (const bool is_urgent : receive()) classes.push_back(is_urgent);
  }
  EXPECT_EQ(classes, (std::vector{false, true, false}));  // The first had begun to leave.
  for (Duration passed = 5s; passed < 250s; passed += 10ms) forward(began + passed);
  EXPECT_FALSE(ends_[0]->is_backed_up());
  forward(began + 3h);
  EXPECT_TRUE(ends_[0]->is_backed_up());
}

}  // namespace
}  // namespace weft::memory_link_test
