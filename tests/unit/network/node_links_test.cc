#include "lab/network/node_links.h"

#include <gtest/gtest.h>

#include "lab/scenario/scenario.h"

namespace weft {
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
          .length = 4096};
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
  EXPECT_NEAR(to_seconds(send().arrival - kStart), 2 * (4096 + 88 + 38) * 8 / 400e9, 2e-10);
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

TEST_F(LeafLinks, ABlackholePassesWhatSwitchesSay) {
  inject("kind = 'blackhole'");
  EXPECT_EQ(send().copies, 0);
  EXPECT_EQ(send({.kind = PacketKind::kNotice, .source = NodeId::leaf(0)}).copies, 1);
  EXPECT_FALSE(links_.take_light_change(kStart + 1ms));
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

}  // namespace
}  // namespace weft
