#include "unit/node/bare_hosts.h"

namespace weft::announced_calls_test {
namespace {

// Two hosts with sockets, which have exchanged a packet and so hold tickets.
class AnnouncedCalls : public testing::Test {
 protected:
  AnnouncedCalls() {
    for (const HostId id : {0, 1}) {
      hosts_.host(id).set_driver_state({.packets_per_message = 15}, hosts_.now());
      call(id, {1, 0}, "a sum");
    }
    hosts_.run_for(500ms);
  }

  void call(HostId id, OperationId operation, const char* description, uint64_t choices = 1) {
    Request request = hosts_.request(operation, {0, 1}, 10s);
    request.description = description;
    request.schedule.outgoing = request.schedule.incoming = hosts_.streams(1 - id);
    request.schedule.choices = choices;
    hosts_.host(id).submit(request, hosts_.now());
  }

  static constexpr OperationId kNext{1, 1};
  BareHosts hosts_{{.leaves = 2, .spines = 2, .hosts_per_leaf = 1}, 1};
};

TEST_F(AnnouncedCalls, DataWhoseOpenIsLostDoesNotPassForThatOfARepeatedCall) {
  hosts_.loses = [](const Packet& packet) { return packet.kind == PacketKind::kOpen; };
  const int acks = hosts_.packets_sent(PacketKind::kAck);
  call(0, kNext, "a product");
  call(1, kNext, "a sum");
  hosts_.run_for(100ms);
  EXPECT_EQ(hosts_.packets_sent(PacketKind::kData), 4);
  EXPECT_EQ(hosts_.packets_sent(PacketKind::kAck), acks);

  hosts_.loses = nullptr;
  hosts_.run_for(500ms);
  EXPECT_NE(hosts_.first_error().find("ranks disagree"), std::string::npos);
}

TEST_F(AnnouncedCalls, HostsThatPlanDifferentlyBothFail) {
  call(0, kNext, "a product", 1);
  call(1, kNext, "a product", 2);
  hosts_.run_for(100ms);
  for (const HostId id : {0, 1}) {
    ASSERT_NE(hosts_.ending(id, kNext), nullptr);
    EXPECT_FALSE(hosts_.has_succeeded(id, kNext));
    EXPECT_EQ(hosts_.host(id).counters().bytes_received, hosts_.settings().slot_bytes())
        << hosts_.first_error();
  }
}

TEST_F(AnnouncedCalls, AnotherCallTakesOneRoundTrip) {
  for (const HostId id : {0, 1}) call(id, kNext, "a product");
  hosts_.run_for(3 * BareHosts::kTick);
  for (const HostId id : {0, 1}) EXPECT_TRUE(hosts_.has_succeeded(id, kNext));
}

// A first message has gone from host 0 to host 1, and left a ticket for the second.
class AnnouncedMessages : public AnnouncedCalls {
 protected:
  AnnouncedMessages() {
    hosts_.send(0, 1, kFirst, 10s);
    hosts_.receive(0, 1, kFirst, 10s);
    hosts_.run_for(100ms);
  }

  bool have_both_succeeded() const {
    return hosts_.has_succeeded(0, kSecond) && hosts_.has_succeeded(1, kSecond);
  }

  static constexpr OperationId kFirst{1, send_sequence(0, 1, 0, 0)};
  static constexpr OperationId kSecond{1, send_sequence(0, 1, 0, 1)};
};

TEST_F(AnnouncedMessages, TakeOneRoundTrip) {
  hosts_.receive(0, 1, kSecond, 10s);
  hosts_.send(0, 1, kSecond, 10s);
  hosts_.run_for(3 * BareHosts::kTick);
  EXPECT_TRUE(have_both_succeeded());
}

TEST_F(AnnouncedMessages, WaitAtTheirReceiversHostAndDoNotSucceedThere) {
  hosts_.send(0, 1, kSecond, 10s);
  hosts_.run_for(1s);
  EXPECT_EQ(hosts_.ending(0, kSecond), nullptr);
  hosts_.receive(0, 1, kSecond, 10s);
  hosts_.run_for(BareHosts::kTick);
  EXPECT_TRUE(hosts_.has_succeeded(1, kSecond));
}

TEST_F(AnnouncedMessages, SucceedThoughEveryAcknowledgementIsLostUntilTheyHaveEnded) {
  hosts_.loses = [](const Packet& packet) { return packet.kind == PacketKind::kAck; };
  hosts_.receive(0, 1, kSecond, 10s);
  hosts_.send(0, 1, kSecond, 10s);
  hosts_.run_for(20ms);
  ASSERT_TRUE(hosts_.has_succeeded(1, kSecond));
  hosts_.loses = nullptr;
  hosts_.run_for(2s);
  EXPECT_TRUE(have_both_succeeded()) << hosts_.first_error();
}

TEST_F(AnnouncedMessages, AreSentAgainToAReceiverThatHasRestarted) {
  hosts_.send(0, 1, kSecond, 10s);
  hosts_.run_for(20ms);
  hosts_.restart(1);
  hosts_.receive(0, 1, kSecond, 10s);
  hosts_.run_for(3s);
  EXPECT_TRUE(have_both_succeeded()) << hosts_.first_error();
  EXPECT_EQ(hosts_.host(1).counters().bytes_received, hosts_.settings().slot_bytes());
}

// A sender believes "completed" without having been accepted, so that must be said of no other.
TEST_F(AnnouncedMessages, DoNotSucceedForTheSuccessOfThoseAroundThem) {
  constexpr OperationId kThird{1, send_sequence(0, 1, 0, 2)};
  hosts_.receive(0, 1, kSecond, 10s);
  hosts_.run_for(10ms);
  ASSERT_TRUE(hosts_.host(1).withdraw(kSecond, {ErrorCode::kAborted, "left"}, hosts_.now()));
  hosts_.send(0, 1, kSecond, 10s);
  hosts_.send(0, 1, kThird, 10s);
  hosts_.receive(0, 1, kThird, 10s);
  hosts_.run_for(2s);
  ASSERT_TRUE(hosts_.has_succeeded(0, kThird));
  EXPECT_EQ(hosts_.ending(0, kSecond), nullptr);

  hosts_.restart(1);
  for (const OperationId& id : {kFirst, kThird}) {
    hosts_.host(1).restore_successes(id.group, /*incarnation=*/2, id.sequence, id.sequence,
                                     kOperator);
  }
  hosts_.run_for(15s);
  ASSERT_NE(hosts_.ending(0, kSecond), nullptr);
  EXPECT_FALSE(hosts_.has_succeeded(0, kSecond));
}

TEST_F(AnnouncedMessages, OfAnotherSizeAreNotTaken) {
  hosts_.send(0, 1, kSecond, 10s, /*lanes=*/1, /*slots=*/2);
  hosts_.receive(0, 1, kSecond, 10s);
  hosts_.run_for(1s);
  EXPECT_FALSE(hosts_.has_succeeded(0, kSecond) || hosts_.has_succeeded(1, kSecond));
  EXPECT_FALSE(hosts_.first_error().empty());
}

}  // namespace
}  // namespace weft::announced_calls_test
