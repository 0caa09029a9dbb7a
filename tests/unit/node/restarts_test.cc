// A restart is no progress, and yet one restart costs only time.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft::restarts_test {
namespace {

using testing::HasSubstr;

constexpr OperationId kMessage{1, kFirstSendSequence};
constexpr Duration kTimeout = 2s;

// Host 0 sends, and its daemon restarts. The parameter is the number of lanes.
class Restarts : public testing::TestWithParam<int> {
 protected:
  Restarts() : hosts_({1, 1, 2}, GetParam()) {
    send_ = hosts_.request(kMessage, {0, 1}, kTimeout);
    send_.schedule.outgoing = hosts_.streams(1, GetParam(), kSlots);
    send_.last_progress = {hosts_.now()};
    send_.keep_progress = [this](Instant at) { send_.last_progress->at = at; };
    send_.keep_suspect = [this](const auto& suspect) { send_.suspect = suspect; };
    hosts_.host(0).submit(send_, hosts_.now());
  }

  void receive() { hosts_.receive(0, 1, kMessage, kTimeout, GetParam(), kSlots); }

  // No data arrives. The receiver accepts the streams, and then restarts without its rank. Returns
  // what that rank would resume.
  Request lose_receiver() {
    hosts_.loses = [](const Packet& packet) { return packet.kind == PacketKind::kData; };
    Request request = hosts_.receive(0, 1, kMessage, 10 * kTimeout, GetParam(), kSlots);
    hosts_.run_for(kTimeout / 8);
    hosts_.restart(1);
    hosts_.run_for(scaled(kTimeout, 0.6));
    return request;
  }

  // The later daemons hear nothing, and have only what the first has kept.
  ErrorCode time_out_among_restarts() {
    hosts_.loses = [](const Packet&) { return true; };
    restart_sender();
    hosts_.run_for(scaled(kTimeout, 0.9));
    restart_sender();
    hosts_.run_for(kTimeout / 4);
    const BareHosts::Ending* ending = hosts_.ending(0, kMessage);
    EXPECT_THAT(hosts_.first_error(), HasSubstr("host0 keeps restarting"));
    return ending != nullptr && !ending->status ? ending->status.error().code : ErrorCode::kInvalid;
  }

  void restart_sender() {
    hosts_.restart(0);
    send_.has_restarted_again = !send_.last_progress->note_restart(hosts_.now());
    hosts_.host(0).submit(send_, hosts_.now());
  }

  void keep_restarting_sender() {
    for (int restarts = 0; restarts < 20; ++restarts) {
      hosts_.run_for(kTimeout / 3);
      if (hosts_.ending(0, kMessage) != nullptr) return;
      restart_sender();
    }
  }

  static constexpr int kSlots = 8;
  BareHosts hosts_;
  Request send_;
};

TEST_P(Restarts, PutOffTheHostsOwnTimeoutOnlyOnce) {
  keep_restarting_sender();
  ASSERT_NE(hosts_.ending(0, kMessage), nullptr);
  EXPECT_LE(hosts_.now() - Instant(), 2 * kTimeout);
  EXPECT_THAT(hosts_.first_error(), HasSubstr("host0 keeps restarting"));
}

bool is_first_slot(const Packet& packet) {
  return packet.kind == PacketKind::kData && packet.offset == 0;
}

TEST_P(Restarts, OfTheSenderDoNotMakeBytesBeyondAGapNewAgain) {
  hosts_.loses = is_first_slot;
  receive();
  keep_restarting_sender();
  EXPECT_LE(hosts_.now() - Instant(), 2 * kTimeout);
}

TEST_P(Restarts, OfTheReceiverDoNotEither) {
  hosts_.loses = is_first_slot;
  Request receive = hosts_.receive(0, 1, kMessage, kTimeout, GetParam(), kSlots);
  LastProgress kept{hosts_.now()};
  receive.keep_progress = [&](Instant at) { kept.at = at; };
  for (int restarts = 0; restarts < 5; ++restarts) {
    hosts_.run_for(kTimeout / 3);
    hosts_.restart(1);
    receive.has_restarted_again = !kept.note_restart(hosts_.now());
    receive.last_progress = kept;
    hosts_.host(1).submit(receive, hosts_.now());
  }
  EXPECT_NE(hosts_.ending(0, kMessage), nullptr);
}

// Half of each stream arrives, and every new daemon is told so again.
TEST_P(Restarts, AreNoProgressForAPeer) {
  hosts_.loses = [&](const Packet& packet) {
    return packet.kind == PacketKind::kData &&
           packet.offset >= uint64_t{kSlots / 2} * hosts_.settings().slot_bytes();
  };
  receive();
  keep_restarting_sender();
  const BareHosts::Ending* ending = hosts_.ending(1, kMessage);
  ASSERT_NE(ending, nullptr);
  EXPECT_LT(ending->at - Instant(), scaled(kTimeout, 1.1));
}

TEST_P(Restarts, CostOnlyTimeIfTheCallThatWasAwaitedCameMeanwhile) {
  hosts_.run_for(scaled(kTimeout, 0.8));
  hosts_.freeze(0);
  receive();
  hosts_.run_for(kTimeout / 2);
  restart_sender();
  hosts_.run_for(kTimeout / 4);
  EXPECT_TRUE(hosts_.has_succeeded(0, kMessage)) << hosts_.first_error();
}

TEST_P(Restarts, DoNotHideALostPeer) {
  lose_receiver();
  EXPECT_EQ(time_out_among_restarts(), ErrorCode::kPeerLost);
}

TEST_P(Restarts, DoNotKeepAPeerLostThatHasComeBack) {
  const Request resumed = lose_receiver();
  ASSERT_EQ(send_.suspect.value().host, 1);
  ASSERT_EQ(send_.suspect.value().symptom, Symptom::kLost);
  hosts_.host(1).submit(resumed, hosts_.now());
  hosts_.run_for(kTimeout / 5);
  EXPECT_EQ(time_out_among_restarts(), ErrorCode::kTimedOut);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutSideLanes, Restarts, testing::Values(1, 3));

}  // namespace
}  // namespace weft::restarts_test
