// Hosts on a network that hashes: what they report of their paths, and what is made of that.
#include <gmock/gmock.h>

#include "core/control/encoding.h"
#include "core/control/troubled_peers.h"
#include "unit/node/bare_hosts.h"

namespace weft::hashed_paths_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// With so many lanes.
class HashedPaths : public testing::TestWithParam<int> {
 protected:
  // Each lane's packets are hashed apart, and so are the two directions.
  void keep_one_route_in(int routes, int which = 0) {
    hosts.loses = [routes, which](const Packet& packet) {
      return mix(packet.source.bits() << 4 | packet.lane, packet.path) % routes != uint64_t(which);
    };
  }

  // Returns how long it took.
  Duration send_a_message(int slots = 256) {
    const Instant start = hosts.now();
    const OperationId id{1, kFirstSendSequence + sent_++};
    hosts.receive(0, 1, id, 10s, GetParam(), slots);
    hosts.send(0, 1, id, 10s, GetParam(), slots);
    while (hosts.ending(0, id) == nullptr) hosts.run_for(BareHosts::kTick);
    EXPECT_TRUE(hosts.has_succeeded(0, id)) << hosts.first_error();
    return hosts.now() - start;
  }

  void send_for(Duration time) {
    for (const Instant end = hosts.now() + time; hosts.now() < end;) send_a_message();
  }

  std::optional<pb::Telemetry::TroubledPeer> report() {
    pb::Envelope poll;
    poll.mutable_poll()->set_serial(++polls_);
    poll.mutable_poll()->set_incarnation(incarnation_);
    poll.mutable_poll()->set_wants_telemetry(true);
    hosts.host(0).receive_control(wrap(poll, NodeId::controller(), NodeId::host(0)), hosts.now());
    while (const auto message = hosts.host(0).take_control()) {
      const pb::Answer answer = unwrap(*message).value().answer();
      if (!answer.has_telemetry()) continue;
      incarnation_ = answer.incarnation();
      if (answer.telemetry().troubled_peers().empty()) return std::nullopt;
      return answer.telemetry().troubled_peers(0);
    }
    ADD_FAILURE() << "no report";
    return std::nullopt;
  }

  BareHosts hosts{Shape::hashed(2, 1), GetParam()};

 private:
  Sequence sent_ = 0;
  int polls_ = 0;
  uint64_t incarnation_ = 0;
};

TEST_P(HashedPaths, OneRouteInEightEachWayIsSoonAsGoodAsAll) {
  const Duration usual = send_a_message();
  for (const int survivor : {0, 5}) {
    keep_one_route_in(8, survivor);
    for (int call = 0; call < 8; ++call) send_a_message();
    for (int call = 0; call < 8; ++call) EXPECT_LT(send_a_message(), 2 * usual);
  }
}

// Opens have grown rare by the time that a check of all paths is due.
TEST_P(HashedPaths, TheLastFewPortsAreFoundHoweverLongTheOthersHaveBeenTried) {
  hosts.loses = [this](const Packet& packet) {
    return packet.path < 120 || hosts.now() < Instant(2s);
  };
  send_a_message(/*slots=*/1);
}

TEST_P(HashedPaths, AWrongMtuOnSomeIsReportedUntilItIsMended) {
  send_for(2s);
  EXPECT_FALSE(report());
  hosts.loses = [](const Packet& packet) { return packet.path % 8 == 3 && packet.size() > 1500; };
  send_for(4s);
  const auto trouble = report();
  ASSERT_TRUE(trouble);
  EXPECT_EQ(trouble->host(), 1);
  EXPECT_GE(trouble->silent_paths(), 4);
  EXPECT_EQ(trouble->loss_in_ten_thousand(), 0);
  hosts.loses = nullptr;
  send_for(2s);
  EXPECT_FALSE(report());
}

TEST_P(HashedPaths, LossThatNoPathAvoidsIsReported) {
  Random random(1);
  hosts.loses = [&](const Packet&) { return random.chance(0.03); };
  for (int call = 0; call < 20; ++call) send_a_message();
  const auto trouble = report();
  ASSERT_TRUE(trouble);
  EXPECT_NEAR(trouble->loss_in_ten_thousand(), 300, 150);
  hosts.run_for(61s);
  EXPECT_FALSE(report());
}

INSTANTIATE_TEST_SUITE_P(Lanes, HashedPaths, testing::Values(1, 3));

// In racks of four.
std::vector<std::string> problems_of(const std::vector<TroubledPair>& pairs) {
  std::vector<Problem> problems;
  find_troubled_ends(pairs, Shape::hashed(16, 4), problems);
  std::vector<std::string> texts;
  for (const Problem& problem : problems) texts.push_back(problem.subject + ": " + problem.text);
  return texts;
}

TEST(TroubledEnds, AreTheRackOrTheHostThatMostPairsShare) {
  EXPECT_THAT(problems_of({{4, 9, 2}, {5, 13, 3}, {7, 0, 1}, {1, 22, 0, 250}, {8, 22, 0, 310}}),
              ElementsAre(HasSubstr("leaf1: 6 of the paths from leaf1 to 3 hosts deliver nothing"),
                          HasSubstr("host22: paths from 2 hosts to host22 lose up to 3.1%")));
}

TEST(TroubledEnds, AreFewHoweverManyPairsSuffer) {
  std::vector<TroubledPair> pairs;
  for (HostId host = 0; host < 64; ++host) pairs.push_back({host, HostId(63 - host), 1});
  const std::vector<std::string> problems = problems_of(pairs);
  ASSERT_EQ(problems.size(), 8);
  EXPECT_THAT(problems.back(), HasSubstr("36 of the paths from 36 hosts to 36 hosts"));
}

}  // namespace
}  // namespace weft::hashed_paths_test
