#include "core/health/host_cable_meter.h"

#include <gtest/gtest.h>

#include "core/topology/planner.h"

namespace weft::host_cable_meter_test {
namespace {

// In full packets' time at the nominal rate.
struct Loop {
  double per_packet = 0;  // Whatever its size.
  double per_full = 1;    // For the bytes of a full packet.
  double data_gap = 2;
  int batch = 1;  // So many probes in a row are noticed at once.
  bool is_processor_busy = false;
  int planes = 1;
  bool leaves_singly = false;  // Each probe only once the last is back.
  double wait = 0;             // From its return until it is read.
};

// Returns the share of its rate at which the meter holds the cable to run after much traffic.
double share_found(const Loop& loop, std::vector<int>* trains_at = nullptr) {
  Settings settings{.shape = {2, 2, 1}, .link_rate = Rate::from_bits_per_second(400e9)};
  settings.shape.planes = loop.planes;
  const Timing timing(settings);
  Observer observer;
  Random random(1);
  LinkTable links(timing, NodeId::host(0), observer);
  FabricMap map(0, links, random);
  PathSet paths =
      make_plan(Topology::fully_cabled(settings.shape), settings.shape).paths_of(0, settings.shape);
  paths.members.resize(settings.shape.hosts(), true);
  map.install(paths);
  HostCableMeter meter(settings, timing, map, links, 1);
  meter.note_processor_busy(loop.is_processor_busy);

  Instant now;
  for (int packet = 0; packet < 100'000; ++packet) {
    now += scaled(timing.packet, loop.data_gap);
    meter.count(HostCableMeter::kReceived, now);
    meter.advance(now);
    meter.note_link_free(now);
    std::vector<Packet> unnoticed;
    while (const std::optional<Packet> probe = meter.transmit(now)) {
      if (trains_at != nullptr && (trains_at->empty() || trains_at->back() != packet)) {
        trains_at->push_back(packet);
      }
      now += scaled(timing.packet, loop.per_packet) +
             scaled(settings.link_rate.time_for(probe->link_bytes()), loop.per_full);
      if (loop.leaves_singly) meter.note_link_free(now);
      unnoticed.push_back(*probe);
      if (std::ssize(unnoticed) < loop.batch) continue;
      for (const Packet& each : std::exchange(unnoticed, {})) {
        meter.probe_returned(each, now - scaled(timing.packet, loop.wait), now);
      }
    }
  }
  return meter.known_share();
}

TEST(HostCableMeter, FindsASlowCableByGapsOrBySpread) {
  EXPECT_EQ(share_found({}), 1);
  EXPECT_NEAR(share_found({.per_full = 2}), 0.5, 0.02);
  EXPECT_NEAR(share_found({.per_full = 2, .batch = 2}), 0.5, 0.02);
}

TEST(HostCableMeter, DoesNotTakeASlowProcessorForASlowCable) {
  EXPECT_EQ(share_found({.per_packet = 2, .data_gap = 3}), 1);
  EXPECT_EQ(share_found({.per_full = 2, .data_gap = 6, .batch = 2}), 1);
  EXPECT_EQ(share_found({.per_full = 2, .batch = 2, .is_processor_busy = true}), 1);
}

TEST(HostCableMeter, DoesNotBlameTheCableForATrainThatOtherPortsHeldUp) {
  EXPECT_EQ(share_found({.per_packet = 7, .planes = 4, .leaves_singly = true, .wait = 4}), 1);
  EXPECT_NEAR(share_found({.per_full = 4, .planes = 4, .leaves_singly = true, .wait = 0.5}), 0.25,
              0.02);
}

// They return on top of data, and together would overload the last hop.
TEST(HostCableMeter, LeavesRoomForDataBetweenTheTrainsOfATestBySpread) {
  std::vector<int> trains_at;
  share_found({.per_full = 2, .batch = 2}, &trains_at);
  ASSERT_GT(trains_at.size(), 3);
  for (size_t next = 1; next < trains_at.size(); ++next) {
    EXPECT_GE(trains_at[next] - trains_at[next - 1], 8) << next;
  }
}

}  // namespace
}  // namespace weft::host_cable_meter_test
