#include "lab/testbed/nodes/ports.h"

#include <gtest/gtest.h>

#include <thread>

#include "daemon/udp/datagram.h"
#include "io/udp_socket.h"
#include "lab/network/transit.h"
#include "lab/testbed/nodes/planning.h"

namespace weft::ports_test {
namespace {

constexpr NodeId kHost = NodeId::host(0);
constexpr NodeId kReceiver = NodeId::host(1);
constexpr NodeId kLeaf = NodeId::leaf(0);
constexpr Rate kRate = Rate::from_bits_per_second(100e6);

Packet numbered_packet(int number, int length) {
  Packet packet{.segments = {{kLeaf, kReceiver}}, .source = kHost, .destination = kReceiver};
  packet.offset = number;
  packet.length = static_cast<uint16_t>(length);
  packet.payload = Payload::copy_of(std::vector(length, static_cast<std::byte>(number)));
  return packet;
}

// A host's and its leaf's ends of one cable, over real sockets.
class PortsTest : public testing::TestWithParam<NetworkOptions> {
 protected:
  PortsTest() {
    ClusterPlan plan = plan_local_cluster({.shape = {1, 1, 2}, .link_rate = kRate});
    plan.settings.stall_allowance = 100s;  // However slow this test runs, nothing is clamped.
    plan.network = GetParam();
    cluster_ = *Cluster::create(
        std::filesystem::temp_directory_path() / ("weft-" + std::to_string(fresh_seed())), plan);
    host_ = std::move(*Ports::open(loop_, cluster_, kHost));
    leaf_ = std::move(*Ports::open(loop_, cluster_, kLeaf));
  }
  ~PortsTest() override { std::filesystem::remove_all(cluster_.directory()); }

  void deliver(size_t packets) {
    const Instant patience = clock_now() + 10s;
    while (arrivals_.size() + leaf_->discards().malformed < packets && clock_now() < patience) {
      loop_.run_once(std::min(host_->flush(), patience));
      while (leaf_->receive(arrivals_)) {
      }
    }
    // The leaf passes damage on, so go on to do what the receiving host would.
    Codec codec(*cluster_.read_keys(), kReceiver, fresh_seed());
    for (PortArrival& arrival : std::exchange(arrivals_, {})) {
      Packet& packet = arrival.packet;
      packet.segments.shift();
      if (codec.decode(header_in_transit(packet), packet.body(), packet) == Decoded::kAccepted) {
        arrivals_.push_back(std::move(arrival));
      }
    }
  }

  EventLoop loop_;
  Cluster cluster_;
  std::unique_ptr<Ports> host_;
  std::unique_ptr<Ports> leaf_;
  std::vector<PortArrival> arrivals_;
};

TEST_P(PortsTest, ALateSenderLosesNoLinkTimeAndNeverBeatsTheRate) {
  constexpr int kPackets = 100;
  const auto length_of = [](int number) { return number % 7 == 6 ? number : 1360; };
  const Instant since = loop_.refresh_now() - 5ms;
  for (int number = 0; number < kPackets; ++number) {
    host_->send(0, numbered_packet(number, length_of(number)), host_->next_start(0, since));
  }
  deliver(kPackets);

  ASSERT_EQ(arrivals_.size(), kPackets);
  Instant expected = since;
  for (int number = 0; number < kPackets; ++number) {
    const Packet& packet = arrivals_[number].packet;
    EXPECT_EQ(packet.offset, number);
    EXPECT_EQ(std::ranges::count(packet.body(), static_cast<std::byte>(number)), length_of(number));
    expected += kRate.time_for(packet.link_bytes());
    // An age is rounded to a 500th of itself.
    EXPECT_LE(std::chrono::abs(arrivals_[number].time - expected), (loop_.now() - since) / 500);
  }
  EXPECT_GE(loop_.now(), expected);
}

TEST_P(PortsTest, APriorityPacketThatGoesEarlyKeepsItsTrueTimeAndDelaysNoData) {
  const Instant since = loop_.refresh_now() - 50ms;
  const Instant offered_at = since + 20ms;
  Packet reference = numbered_packet(0, 0);
  reference.kind = PacketKind::kReference;
  host_->send(0, reference, host_->next_start(0, since), offered_at);
  host_->flush();
  host_->send(0, numbered_packet(1, 1360), host_->next_start(0, since));
  deliver(2);

  ASSERT_EQ(arrivals_.size(), 2);
  const Duration rounding = (loop_.now() - since) / 500 + 1ms;
  EXPECT_LE(std::chrono::abs(arrivals_[0].time - offered_at), rounding);
  EXPECT_LE(std::chrono::abs(arrivals_[1].time - since), rounding);
}

TEST_P(PortsTest, APacketThatCrossesInIdleTimeKeepsItsDateAndDelaysNoOther) {
  const Instant since = loop_.refresh_now() - 50ms;
  host_->send(0, numbered_packet(0, 1360), since + 40ms);
  host_->flush();
  const Instant free_at = host_->next_start(0, since);
  host_->send_between(0, numbered_packet(1, 1360), since, since + 5ms);
  EXPECT_EQ(host_->next_start(0, since), free_at);
  deliver(2);

  ASSERT_EQ(arrivals_.size(), 2);
  EXPECT_LE(std::chrono::abs(arrivals_[1].time - (since + 5ms)), (loop_.now() - since) / 500);
}

TEST_P(PortsTest, ACorruptedPacketCostsNoneOfThoseBundledWithIt) {
  const Instant since = loop_.refresh_now() - 50ms;
  const Fault corrupt{.kind = FaultKind::kCorrupt, .links = {{kHost, kLeaf}}, .share = 1};
  for (int number = 0; number < 200; ++number) {
    const Instant start = host_->next_start(0, since);
    host_->links().inject(0, corrupt, number % 2 == 0 ? start : start + 1s);
    host_->send(0, numbered_packet(number, 0), start);
  }
  deliver(200);
  const auto was_spared = [](const PortArrival& arrival) { return arrival.packet.offset % 2 == 1; };
  EXPECT_EQ(std::ranges::count_if(arrivals_, was_spared), 100);
  EXPECT_LT(arrivals_.size(), 150);
}

TEST_P(PortsTest, AHostThatWakesDropsTheDataThatItWasHolding) {
  const Instant frozen_at = loop_.refresh_now() - UdpLink::oldest_age(cluster_.settings()) - 1s;
  host_->send(0, numbered_packet(1, 1360), frozen_at);
  host_->send(0, numbered_packet(2, 1360), loop_.now());
  deliver(1);
  ASSERT_EQ(arrivals_.size(), 1);
  EXPECT_EQ(arrivals_.front().packet.offset, 2);
}

TEST_P(PortsTest, ThreadsThatShareACableKeepItsPacketsWholeAndInOrder) {
  constexpr int kPackets = 250;
  std::mutex mutex;
  host_->share_under(mutex);
  leaf_->share_under(mutex);
  const Instant since = loop_.refresh_now() - 1s;
  const Instant patience = clock_now() + 10s;
  int sent = 0;
  const auto work = [&] {
    for (; clock_now() < patience; std::this_thread::yield()) {
      const std::lock_guard lock(mutex);
      if (arrivals_.size() == kPackets) return;
      if (sent < kPackets)
        host_->send(0, numbered_packet(sent++, 200), host_->next_start(0, since));
      host_->flush();
      loop_.run_once(Instant());
      leaf_->receive(arrivals_);
    }
  };
  { const std::array threads{std::jthread(work), std::jthread(work), std::jthread(work)}; }
  ASSERT_EQ(arrivals_.size(), kPackets);
  for (int number = 0; number < kPackets; ++number) {
    EXPECT_EQ(std::ranges::count(arrivals_[number].packet.body(), std::byte(number)), 200);
  }
}

TEST_P(PortsTest, AStrangerWithTheKeyIsNotHeard) {
  const Address target = cluster_.link_address(kLeaf, 0);
  Result<LinkSocket> stranger = LinkSocket::open(target.with_port(0), target, GetParam());
  Frame frame{.arrival = clock_now()};
  frame.header =
      Codec(*cluster_.read_keys(), kHost, fresh_seed()).encode_header(numbered_packet(1, 0));
  ASSERT_EQ(stranger->send({&frame, 1}, frame.arrival), 1);
  host_->send(0, numbered_packet(2, 0), loop_.now());
  deliver(1);
  ASSERT_EQ(arrivals_.size(), 1);
  EXPECT_EQ(arrivals_.front().packet.offset, 2);
}

INSTANTIATE_TEST_SUITE_P(Networks, PortsTest,
                         testing::Values(NetworkOptions{}, NetworkOptions{.bundling = false},
                                         NetworkOptions{.mtu = 1500},
                                         NetworkOptions{.offload = false, .mtu = 1500}),
                         [](const auto& test) {
                           return std::string(test.param.offload ? "Offload" : "Plain") +
                                  (test.param.bundling ? "Bundled" : "") +
                                  std::to_string(test.param.mtu);
                         });

// A leaf's and a spine's ends of a cable between two machines.
TEST(FarPortsTest, ABusyLinkSendsOnlyFullDatagramsAndNews) {
  const Address address = draw_loopback_address(kDefaultPort);
  ClusterPlan plan = plan_cluster({.shape = {1, 1, 2}, .link_rate = kRate},
                                  {address, address.with_port(kDefaultPort + 100)}, 1);
  plan.settings.stall_allowance = 100s;
  plan.network.mtu = 6000;
  plan.network.far_tick = 10s;
  const Cluster cluster = *Cluster::create(
      std::filesystem::temp_directory_path() / ("weft-" + std::to_string(fresh_seed())), plan);
  EventLoop loop;
  const std::unique_ptr<Ports> leaf = std::move(*Ports::open(loop, cluster, kLeaf));
  const std::unique_ptr<Ports> spine = std::move(*Ports::open(loop, cluster, NodeId::spine(0)));
  Codec codec(*cluster.read_keys(), kHost, fresh_seed());
  std::filesystem::remove_all(cluster.directory());

  constexpr Port kUplink = 2;
  const Instant since = loop.refresh_now() - 1s;
  Instant next_flush;
  const auto arrivals_after = [&](PacketKind kind) {
    Packet packet = numbered_packet(0, 1360);
    packet.kind = kind;
    packet.payload = join(codec.encode_header(packet), packet.body());
    leaf->send(kUplink, packet, leaf->next_start(kUplink, since));
    next_flush = leaf->flush();
    loop.run_once(clock_now() + 20ms);
    std::vector<PortArrival> arrivals;
    while (spine->receive(0, arrivals)) {
    }
    return arrivals.size();
  };

  int prompt = 0;
  while (prompt < 100 && arrivals_after(PacketKind::kData) == 1) ++prompt;
  EXPECT_GT(prompt, 1);
  EXPECT_LT(prompt, 100);
  EXPECT_LE(next_flush, clock_now() + plan.network.far_tick);
  EXPECT_EQ(arrivals_after(PacketKind::kAck), 0);
  EXPECT_EQ(arrivals_after(PacketKind::kData), 0);
  EXPECT_EQ(arrivals_after(PacketKind::kData), 4);
  EXPECT_EQ(arrivals_after(PacketKind::kData), 0);
  EXPECT_EQ(arrivals_after(PacketKind::kNotice), 2);
  EXPECT_EQ(arrivals_after(PacketKind::kProbe), 1);
}

TEST(DatagramTest, NoFramingLeadsOutsideTheDatagram) {
  Random random(1);
  for (int round = 0; round < 100'000; ++round) {
    std::vector<std::byte> bytes(random.below(40));
    for (std::byte& byte : bytes) byte = std::byte(random.chance(0.6) ? 0 : random.below(6));
    datagram::for_each_packet(bytes, [&](std::span<const std::byte> packet, Instant, Duration) {
      EXPECT_LE(packet.data() + packet.size(), bytes.data() + bytes.size());
    });
  }
}

TEST(FarClockTest, FollowsAClockThatJumpsEitherWay) {
  FarClock clock;
  const Instant start{1000s};
  EXPECT_EQ(clock.translate(start - 7s, start), start);
  EXPECT_EQ(clock.translate(start - 7s + 1ms, start + 4ms), start + 1ms);
  EXPECT_EQ(clock.translate(start + 50s, start + 5ms), start + 5ms);
  EXPECT_EQ(clock.translate(start - 900s, start + 3s), start + 3s);
}

}  // namespace
}  // namespace weft::ports_test
