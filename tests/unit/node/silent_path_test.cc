// What a host reports of a path whose data class is stuck, or only waits in a long queue.
#include <gtest/gtest.h>

#include "core/control/encoding.h"
#include "unit/node/bare_hosts.h"

namespace weft::silent_path_test {
namespace {

// With so many lanes.
class SilentPath : public testing::TestWithParam<int> {
 protected:
  SilentPath() { hosts.run_for(1s); }

  // Of data from host 0 by spine 1. Nothing arrives if that is the longest duration.
  void delay_data_by(Duration delay) {
    hosts.loses = [this, delay](const Packet& packet) {
      if (packet.source.index() != 0 || packet.path != 1 || packet.is_urgent()) return false;
      if (delay != Duration::max()) queue_.emplace(hosts.now() + delay, packet);
      return true;
    };
  }

  void run_for(Duration time) {
    for (const Instant end = hosts.now() + time; hosts.now() < end;) {
      hosts.run_for(BareHosts::kTick);
      while (!queue_.empty() && queue_.begin()->first <= hosts.now()) {
        hand_in(hosts.host(1), queue_.extract(queue_.begin()).mapped(), hosts.now());
      }
    }
  }

  void send_a_short_message() {
    const OperationId id{1, kFirstSendSequence + sent_++};
    hosts.receive(0, 1, id, 10s, GetParam(), /*slots=*/8);
    hosts.send(0, 1, id, 10s, GetParam(), /*slots=*/8);
    while (hosts.ending(0, id) == nullptr) run_for(BareHosts::kTick);
    EXPECT_TRUE(hosts.has_succeeded(0, id)) << hosts.first_error();
  }

  bool is_reported() {
    pb::Envelope poll;
    poll.mutable_poll()->set_serial(++polls_);
    poll.mutable_poll()->set_incarnation(incarnation_);
    poll.mutable_poll()->set_wants_telemetry(true);
    hosts.host(0).receive_control(wrap(poll, NodeId::controller(), NodeId::host(0)), hosts.now());
    while (const auto message = hosts.host(0).take_control()) {
      const pb::Envelope envelope = unwrap(*message).value();
      if (!envelope.answer().has_telemetry()) continue;
      incarnation_ = envelope.answer().incarnation();
      return envelope.answer().telemetry().silent_paths_size() > 0;
    }
    ADD_FAILURE() << "no report";
    return false;
  }

  BareHosts hosts{{.leaves = 2, .spines = 2, .hosts_per_leaf = 1}, GetParam()};

 private:
  std::multimap<Instant, Packet> queue_;
  Sequence sent_ = 0;
  int polls_ = 0;
  uint64_t incarnation_ = 0;
};

TEST_P(SilentPath, AQueueThatOutlastsEveryStreamIsNotReported) {
  for (const Duration delay : {60ms, 400ms}) {
    delay_data_by(delay);
    for (const Instant end = hosts.now() + 6s; hosts.now() < end;) {
      send_a_short_message();
      ASSERT_FALSE(is_reported()) << to_seconds(delay);
    }
  }
}

TEST_P(SilentPath, AStuckQueueIsReportedFromTheFirstCallsUntilItHeals) {
  delay_data_by(Duration::max());
  for (int call = 0; call < 2; ++call) send_a_short_message();
  run_for(1100ms);
  EXPECT_TRUE(is_reported());
  run_for(70s);
  EXPECT_TRUE(is_reported());
  hosts.loses = nullptr;
  run_for(1s);
  EXPECT_FALSE(is_reported());
  const int scouts = hosts.packets_sent(PacketKind::kScout);
  run_for(5s);
  EXPECT_EQ(hosts.packets_sent(PacketKind::kScout), scouts);
}

TEST_P(SilentPath, APeerThatIsGoneProvesNothingAndIsLeftAlone) {
  delay_data_by(Duration::max());
  for (int call = 0; call < 2; ++call) send_a_short_message();
  hosts.freeze(1);
  run_for(3s);
  const int scouts = hosts.packets_sent(PacketKind::kScout);
  run_for(5s);
  EXPECT_FALSE(is_reported());
  EXPECT_EQ(hosts.packets_sent(PacketKind::kScout), scouts);
}

INSTANTIATE_TEST_SUITE_P(Lanes, SilentPath, testing::Values(1, 2));

}  // namespace
}  // namespace weft::silent_path_test
