#include "daemon/native/send_queue.h"

#include <gtest/gtest.h>

namespace weft {
namespace {

size_t messages_for_four(PacketKind kind, uint16_t length, Duration packet_time = 130us) {
  Packet packet{.segments = {{NodeId::leaf(0), NodeId::host(0)}}, .kind = kind};
  if (length > 0) packet.pad_to(length);
  SendQueue queue(1, /*groups=*/true, packet_time);
  for (int count = 0; count < 4; ++count) queue.push({}, packet);
  return queue.lay_out().size();
}

TEST(SendQueue, PacketsForOnePathShareAMessage) {
  EXPECT_EQ(messages_for_four(PacketKind::kData, 4096), 1);
  EXPECT_EQ(messages_for_four(PacketKind::kProbe, 0), 1);
}

TEST(SendQueue, ATrainOfProbesDoesNotSinceAShaperWouldPassItWhole) {
  EXPECT_EQ(messages_for_four(PacketKind::kProbe, 4096), 4);
}

TEST(SendQueue, OnAFastLinkATrainSharesOneSinceSeveralWouldSpreadItOut) {
  EXPECT_EQ(messages_for_four(PacketKind::kProbe, 4096, 340ns), 1);
}

TEST(SendQueue, DropsDataAndKeepsThePriorityClass) {
  SendQueue queue(1, /*groups=*/false, 130us);
  for (const PacketKind kind : {PacketKind::kData, PacketKind::kProbe, PacketKind::kData}) {
    queue.push({}, {.segments = {{NodeId::leaf(0), NodeId::host(0)}}, .kind = kind});
  }
  queue.drop_data();
  EXPECT_EQ(queue.lay_out().size(), 1);
}

}  // namespace
}  // namespace weft
