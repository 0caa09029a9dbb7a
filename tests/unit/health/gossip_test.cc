#include "core/health/gossip.h"

#include <gmock/gmock.h>

#include <set>

#include "unit/health/gossip_network.h"

namespace weft::gossip_test {
namespace {

using Purpose = Notice::Purpose;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Shape kShape{.leaves = 8, .spines = 8, .hosts_per_leaf = 4};
constexpr HostId kProber = 0;
constexpr Link kLink = Link::up(0, 1);
constexpr Duration kPromised = 5ms;

// Relays and paths are drawn at random, so every test runs on several seeds.
class GossipTest : public testing::TestWithParam<int> {
 protected:
  // Long enough for the hosts' comparisons to have become rare.
  void SetUp() override { network.run_for(20ms); }

  // Without comparisons of tables, only announcements can spread a verdict.
  void drop_queries_and(const std::function<bool(const Packet&, const Notice&)>& others) {
    network.drops = [others](const Packet& packet, const Notice& notice) {
      return notice.purpose == Purpose::kQuery || others(packet, notice);
    };
  }

  void run_two_steps() {
    network.run_one_way();
    network.run_one_way();
  }

  // More than fit in one notice.
  static std::vector<Link> all_uplinks() {
    std::vector<Link> links;
    for (int leaf = 0; leaf < kShape.leaves; ++leaf) {
      for (int spine = 0; spine < kShape.spines; ++spine) links.push_back(Link::up(leaf, spine));
    }
    return links;
  }

  GossipNetwork network{kShape, static_cast<uint64_t>(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Seeds, GossipTest, testing::Range(1, 6));

TEST_P(GossipTest, AVerdictReachesEveryHostInTwoSteps) {
  drop_queries_and([](const Packet& packet, const Notice&) { return crosses(packet, kLink); });
  network.announce(kProber, {kLink});
  run_two_steps();
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, ADeadRelayOnEveryLeafCostsNoTime) {
  for (int leaf = 0; leaf < kShape.leaves; ++leaf) network.kill(leaf * kShape.hosts_per_leaf + 1);
  network.announce(kProber, {kLink});
  run_two_steps();
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, ASecondDeadUplinkThatNobodyKnowsOfCostsNoTime) {
  drop_queries_and([](const Packet& packet, const Notice&) {
    return crosses(packet, kLink) || crosses(packet, Link::up(0, 2));
  });
  network.announce(kProber, {kLink});
  run_two_steps();
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, ThreeMoreDeadUplinksThatNobodyKnowsOfCostNoTime) {
  drop_queries_and([](const Packet& packet, const Notice&) {
    return crosses(packet, kLink) || crosses(packet, Link::up(0, 2)) ||
           crosses(packet, Link::up(0, 3)) || crosses(packet, Link::up(0, 4));
  });
  network.announce(kProber, {kLink});
  run_two_steps();
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, TheLastLivingHostOfEachLeafIsTold) {
  for (int host = 0; host < kShape.hosts(); ++host) {
    if (host % kShape.hosts_per_leaf != 0) network.kill(host);
  }
  drop_queries_and([](const Packet&, const Notice&) { return false; });
  network.announce(kProber, {kLink});
  network.run_for(2 * network.timing().probe_return);
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, ALostAnnouncementIsRepeated) {
  drop_queries_and([](const Packet&, const Notice&) { return true; });
  network.announce(kProber, {kLink});
  network.run_for(10 * network.timing().probe_return);
  ASSERT_EQ(network.hosts_using(kLink).size(), kShape.hosts() - 1);
  drop_queries_and([](const Packet&, const Notice&) { return false; });
  network.run_for(10 * network.timing().probe_return);
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, AnAnnouncementTakesTheOnlyWorkingPathThoughItIsLabelledFailed) {
  drop_queries_and([](const Packet& packet, const Notice&) {
    return packet.path != kNoPath && packet.source.index() == kProber && !crosses(packet, kLink);
  });
  network.announce(kProber, {kLink});
  network.run_for(2 * network.timing().probe_return);
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, AnnouncementsEndOnceConfirmedAndALeafThatIsCutOffIsGivenUp) {
  int to_cut_leaf = 0;
  int to_others = 0;
  drop_queries_and([&](const Packet& packet, const Notice& notice) {
    const bool is_cut = packet.destination.index() / kShape.hosts_per_leaf == 7;
    if (notice.purpose == Purpose::kAnnouncement) ++(is_cut ? to_cut_leaf : to_others);
    return is_cut;
  });
  network.announce(kProber, {kLink});
  network.run_for(kPromised);
  EXPECT_EQ(to_others, 2 + 4 * (kShape.leaves - 2));  // Its own leaf needs no path, and gets two.
  EXPECT_GT(std::exchange(to_cut_leaf, 0), kShape.spines);
  network.run_for(10 * kPromised);
  EXPECT_EQ(to_cut_leaf, 0);
}

TEST_P(GossipTest, MoreVerdictsThanFitInOneNoticeAllArrive) {
  ASSERT_GT(all_uplinks().size(), Notice::kMostStates);
  network.announce(kProber, all_uplinks());
  run_two_steps();
  for (const Link link : all_uplinks()) EXPECT_THAT(network.hosts_using(link), IsEmpty());
}

TEST_P(GossipTest, NewsWaitsForRoomInAFullQueue) {
  FabricMap& map = network.host(kProber).map;
  while (map.has_room_for_news())
    map.send_news(Notice{Purpose::kQuery}.to_packet(), 1, std::nullopt);
  drop_queries_and([](const Packet& packet, const Notice&) {
    return packet.source.index() != kProber;  // So its neighbours can hear only from itself.
  });
  network.announce(kProber, {kLink});
  network.run_for(2 * network.timing().probe_return);
  for (const HostId host : {1, 2, 3}) EXPECT_TRUE(network.host(host).links.has_failed(kLink));
}

// Questions arrive faster than the link takes their answers, so the queue is full whenever timers
// run.
TEST_P(GossipTest, AFloodOfQuestionsDoesNotStarveNews) {
  GossipNetwork::Host& prober = network.host(kProber);
  const auto flood = [&] {
    const Notice query{Purpose::kQuery, prober.links.digest()};
    for (int count = 0; count < 5000; ++count) prober.gossip.receive(query, 1, network.now());
  };
  const LinkState verdict = network.judge(kProber, kLink);
  flood();
  prober.gossip.announce(std::array{verdict}, network.now());
  std::set<LeafId> told;
  for (int round = 1; round <= 3; ++round) {
    while (const std::optional<Packet> packet = prober.map.transmit()) {
      if (Notice::from(*packet)->purpose != Purpose::kAnnouncement) continue;
      told.insert(prober.map.leaf_of(packet->destination.index()));
    }
    flood();
    prober.gossip.expire(network.now() + round * network.timing().probe_return);
  }
  EXPECT_EQ(told.size(), kShape.leaves);
}

TEST_P(GossipTest, ATableGoesWholeOrIsCountedAsShed) {
  GossipNetwork::Host& prober = network.host(kProber);
  for (const Link link : all_uplinks()) network.judge(kProber, link);
  while (prober.map.transmit()) {
  }
  // Each answer has two parts, so one more packet leaves room for only half of the last.
  prober.map.send(Notice{Purpose::kConfirmation}.to_packet(), 1);
  constexpr size_t kQueries = 3000;
  for (size_t count = 0; count < kQueries; ++count) {
    prober.gossip.receive({Purpose::kQuery, prober.links.digest() + 1}, 1, network.now());
  }
  size_t states = 0;
  while (const auto packet = prober.map.transmit()) states += Notice::from(*packet)->states.size();
  EXPECT_GT(prober.map.shed_messages(), 0);
  EXPECT_EQ(states, (kQueries - prober.map.shed_messages()) * all_uplinks().size());
}

// Its leaf has confirmed the announcement, so the prober will not repeat it.
TEST_P(GossipTest, AHostThatMissedAVerdictFindsOutByOneComparison) {
  constexpr HostId kDeaf = 13;
  network.drops = [](const Packet& packet, const Notice&) {
    return packet.destination.index() == kDeaf;
  };
  network.announce(kProber, {kLink});
  network.run_for(100ms);
  ASSERT_THAT(network.hosts_using(kLink), ElementsAre(kDeaf));
  network.drops = [](const Packet&, const Notice&) { return false; };
  network.host(kDeaf).gossip.compare_tables();
  run_two_steps();
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, DigestsAloneSpreadVerdictsThatWereNeverAnnounced) {
  const Link other = Link::up(7, 3);
  network.judge(kProber, kLink);
  network.judge(31, other);
  network.run_for(kPromised);
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
  EXPECT_THAT(network.hosts_using(other), IsEmpty());
}

TEST_P(GossipTest, AVerdictReachesEveryHostInTimeThoughAThirdOfAllNoticesAreLost) {
  Random random(GetParam());
  network.drops = [&](const Packet&, const Notice&) { return random.chance(1.0 / 3); };
  network.announce(kProber, {kLink});
  network.run_for(kPromised);
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, EqualTablesAreNeverSent) {
  network.announce(kProber, {kLink});
  network.run_for(kPromised);
  int queries = 0;
  size_t states = 0;
  network.drops = [&](const Packet&, const Notice& notice) {
    queries += notice.purpose == Purpose::kQuery;
    states += notice.states.size();
    return false;
  };
  network.run_for(20ms);
  EXPECT_GT(queries, 0);
  EXPECT_EQ(states, 0);
}

TEST_P(GossipTest, AReplayedAnnouncementDoesNotUndoANewerVerdict) {
  const Notice old{.purpose = Purpose::kAnnouncement, .states = {network.judge(kProber, kLink)}};
  network.announce(kProber, {kLink}, Condition::kHealthy);
  run_two_steps();
  network.host(9).gossip.receive(old, kProber, Instant());
  network.run_for(kPromised);
  EXPECT_EQ(network.hosts_using(kLink).size(), kShape.hosts());
}

TEST_P(GossipTest, TwoProbersWhoDisagreeLeaveEverybodyWithTheWorseNews) {
  network.announce(0, {kLink}, Condition::kLossy);
  network.announce(1, {kLink}, Condition::kGray);
  run_two_steps();
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, ARestartedHostHasCaughtUpOnlyOnceItHasTheWholeTable) {
  constexpr HostId kRestarted = 13;
  network.announce(kProber, all_uplinks());
  network.run_for(kPromised);
  network.start(kRestarted);
  network.drops = [](const Packet&, const Notice& notice) {
    return notice.states.size() == Notice::kMostStates;  // The first part of each table.
  };
  network.run_for(network.timing().probe_return);
  EXPECT_FALSE(network.host(kRestarted).gossip.has_caught_up());
  network.drops = [](const Packet&, const Notice&) { return false; };
  network.run_for(network.timing().probe_return);
  EXPECT_TRUE(network.host(kRestarted).gossip.has_caught_up());
  EXPECT_EQ(network.host(kRestarted).links.states().size(), all_uplinks().size());
}

TEST_P(GossipTest, HostsThatRestartTogetherDoNotTakeEachOthersEmptyTablesForTheTruth) {
  network.announce(kProber, {kLink});
  network.run_for(kPromised);
  const std::vector<HostId> restarted = {12, 13, 14, 15};  // A whole leaf.
  for (const HostId host : restarted) network.start(host);
  for (int step = 0; step < 100; ++step) {
    network.run_one_way();
    for (const HostId id : restarted) {
      const GossipNetwork::Host& host = network.host(id);
      ASSERT_TRUE(!host.gossip.has_caught_up() || host.links.has_failed(kLink));
    }
  }
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, AHostThatNobodyAnswersStartsWithoutThem) {
  network.drops = [](const Packet&, const Notice&) { return true; };
  network.start(13);
  network.run_for(network.timing().probe_patience / 2);
  EXPECT_FALSE(network.host(13).gossip.has_caught_up());
  network.run_for(network.timing().probe_patience);
  EXPECT_TRUE(network.host(13).gossip.has_caught_up());
}

TEST_P(GossipTest, RepeatsByTheOnlyWorkingPathTryEachRelayInTurn) {
  for (int host = 0; host < kShape.hosts(); ++host) {
    if (host % kShape.hosts_per_leaf != 0) network.kill(host);
  }
  drop_queries_and([](const Packet& packet, const Notice&) {
    return packet.path != kNoPath && packet.source.index() == kProber && !crosses(packet, kLink);
  });
  network.announce(kProber, {kLink});
  network.run_for(16 * network.timing().probe_return);  // Four repeats.
  EXPECT_THAT(network.hosts_using(kLink), IsEmpty());
}

TEST_P(GossipTest, AHostThatStartsDoesNotCatchUpFromOneThatWasCutOff) {
  constexpr HostId kRestarted = 12;
  constexpr HostId kCutOff = 13;
  network.judge(kCutOff, network.host(kCutOff).map.own_cable());
  int answers = 0;
  network.drops = [&](const Packet& packet, const Notice& notice) {
    const bool is_to_restarted = packet.destination == NodeId::host(kRestarted);
    const bool is_from_cut_off = packet.source == NodeId::host(kCutOff);
    answers += is_to_restarted && is_from_cut_off && notice.purpose == Purpose::kTable;
    return is_to_restarted && !is_from_cut_off;
  };
  // It asks hosts at random, and after a while starts without an answer.
  while (answers == 0) {
    network.start(kRestarted);
    network.run_for(network.timing().probe_return);
    ASSERT_FALSE(network.host(kRestarted).gossip.has_caught_up());
  }
}

}  // namespace
}  // namespace weft::gossip_test
