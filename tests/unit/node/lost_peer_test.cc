// A call that is never made is blamed on a host that has lost its ranks, if the group has one.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft::lost_peer_test {
namespace {

constexpr OperationId kCollective{1, 0};
constexpr OperationId kMessage{1, kFirstSendSequence};
constexpr Duration kTimeout = 2s;
constexpr int kSlots = 10'000;

// As in a swamped daemon: what host 1 said before its rank came arrives after its acceptance.
TEST(ADenialThatWasOvertaken, IsNoSignOfALostRank) {
  BareHosts hosts({1, 1, 2}, 1);
  const auto hand_in_as = [&](Packet packet, const Packet& body) {
    packet.length = body.length;
    packet.payload = body.payload;
    hand_in(hosts.host(0), packet, hosts.now());
  };
  hosts.loses = [&](const Packet& packet) {
    if (packet.source.index() != 1 || packet.destination.index() != 0) {
      return packet.kind == PacketKind::kData;
    }
    if (packet.kind == PacketKind::kAck) {
      std::array<Receipt, Ack::kMostReceipts> receipts;
      const Ack denial{.standing = Ack::Standing::kNotSubmitted,
                       .serial = Ack::from(packet, receipts).value().serial};
      hand_in_as(packet, packet);
      hand_in_as(packet, denial.to_packet());
    } else if (packet.kind == PacketKind::kProgressReport) {
      ProgressReport report = ProgressReport::from(packet).value();
      report.standing = ProgressReport::Standing::kAbsent;
      hand_in_as(packet, report.to_packet());
    }
    return packet.kind == PacketKind::kAck || packet.kind == PacketKind::kProgressReport;
  };
  hosts.receive(0, 1, kMessage, 100 * kTimeout);
  hosts.send(0, 1, kMessage, kTimeout);
  hosts.run_for(2 * kTimeout);
  ASSERT_NE(hosts.ending(0, kMessage), nullptr);
  EXPECT_EQ(hosts.ending(0, kMessage)->status.error().code, ErrorCode::kTimedOut);
}

// Host 0 sends to hosts 1 and 2, slowly. Host 1 restarts, which only host 0 can notice.
class LostPeer : public testing::Test {
 protected:
  LostPeer() {
    hosts_.limit_link(0, 5'000);
    Request send = hosts_.request(kCollective, {0, 1, 2, 3}, kTimeout);
    send.schedule.outgoing = {hosts_.streams(1, 1, kSlots)[0], hosts_.streams(2, 1, kSlots)[0]};
    hosts_.host(0).submit(send, hosts_.now());
    resumed_ = hosts_.receive(0, 1, kCollective, kTimeout, 1, kSlots);
    hosts_.receive(0, 2, kCollective, kTimeout, 1, kSlots);
    hosts_.run_for(kTimeout / 4);
    hosts_.restart(1);
  }

  // Host 3 waits for a message that host 2 does not send. Host 1's rank may come back meanwhile.
  std::optional<HostId> culprit(std::optional<Duration> returns_after = std::nullopt) {
    hosts_.receive(2, 3, kMessage, kTimeout);
    if (returns_after) {
      hosts_.run_for(*returns_after);
      hosts_.host(1).submit(resumed_, hosts_.now());
    }
    hosts_.run_for(scaled(kTimeout, 1.1));
    const BareHosts::Ending* ending = hosts_.ending(3, kMessage);
    return ending != nullptr && !ending->status ? ending->status.error().culprit : std::nullopt;
  }

  BareHosts hosts_{{1, 1, 4}, 1};
  Request resumed_;
};

TEST_F(LostPeer, IsNamedInAnotherQueueThoughItsOperationStillAdvances) {
  EXPECT_EQ(culprit(), 1) << hosts_.first_error();
  EXPECT_THAT(hosts_.first_error(), testing::HasSubstr("host2 has sent nothing"));
}

TEST_F(LostPeer, IsNotNamedIfItsRankSoonComesBack) {
  EXPECT_EQ(culprit(kTimeout / 4), 2) << hosts_.first_error();
}

}  // namespace
}  // namespace weft::lost_peer_test
