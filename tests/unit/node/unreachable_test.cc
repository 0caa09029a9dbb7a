// Every host of a chain learns who is at its end, long before the timeout.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "unit/node/bare_hosts.h"

namespace weft::unreachable_test {
namespace {

constexpr OperationId kCollective{1, 0};
constexpr HostId kLast = 3;

// Each host waits for the next. The last never makes the call.
class Chain : public testing::Test {
 protected:
  Chain() {
    hosts_.run_for(1s);
    for (HostId host = 0; host < kLast; ++host) {
      Request request = hosts_.request(kCollective, {0, 1, 2, kLast}, 1800s);
      request.schedule.incoming = hosts_.streams(host + 1);
      request.unreachable_timeout = host == 0 ? 30s : Duration::max();
      request.keep_suspect = [this, host](const auto& suspect) { suspects_[host] = suspect; };
      hosts_.host(host).submit(request, hosts_.now());
    }
  }

  void warn_first_host(HostId witness, const Suspect& suspect) {
    Packet packet = StallWarning{kCollective.group, suspect}.to_packet();
    packet.source = NodeId::host(witness);
    packet.destination = NodeId::host(0);
    Freshness(Timing(hosts_.settings()), {}, 0, {}).stamp(packet, hosts_.now());
    hand_in(hosts_.host(0), packet, hosts_.now());
    hosts_.run_for(1100ms);
  }

  BareHosts hosts_{{1, 1, 4}, 1};
  std::array<std::optional<Suspect>, kLast> suspects_;
};

TEST_F(Chain, KnowsAnUnreachableHostInTimeForTheLibrarysNextLook) {
  hosts_.freeze(kLast);
  hosts_.run_for(3900ms);
  for (const std::optional<Suspect>& suspect : suspects_) {
    EXPECT_EQ(suspect.value().host, kLast);
    EXPECT_EQ(suspect.value().symptom, Symptom::kSilent);
    EXPECT_GE(suspect.value().lasted, kUntilUnreachable);
  }
}

TEST_F(Chain, CountsNeitherLatenessNorEarlierOutagesAsUnreachable) {
  hosts_.freeze(kLast);
  hosts_.run_for(20s);
  hosts_.thaw(kLast);
  hosts_.run_for(35s);
  hosts_.freeze(kLast);
  hosts_.run_for(29s);
  EXPECT_EQ(hosts_.ending(0, kCollective), nullptr);
  hosts_.run_for(6s);
  ASSERT_NE(hosts_.ending(0, kCollective), nullptr);
  EXPECT_EQ(hosts_.ending(0, kCollective)->status.error().culprit, kLast);
  EXPECT_THAT(hosts_.first_error(), testing::HasSubstr("host2 is held up: host3 does not answer"));
}

TEST_F(Chain, BelievesNoDeafHost) {
  hosts_.loses = [](const Packet& packet) { return packet.destination == NodeId::host(1); };
  hosts_.run_for(5s);
  EXPECT_EQ(suspects_[0].value().host, 1);
  EXPECT_EQ(suspects_[1].value().symptom, Symptom::kNoEcho);
  EXPECT_EQ(suspects_[2].value().host, 1);
}

TEST_F(Chain, CountsOnlyTheLatestWarningOfEachWitness) {
  hosts_.run_for(20s);
  warn_first_host(1, {2, Symptom::kSilent, 15s});
  warn_first_host(2, {kLast, Symptom::kSilent, 5s});
  EXPECT_EQ(suspects_[0].value().host, 2);
  warn_first_host(1, {kLast, Symptom::kSilent, 5s});
  EXPECT_EQ(suspects_[0].value().host, kLast);
}

TEST_F(Chain, CountsAWarningOnlyWhileItIsRecent) {
  hosts_.run_for(20s);
  EXPECT_FALSE(suspects_[0]);
  warn_first_host(2, {kLast, Symptom::kSilent, 5s});
  EXPECT_EQ(suspects_[0].value().host, kLast);
  hosts_.run_for(5s);
  EXPECT_FALSE(suspects_[0]);
}

TEST(Culprit, IsRememberedByAHostThatIsThenCutOffItself) {
  BareHosts hosts({1, 1, 2}, 1);
  hosts.run_for(1s);
  hosts.freeze(1);
  hosts.receive(1, 0, kCollective, 1s);
  hosts.run_for(700ms);
  hosts.loses = [](const Packet&) { return true; };
  hosts.run_for(400ms);
  ASSERT_NE(hosts.ending(0, kCollective), nullptr);
  EXPECT_EQ(hosts.ending(0, kCollective)->status.error().culprit, 1) << hosts.first_error();
}

TEST(Warnings, GrowNeitherWithTheQueuesNorWithTheWitnesses) {
  constexpr HostId kWitnesses = 40;
  BareHosts hosts({1, 1, 2 * kWitnesses}, 1);
  hosts.run_for(1s);
  std::vector<HostId> all(2 * kWitnesses);
  std::iota(all.begin(), all.end(), 0);
  for (HostId host = 0; host < kWitnesses; ++host) {
    hosts.freeze(kWitnesses + host);
    for (uint64_t queue = 0; queue < 4; ++queue) {
      Request request =
          hosts.request({1, kFirstSendSequence + (queue << kSendNumberBits)}, all, 2s);
      request.schedule.incoming = hosts.streams(kWitnesses + host);
      hosts.host(host).submit(request, hosts.now());
    }
  }
  hosts.run_for(1900ms);
  EXPECT_GE(hosts.packets_sent(PacketKind::kWarning), all.size() - 1);
  EXPECT_LT(hosts.packets_sent(PacketKind::kWarning), all.size() * kWitnesses / 2);
}

}  // namespace
}  // namespace weft::unreachable_test
