#include "core/node/link_arbiter.h"

#include <gtest/gtest.h>

namespace weft::link_arbiter_test {
namespace {

const Settings kSettings{.link_rate = Rate::from_bits_per_second(400e9)};

// How many of steering's packets leave before one of the transport's, when both always have one.
int packets_ahead_of_transport(const Timing& timing, PacketKind kind, Duration each) {
  Burst burst;
  const auto source_of = [&](PacketKind of) {
    return [&burst, of] { return burst.assign_if_any(Packet{.kind = of}); };
  };
  LinkArbiter arbiter(timing);
  int packets = 0;
  while (
      arbiter.next(source_of(kind), source_of(PacketKind::kAck), burst, Instant(packets * each)) &&
      burst.first().kind == kind) {
    ++packets;
  }
  return packets;
}

TEST(LinkArbiter, NoticesKeepTheTransportOffASlowLinkForOnlyARoundTrip) {
  const Timing timing{kSettings};
  EXPECT_EQ(packets_ahead_of_transport(timing, PacketKind::kNotice, timing.round_trip * 2 / 5), 3);
  EXPECT_GT(packets_ahead_of_transport(timing, PacketKind::kNotice, timing.packet), 10);
}

TEST(LinkArbiter, ATrainOfProbesIsNotBrokenUp) {
  const Timing timing{kSettings};
  EXPECT_GE(packets_ahead_of_transport(timing, PacketKind::kProbe, timing.round_trip),
            timing.probe_train);
}

}  // namespace
}  // namespace weft::link_arbiter_test
