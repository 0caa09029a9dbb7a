#include "daemon/native/send_batch.h"

#include <gmock/gmock.h>

namespace weft {
namespace {

using testing::ElementsAre;
using testing::Pair;

const Instant kStart = Instant() + 1s;

Packet by_spine(int spine, PacketKind kind = PacketKind::kData) {
  return {.segments = {{NodeId::leaf(0), NodeId::spine(spine)}}, .kind = kind};
}

// Each packet's spine, and its stamp in microseconds from the start.
std::vector<std::pair<int, int64_t>> departures(SendBatch& batch) {
  std::vector<std::pair<int, int64_t>> found;
  for (const Packet* packet : batch.stamp()) {
    const Duration after = packet->sent_at.since(Timestamp::of(kStart));
    found.emplace_back(packet->segments.nodes[1].index(), (after + 500ns) / 1us);
  }
  return found;
}

TEST(SendBatch, PacketsThatAreGroupedByPathAreStampedWithTheirNewTurns) {
  SendBatch batch;
  for (int turn = 0; turn < 6; ++turn) batch.add(by_spine(turn % 3), kStart + turn * 4us, 4us);
  batch.bring_groups_together();
  EXPECT_THAT(departures(batch), ElementsAre(Pair(0, 0), Pair(0, 4), Pair(1, 8), Pair(1, 12),
                                             Pair(2, 16), Pair(2, 20)));
}

TEST(SendBatch, StampsAllowForPacketsOfOtherLengthsAndForOtherLanes) {
  SendBatch batch;
  batch.add(by_spine(0), kStart, 4us);
  batch.add(by_spine(1, PacketKind::kReference), kStart + 4us, 1us);
  batch.add(by_spine(0), kStart + 5us, 4us);
  batch.add(by_spine(2), kStart + 20us, 4us);
  batch.bring_groups_together();
  EXPECT_THAT(departures(batch), ElementsAre(Pair(0, 0), Pair(0, 4), Pair(1, 8), Pair(2, 20)));
}

TEST(SendBatch, AProbeKeepsTheStampThatItCameWith) {
  SendBatch batch;
  Packet probe = by_spine(0, PacketKind::kProbe);
  probe.sent_at = Timestamp::of(kStart);
  batch.add(probe, kStart + 9us, 4us);
  EXPECT_THAT(departures(batch), ElementsAre(Pair(0, 0)));
}

}  // namespace
}  // namespace weft
