#include "core/steering/planes.h"

#include <gtest/gtest.h>

#include "core/steering/steering.h"
#include "core/topology/planner.h"

namespace weft::planes_test {
namespace {

// Where two hosts repeat requests to each other, each one's next packet is its answer to the other.
TEST(ChoiceOfPlane, ThePacketAfterARepeatMayTakeTheLastSoundPlaneOrAFailedOne) {
  Settings settings;
  settings.shape = {.leaves = 2, .spines = 1, .hosts_per_leaf = 1, .planes = 2};
  settings.link_rate = Rate::from_bits_per_second(100e9);
  Timing timing(settings);
  Observer observer;
  const Instant now;
  std::deque<Steering> steering;
  for (int plane = 0; plane < 2; ++plane) {
    steering.emplace_back(settings, timing, 0, 1, observer, Calendar(now, Date()), steering, plane)
        .install(plan_paths(settings.shape, 0, plane), now);
  }
  steering[1].note_darkness(now);
  Planes planes(settings.shape, 0, steering);

  int by_sound_plane = 0;
  for (int repeat = 0; repeat < 100; ++repeat) {
    planes.report_unanswered(/*peer=*/1, /*path=*/0, now);
    Packet answer;
    planes.address_control(answer, 1);
    by_sound_plane += planes.plane_of(answer.path) == 0;
  }
  EXPECT_NEAR(by_sound_plane, 50, 20);
}

}  // namespace
}  // namespace weft::planes_test
