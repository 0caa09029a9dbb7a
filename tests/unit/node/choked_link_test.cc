// What a host does when its link carries only a few packets in a timeout, or none for most of one.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/health/gossip_network.h"
#include "unit/node/bare_hosts.h"

namespace weft::choked_link_test {
namespace {

constexpr Duration kTimeout = 1s;
constexpr OperationId kMessage{1, kFirstSendSequence};

TEST(ChokedLink, LetsTheOpenOfAStarvedOperationOvertakeThoseThatOnlyWait) {
  BareHosts hosts({1, 1, 2}, 1);
  hosts.run_for(kTimeout);
  hosts.limit_link(0, 6);  // About 35 opens in a timeout.
  for (GroupId group = 2; group < 6; ++group) {
    for (uint64_t number = 0; number < 16; ++number) {
      hosts.send(0, 1, {group, kFirstSendSequence + number}, 100 * kTimeout);
    }
  }
  hosts.send(0, 1, kMessage, kTimeout);
  hosts.receive(0, 1, kMessage, kTimeout);
  hosts.run_for(kTimeout);
  EXPECT_TRUE(hosts.has_succeeded(0, kMessage)) << hosts.first_error();
}

TEST(ChokedLink, CountsTheAnswersThatItShedsAndStillCarriesAMessage) {
  constexpr int kQuestions = 5000;
  BareHosts hosts({1, 1, 2}, 1);
  hosts.run_for(kTimeout);
  const int before = hosts.packets_sent(PacketKind::kResponse);
  Packet challenge{.kind = PacketKind::kChallenge};
  challenge.source = NodeId::host(1);
  challenge.destination = NodeId::host(0);
  challenge.path = path_within_rack(kFirstPlane);
  for (int count = 0; count < kQuestions; ++count) hand_in(hosts.host(0), challenge, hosts.now());
  hosts.send(0, 1, kMessage, kTimeout);
  hosts.receive(0, 1, kMessage, kTimeout);
  hosts.run_for(kTimeout);
  const int answered = hosts.packets_sent(PacketKind::kResponse) - before;
  EXPECT_LT(answered, kQuestions);
  EXPECT_EQ(hosts.host(0).counters().shed_messages, kQuestions - answered);
  EXPECT_TRUE(hosts.has_succeeded(0, kMessage)) << hosts.first_error();
}

TEST(ChokedLink, NeedNotCarryASecondOpenIfTheAnswerToTheFirstIsLost) {
  BareHosts hosts({1, 1, 2}, 1);
  hosts.run_for(kTimeout);
  std::map<PacketKind, int> seen;
  hosts.loses = [&](const Packet& packet) {
    const bool is_first = seen[packet.kind]++ == 0;
    return packet.kind == (is_first ? PacketKind::kAck : PacketKind::kOpen);
  };
  hosts.receive(0, 1, kMessage, kTimeout);
  hosts.send(0, 1, kMessage, kTimeout);
  hosts.run_for(kTimeout);
  EXPECT_TRUE(hosts.has_succeeded(0, kMessage)) << hosts.first_error();
}

TEST(ChokedLink, CarriesAChallengeBeforeNotices) {
  const Settings settings{.shape = {1, 1, 2}, .link_rate = Rate::from_bits_per_second(1e9)};
  const Timing timing(settings);
  GossipNetwork::Host host{timing, settings.shape, 0, 1};
  while (host.map.transmit()) continue;
  host.map.send({.kind = PacketKind::kNotice}, 1);
  host.map.send({.kind = PacketKind::kChallenge}, 1);
  EXPECT_EQ(host.map.transmit().value().kind, PacketKind::kChallenge);
}

// Host 0 waits for both others. Host 1 answers as soon as it can, and host 2 never.
std::optional<HostId> culprit_after_an_outage_of(Duration outage) {
  BareHosts hosts({1, 1, 3}, 1);
  hosts.run_for(kTimeout);
  Request request = hosts.request(kMessage, {0, 1, 2}, kTimeout);
  request.schedule.incoming = {hosts.streams(1).front(), hosts.streams(2).front()};
  hosts.host(0).submit(request, hosts.now());
  hosts.receive(0, 1, kMessage, 100 * kTimeout);
  hosts.loses = [](const Packet&) { return true; };
  hosts.run_for(outage);
  hosts.loses = nullptr;
  hosts.run_for(kTimeout);
  return hosts.ending(0, kMessage)->status.error().culprit;
}

// Host 1 waits for a send that host 0 has skipped, and so never starts what host 0 waits for.
TEST(LossyLink, IsNotBlamedForOneLostEcho) {
  BareHosts hosts({1, 1, 2}, 1);
  hosts.run_for(kTimeout);
  int echoes = 0;
  hosts.loses = [&](const Packet& packet) {
    const bool is_to_itself =
        packet.source == NodeId::host(1) && packet.destination == packet.source;
    return is_to_itself && packet.kind == PacketKind::kProgressQuery && echoes++ == 0;
  };
  hosts.receive(0, 1, kMessage, kTimeout * 9 / 8);
  hosts.send(0, 1, {kMessage.group, 0}, kTimeout);
  hosts.run_for(2 * kTimeout);
  EXPECT_GT(echoes, 0);
  EXPECT_EQ(hosts.ending(0, {kMessage.group, 0})->status.error().culprit, 0) << hosts.first_error();
}

TEST(DarkLink, IsBlamedIfItComesBackTooLateToHearFromEveryPeer) {
  EXPECT_EQ(culprit_after_an_outage_of(kTimeout * 9 / 10), 0);
  EXPECT_EQ(culprit_after_an_outage_of(kTimeout * 7 / 10), 2);
}

// A host that wakes from a long pause finds data in its socket, and may not acknowledge it until it
// has tried to catch up on failed links. Returns for how long it then waits.
Duration wait_after_waking_in_the_dark(int lanes, Duration timeout) {
  BareHosts hosts({2, 2, 2}, lanes);
  hosts.run_for(kTimeout);
  std::optional<Packet> unread;
  hosts.loses = [&](const Packet& packet) {
    if (!unread && packet.kind == PacketKind::kData && packet.lane == lanes - 1) unread = packet;
    return unread.has_value();
  };
  hosts.receive(0, 2, kMessage, timeout, lanes, /*slots=*/2);
  hosts.send(0, 2, kMessage, timeout, lanes, /*slots=*/2);
  hosts.run_for(10 * BareHosts::kTick);
  hosts.freeze(2);
  hosts.run_for(Timing(hosts.settings()).packet_lifetime);
  hosts.thaw(2);
  const Instant woke_at = hosts.now();
  hand_in(hosts.host(2), unread.value(), woke_at);
  hosts.run_for(2 * timeout);
  return hosts.ending(2, kMessage)->at - woke_at;
}

TEST(DarkLink, MakesNoProgressByALateAcknowledgement) {
  constexpr Duration kLongerThanThePause = 1200ms;
  for (const int lanes : {1, 2}) {
    EXPECT_NEAR(to_seconds(wait_after_waking_in_the_dark(lanes, kLongerThanThePause)),
                0.98 * to_seconds(kLongerThanThePause), 0.03)
        << lanes;
  }
}

TEST(ChokedLink, MakesNoProgressByAcknowledgingToASenderThatHasFallenSilent) {
  constexpr GroupId kGroups = 16;
  BareHosts hosts({1, 1, 2}, 1);
  hosts.run_for(kTimeout);
  hosts.loses = [&](const Packet& packet) {
    if (packet.kind == PacketKind::kData) {
      hosts.limit_link(1, 6);
    }
    return packet.kind == PacketKind::kData && packet.offset > 0;
  };
  for (GroupId group = 1; group <= kGroups; ++group) {
    hosts.receive(0, 1, {group, kFirstSendSequence}, kTimeout, /*lanes=*/1, /*slots=*/2);
    hosts.send(0, 1, {group, kFirstSendSequence}, kTimeout, /*lanes=*/1, /*slots=*/2);
  }
  hosts.run_for(10 * BareHosts::kTick);
  hosts.freeze(0);
  hosts.run_for(kTimeout * 21 / 20);
  for (GroupId group = 1; group <= kGroups; ++group) {
    EXPECT_NE(hosts.ending(1, {group, kFirstSendSequence}), nullptr) << group;
  }
}

}  // namespace
}  // namespace weft::choked_link_test
