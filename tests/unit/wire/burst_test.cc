#include "core/wire/burst.h"

#include <gmock/gmock.h>

#include "core/wire/arrival.h"

namespace weft::burst_test {
namespace {

using testing::ElementsAre;
using testing::Pair;

SegmentList through(PathId spine) {
  return {{NodeId::leaf(0), NodeId::spine(spine), NodeId::leaf(1), NodeId::host(9)}};
}

// Slots 3 to 7 of 1,000 bytes, of which the last is short, over three paths.
Burst five_slots() {
  Burst burst;
  burst.assign({.segments = through(4),
                .lane = 2,
                .path = 4,
                .length = 1000,
                .sent_at = {3},
                .stream_id = 77,
                .offset = 3000,
                .payload = Payload::stand_in(3)});
  for (uint32_t slot = 4; slot <= 7; ++slot) {
    burst.add_slot(Payload::stand_in(slot), slot < 7 ? 1000 : 10, {slot});
  }
  burst.begin_run({2, 0, through(0)});
  burst.begin_run({3, 6, through(6)});
  return burst;
}

std::vector<std::pair<PathId, int>> runs_of(const Burst& burst) {
  std::vector<std::pair<PathId, int>> runs;
  burst.for_each_run(
      [&](const Burst::Run& run, int packets) { runs.emplace_back(run.path, packets); });
  return runs;
}

TEST(Burst, GivesEachSlotItsPlaceAndThePathOfItsRun) {
  const Burst burst = five_slots();
  std::vector<PathId> paths;
  uint32_t slot = 3;
  int link_bytes = 0;
  burst.for_each_packet([&](const Packet& packet) {
    EXPECT_EQ(packet.offset, slot * 1000);
    EXPECT_EQ(packet.length, slot < 7 ? 1000 : 10);
    EXPECT_EQ(packet.payload.word(), slot);
    EXPECT_EQ(packet.sent_at.bits, slot++);
    EXPECT_EQ(packet.stream_id, 77);
    EXPECT_EQ(packet.lane, 2);
    EXPECT_EQ(packet.segments, through(packet.path));
    paths.push_back(packet.path);
    link_bytes += packet.link_bytes();
  });
  EXPECT_THAT(paths, ElementsAre(4, 4, 0, 6, 6));
  EXPECT_THAT(runs_of(burst), ElementsAre(Pair(4, 2), Pair(0, 1), Pair(6, 2)));
  EXPECT_EQ(burst.link_bytes(), link_bytes);
}

TEST(Burst, KeepsNothingOfTheLastWhenUsedAgain) {
  Burst burst = five_slots();
  burst.assign({.kind = PacketKind::kAck, .path = 1});
  EXPECT_THAT(runs_of(burst), ElementsAre(Pair(1, 1)));
  EXPECT_EQ(burst.link_bytes(), burst.first().link_bytes());
}

TEST(Arrivals, ABatchEndsAtTheFirstPacketThatIsUnlike) {
  std::vector<Arrival> all(4);
  all[2].packet.kind = PacketKind::kAck;
  const auto is_data = [](const Packet& packet) { return packet.kind == PacketKind::kData; };
  std::span<const Arrival> rest = all;
  const std::span<const Arrival> batch = take_batch(rest, is_data);
  EXPECT_EQ(batch.data(), all.data());
  EXPECT_EQ(batch.size(), 2);
  EXPECT_EQ(rest.data(), &all[2]);
  EXPECT_EQ(rest.size(), 2);
}

}  // namespace
}  // namespace weft::burst_test
