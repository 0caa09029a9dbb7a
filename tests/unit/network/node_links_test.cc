#include "lab/network/node_links.h"

#include <gtest/gtest.h>

#include <cmath>

#include "lab/scenario/scenario.h"

namespace weft::node_links_test {
namespace {

const Settings kSettings{.shape = {.leaves = 2, .spines = 2, .hosts_per_leaf = 2},
                         .link_rate = Rate::from_bits_per_second(400e9)};
constexpr Port kToSpine0 = 2;
constexpr Instant kStart{};

Fault fault_of(std::string_view keys) {
  return *parse_fault(keys, kSettings.shape);
}

Packet data_through(int spine) {
  return {.segments = {{NodeId::leaf(0), NodeId::spine(spine), NodeId::leaf(1), NodeId::host(2)}},
          .source = NodeId::host(0),
          .destination = NodeId::host(2),
          .length = 4096};
}

Packet data_of_size(int bytes) {
  Packet packet = data_through(0);
  packet.length -= packet.size() - bytes;
  return packet;
}

class LeafLinks : public testing::Test {
 protected:
  void inject(const std::string& keys) {
    links_.inject(next_id_++, fault_of("link = 'leaf0>spine0'\n" + keys), kStart);
  }

  Passage send(const Packet& packet = data_through(0), Instant waiting_since = kStart) {
    return links_.send(kToSpine0, packet,
                       std::max(links_.port(kToSpine0).free_at(), waiting_since));
  }

  template <typename Predicate>
  int count_of_ten_thousand(Predicate predicate) {
    int count = 0;
    for (int packet = 0; packet < 10'000; ++packet) count += predicate(send());
    return count;
  }

  void offer(double load, Duration from, Duration to) {
    for (Duration time = from; time < to; time += scaled(kSettings.packet_time(), 1 / load)) {
      links_.offer(kToSpine0, data_through(0), kStart + time);
    }
  }

  LinkMeasures measures() { return links_.measures(kStart + 1s); }

  NodeLinks links_{kSettings, NodeId::leaf(0), 1};
  int next_id_ = 0;
};

TEST_F(LeafLinks, APacketCostsItsBytesAndEthernets) {
  send();
  EXPECT_NEAR(to_seconds(send().arrival - kStart), 2 * (4096 + 96 + 38) * 8 / 400e9, 2e-10);
}

TEST_F(LeafLinks, LossHarmsItsShareAndCountsIt) {
  inject("kind = 'loss'\nshare = 0.02");
  const int lost = count_of_ten_thousand([](Passage passage) { return passage.copies == 0; });
  EXPECT_NEAR(lost, 200, 50);
  EXPECT_EQ(measures().packets_hit[0], lost);
}

TEST_F(LeafLinks, CorruptionReachesHeaderAndPayload) {
  inject("kind = 'corrupt'\nshare = 1.0");
  const int in_header = count_of_ten_thousand(
      [](Passage passage) { return passage.flipped_bit.value() < 8 * kHeaderBytes; });
  EXPECT_NEAR(in_header, 10'000 * kHeaderBytes / data_through(0).size(), 50);
}

TEST_F(LeafLinks, ABlackholeDropsEveryPacketAndKeepsItsLight) {
  inject("kind = 'blackhole'");
  EXPECT_EQ(send().copies, 0);
  EXPECT_EQ(send({.kind = PacketKind::kAck, .source = NodeId::leaf(0)}).copies, 0);
  EXPECT_FALSE(links_.take_light_change(kStart + 1ms));
  EXPECT_EQ(measures().packets_hit[0], 2);
  EXPECT_EQ(measures().data_packets_hit[0], 1);
}

TEST_F(LeafLinks, AWrongMtuDropsOnlyLargerPackets) {
  inject("kind = 'blackhole'\nover = '1500B'");
  EXPECT_EQ(send(data_of_size(1500)).copies, 1);
  EXPECT_EQ(send(data_of_size(1501)).copies, 0);
}

TEST_F(LeafLinks, HarmBySizeIsInProportion) {
  inject("kind = 'loss'\nshare = 0.4\nby_size = true");
  inject("kind = 'corrupt'\nshare = 0.2\nby_size = true");
  for (const int fraction : {1, 10}) {
    const Packet packet = data_of_size(data_through(0).size() / fraction);
    int lost = 0;
    int flipped = 0;
    for (int count = 0; count < 100'000; ++count) {
      const Passage passage = send(packet);
      lost += passage.copies == 0;
      flipped += passage.flipped_bit.has_value();
    }
    EXPECT_NEAR(lost * fraction, 40'000, 2000);
    EXPECT_NEAR(flipped * fraction, 20'000, 1500);
  }
}

TEST_F(LeafLinks, BurstsLastTheirLengthAndCoverTheirShareOfTheTime) {
  inject("kind = 'loss'\nshare = 0.2\nburst = '20us'");
  constexpr int kMicroseconds = 1'000'000;
  int lost = 0;
  std::map<int, int> runs;  // How many there were of each length.
  for (int time = 0, run = 0; time < kMicroseconds; ++time) {
    if (send(data_through(0), kStart + time * 1us).copies == 0) {
      ++lost;
      ++run;
    } else if (const int length = std::exchange(run, 0); length > 0 && length < time) {
      ++runs[length];
    }
  }
  EXPECT_NEAR(lost, 0.2 * kMicroseconds, 0.01 * kMicroseconds);
  EXPECT_EQ(runs.begin()->first, 20);
  // A burst stands alone if none starts in the 20 us before it or during it: 0.8 x 0.8 of them.
  EXPECT_NEAR(runs[20], 0.64 * -std::log(0.8) * kMicroseconds / 20, 300);
}

TEST_F(LeafLinks, BackgroundTrafficComesAtPoissonTimesWhileItLasts) {
  inject("kind = 'background'\nshare = 0.5\nat = '1ms'\nuntil = '11ms'");
  BackgroundTraffic& background = links_.background();
  const Duration mean_gap = 2 * kSettings.packet_time();
  int packets = 0;
  int long_gaps = 0;
  for (Instant last = kStart + 1ms; background.next_arrival() != kNever; ++packets) {
    ASSERT_GE(background.next_arrival(), last);
    long_gaps += background.next_arrival() - last > mean_gap;
    last = background.next_arrival();
    ASSERT_EQ(background.take(), kToSpine0);
  }
  EXPECT_NEAR(packets / ratio(10ms, mean_gap), 1, 0.02);
  EXPECT_NEAR(1.0 * long_gaps / packets, std::exp(-1), 0.01);
  EXPECT_EQ(send(background.packet(), kStart + 2ms).copies, 0);
  EXPECT_EQ(measures().packets_hit[0], 0);
}

TEST_F(LeafLinks, BackgroundTrafficIsNotReplayedWhenItsFaultIsMoved) {
  const Fault fault = fault_of("kind = 'background'\nlink = 'leaf0>spine0'\nshare = 0.5");
  links_.inject(0, fault, kStart);
  while (links_.background().next_arrival() < kStart + 2ms) links_.background().take();
  links_.inject(0, fault, kStart + 1ms);
  EXPECT_NEAR(to_seconds(links_.background().next_arrival() - kStart), 2e-3, 5e-6);
}

TEST_F(LeafLinks, FaultsCombine) {
  inject("kind = 'duplicate'\nshare = 1.0");
  inject("kind = 'reorder'\nshare = 1.0\ndelay = '1ms'");
  inject("kind = 'degrade'\nshare = 0.25");
  const Passage passage = send();
  EXPECT_EQ(passage.copies, 2);
  EXPECT_EQ(passage.arrival, links_.port(kToSpine0).free_at() + 1ms);
  EXPECT_NEAR(ratio(links_.port(kToSpine0).free_at() - kStart, kSettings.packet_time()), 4, 0.01);
}

TEST_F(LeafLinks, AFaultLastsFromItsStartUntilItIsHealed) {
  inject("kind = 'down'\nat = '1ms'");
  EXPECT_EQ(send().copies, 1);
  EXPECT_EQ(send(data_through(0), kStart + 1ms).copies, 0);
  EXPECT_FALSE(links_.take_light_change(kStart + 1ms).value().lit);
  links_.heal(0, kStart + 2ms);
  EXPECT_EQ(send(data_through(0), kStart + 2ms).copies, 1);
  EXPECT_TRUE(links_.take_light_change(kStart + 2ms).value().lit);
}

TEST_F(LeafLinks, AFlapIsToldEachTime) {
  inject("kind = 'flap'\nperiod = '1ms'\nat = '1ms'\nuntil = '3500us'");
  std::vector<std::pair<Duration, bool>> told;
  while (links_.next_light_change() != kNever) {
    const Instant now = links_.next_light_change();
    while (auto change = links_.take_light_change(now)) {
      told.emplace_back(now - kStart, change->lit);
    }
  }
  const decltype(told) expected = {{1ms, false}, {2ms, true}, {3ms, false}, {3500us, true}};
  EXPECT_EQ(told, expected);
}

TEST_F(LeafLinks, OverloadIsTheLongestRun) {
  offer(1.5, 0ms, 300us);
  offer(1.0, 300us, 5ms);
  offer(1.1, 5ms, 7500us);
  EXPECT_EQ(measures().longest_overload, 2500us);
  EXPECT_NEAR(measures().peak_load, 1.1, 0.002);
}

TEST_F(LeafLinks, OverloadFollowsADegradedLinksCapacity) {
  inject("kind = 'degrade'\nshare = 0.25");
  offer(0.5, 0ms, 3ms);
  EXPECT_EQ(measures().longest_overload, 3ms);
  EXPECT_NEAR(measures().peak_load, 2, 0.01);
}

TEST_F(LeafLinks, AFailedLinkIsNeverOverloaded) {
  inject("kind = 'loss'\nshare = 0.02");
  offer(2, 0ms, 3ms);
  EXPECT_EQ(measures().longest_overload, 0ms);
}

TEST(HostLinks, NotesTheLastDataThroughAFaultUnlessNoPathIsBetter) {
  NodeLinks links(kSettings, NodeId::host(0), 1);
  links.inject(0, fault_of("kind = 'loss'\nlink = 'spine0>leaf1'\nshare = 0.02"), kStart);
  links.inject(1, fault_of("kind = 'kill'\nnode = 'spine1'\nat = '5ms'"), kStart);
  links.inject(2, fault_of("kind = 'blackhole'\nlink = 'leaf1>spine0'"), kStart);
  Packet probe = data_through(0);
  probe.kind = PacketKind::kProbe;

  links.send(0, data_through(0), kStart + 1ms);
  links.send(0, probe, kStart + 2ms);
  links.send(0, data_through(1), kStart + 3ms);
  links.send(0, data_through(1), kStart + 6ms);
  links.send(0, data_through(0), kStart + 7ms);  // Lossy, but the best that is left.

  const std::map<int, Instant> expected = {{0, kStart + 1ms}, {1, kStart + 6ms}};
  EXPECT_EQ(links.measures(kStart + 1s).last_packet, expected);
}

TEST(HostLinks, NotesDataThatAFaultMayHaveCaughtOnItsWay) {
  NodeLinks links(kSettings, NodeId::host(0), 1);
  links.inject(0, fault_of("kind = 'down'\nlink = 'spine0>leaf1'\nat = '2ms'"), kStart);
  links.inject(1, fault_of("kind = 'loss'\nlink = 'host0-leaf0'\nshare = 0.1\nat = '4ms'"), kStart);
  links.send(0, data_through(0), kStart + 1ms);
  links.send(0, data_through(1), kStart + 3ms);
  links.send(0, data_through(1), kStart + 5ms);  // Its own cable is the only path.

  const std::map<int, Instant> expected = {{0, kStart + 1ms}, {1, kStart + 3ms}};
  EXPECT_EQ(links.measures(kStart + 1s).last_packet, expected);
}

TEST(HostLinks, CarryWhatBackgroundTrafficOrDegradationLeaves) {
  for (const char* keys : {"kind = 'background'\nshare = 0.7", "kind = 'degrade'\nshare = 0.3"}) {
    NodeLinks links(kSettings, NodeId::host(0), 1);
    links.inject(0, fault_of(std::string("link = 'host0>leaf0'\n") + keys), kStart);
    int packets = 0;
    for (; links.port(0).free_at() < kStart + 20ms; ++packets) {
      ASSERT_EQ(links.send(0, data_through(0), links.port(0).free_at()).copies, 1);
    }
    EXPECT_NEAR(packets / ratio(20ms, kSettings.packet_time()), 0.3, 0.01) << keys;
  }
}

// The ideal multiplies the shares.
TEST(HostLinks, BackgroundTrafficTakesItsShareOfWhatOtherFaultsLeave) {
  NodeLinks links(kSettings, NodeId::host(0), 1);
  links.inject(0, fault_of("link = 'host0>leaf0'\nkind = 'background'\nshare = 0.6"), kStart);
  links.inject(1, fault_of("link = 'host0>leaf0'\nkind = 'degrade'\nshare = 0.25"), kStart);
  links.inject(2, fault_of("link = 'host0>leaf0'\nkind = 'background'\nshare = 0.5"), kStart);
  int packets = 0;
  for (; links.port(0).free_at() < kStart + 20ms; ++packets) {
    links.send(0, data_through(0), links.port(0).free_at());
  }
  EXPECT_NEAR(packets / ratio(20ms, kSettings.packet_time()), 0.4 * 0.25 * 0.5, 0.003);
}

}  // namespace
}  // namespace weft::node_links_test
