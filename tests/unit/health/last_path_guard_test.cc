#include "core/health/last_path_guard.h"

#include <gtest/gtest.h>

#include "unit/health/gossip_network.h"

namespace weft {
namespace {

// Probes that left together come back overdue, and ever later.
bool holds_probes(bool had_returned_in_time) {
  const Settings settings{.shape = {2, 1, 2}, .link_rate = Rate::from_bits_per_second(1e9)};
  const Timing timing(settings);
  const GossipNetwork::Host host{timing, settings.shape, 0, 1};
  LastPathGuard guard(settings, timing, host.map, host.links);
  constexpr Link kUp = Link::up(0, 0);
  std::vector<Packet> probes;
  for (uint64_t number = 0; number < 8; ++number) {
    probes.push_back({.kind = PacketKind::kProbe, .stream_id = 7, .offset = number});
    guard.probe_sent(probes.back(), kUp);
    if (had_returned_in_time) guard.probe_returned(probes.back(), Instant(timing.round_trip));
  }
  Instant now(timing.probe_return);
  for (const Packet& probe : probes) guard.probe_returned(probe, now += timing.round_trip);
  return guard.quiet_until(kUp) > now;
}

TEST(LastPathGuard, HoldsProbesThatReturnFromAGrowingQueue) {
  EXPECT_TRUE(holds_probes(/*had_returned_in_time=*/false));
}

TEST(LastPathGuard, TakesNoReplaysForAQueue) {
  EXPECT_FALSE(holds_probes(/*had_returned_in_time=*/true));
}

}  // namespace
}  // namespace weft
