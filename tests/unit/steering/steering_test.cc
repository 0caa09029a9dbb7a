#include "core/steering/steering.h"

#include <gtest/gtest.h>

#include <set>

#include "core/topology/planner.h"

namespace weft::steering_test {
namespace {

// The number of paths by which a repeated response leaves, if a packet of this kind is waiting.
size_t paths_of_a_response_behind(PacketKind waiting) {
  const Settings settings{.shape = {.leaves = 2, .spines = 4, .hosts_per_leaf = 1},
                          .link_rate = Rate::from_bits_per_second(100e9)};
  Timing timing(settings);
  Observer observer;
  const Instant now;
  std::deque<Steering> planes;
  Steering& steering =
      planes.emplace_back(settings, timing, 0, 1, observer, Calendar(now, Date()), planes, 0);
  steering.install(plan_paths(settings.shape, 0), now);
  steering.send({.kind = waiting}, 1, /*by_every_path=*/false);
  steering.send({.kind = PacketKind::kResponse}, 1, /*by_every_path=*/true);
  std::set<PathId> paths;
  while (const std::optional<Packet> packet = steering.transmit(now)) {
    if (packet->kind == PacketKind::kResponse) {
      paths.insert(packet->path);
    }
  }
  return paths.size();
}

TEST(RepeatedResponse, TakesEveryPathUnlessItWouldWait) {
  EXPECT_EQ(paths_of_a_response_behind(PacketKind::kNotice), 4);
  EXPECT_EQ(paths_of_a_response_behind(PacketKind::kChallenge), 1);
}

}  // namespace
}  // namespace weft::steering_test
