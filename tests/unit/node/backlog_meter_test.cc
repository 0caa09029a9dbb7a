#include "core/node/backlog_meter.h"

#include <gtest/gtest.h>

#include "core/control/encoding.h"
#include "unit/node/bare_hosts.h"

namespace weft::backlog_meter_test {
namespace {

// The time for each packet, as measured over 1,000 of which every hundredth also meets `stall`.
Duration measure(Duration each, Duration stall) {
  BacklogMeter meter;
  Instant now;
  for (int packet = 0; packet < 1000; ++packet) {
    meter.count_unless_stalled(100, packet > 0, now);
    now += each + (packet % 100 == 50 ? stall : 0s);
  }
  return meter.time * 100 / meter.bytes;
}

TEST(BacklogMeter, SeesASlowLinkButNotAStalledProcess) {
  EXPECT_EQ(measure(400us, 0s), 400us);
  EXPECT_EQ(measure(100us, 30ms), 100us);
}

pb::Telemetry::Port cable_as_reported(BareHosts& hosts, int serial = 1) {
  pb::Envelope poll;
  poll.mutable_poll()->set_serial(serial);
  poll.mutable_poll()->set_wants_telemetry(true);
  hosts.host(0).receive_control(wrap(poll, NodeId::controller(), NodeId::host(0)), hosts.now());
  while (const auto message = hosts.host(0).take_control()) {
    const pb::Envelope envelope = unwrap(*message).value();
    if (envelope.has_answer()) return envelope.answer().telemetry().ports(0);
  }
  return {};
}

// As one does whose processor is the limit. No probe has found its cable slow.
TEST(BacklogMeter, AHostThatSendsSlowlyDoesNotBlameItsLink) {
  for (const int lanes : {1, 4}) {
    BareHosts hosts({1, 1, 2}, lanes);
    hosts.limit_link(0,
                     static_cast<int>(hosts.settings().link_rate.bytes_in(BareHosts::kTick) / 5));
    hosts.receive(0, 1, {1, kFirstSendSequence}, 10s, lanes, /*slots=*/4000);
    hosts.send(0, 1, {1, kFirstSendSequence}, 10s, lanes, /*slots=*/4000);
    hosts.run_for(500ms);
    const pb::Telemetry::Port cable = cable_as_reported(hosts);
    EXPECT_GT(cable.bytes_sent(), 1'000'000);
    EXPECT_EQ(cable.backlog_bytes(), 0);
  }
}

TEST(BacklogMeter, AHostTimesALinkThatBacksUpUntilItNoLongerDoes) {
  BareHosts hosts({1, 1, 2}, 1);
  hosts.limit_link(0, static_cast<int>(hosts.settings().link_rate.bytes_in(BareHosts::kTick) / 5));
  hosts.receive(0, 1, {1, kFirstSendSequence}, 10s, 1, /*slots=*/4000);
  hosts.send(0, 1, {1, kFirstSendSequence}, 10s, 1, /*slots=*/4000);
  hosts.run_for(100ms);
  hosts.host(0).note_link_backed_up(kFirstPlane, hosts.now());
  hosts.run_for(200ms);
  const pb::Telemetry::Port before = cable_as_reported(hosts);
  EXPECT_GT(before.backlog_bytes(), 0);
  hosts.run_for(200ms);
  const pb::Telemetry::Port after = cable_as_reported(hosts, 2);
  EXPECT_GT(after.bytes_sent(), before.bytes_sent());
  EXPECT_EQ(after.backlog_bytes(), before.backlog_bytes());
}

}  // namespace
}  // namespace weft::backlog_meter_test
