#include "daemon/native/send_queue.h"

#include <gmock/gmock.h>

namespace weft::send_queue_test {
namespace {

using testing::ElementsAre;
using testing::Pair;

const Instant kStart = Instant() + 1s;
const NodeId kHost = NodeId::host(0);
constexpr uint16_t kLength = 4000 - kHeaderBytes - kEthernetBytes;  // It takes 4 us at this rate.
const Rate kRate = Rate::from_bits_per_second(8e9);

struct Nowhere final : Addressing {
  Exit exit_for(const Heading& /*heading*/) const override { return {}; }
  bool names_source() const override { return false; }
};
const Nowhere kNowhere;

Codec make_codec() {
  return {KeyRing::of(FabricKey{}), kHost, 1};
}

SegmentList through(int spine) {
  return {{NodeId::leaf(0), NodeId::spine(spine)}};
}

Burst by_spine(int spine, PacketKind kind = PacketKind::kData, uint16_t length = kLength) {
  Burst burst;
  burst.assign({.segments = through(spine),
                .kind = kind,
                .source = kHost,
                .destination = kHost,
                .path = static_cast<PathId>(spine),
                .sent_at = Timestamp::of(kStart)});
  burst.first().pad_to(length);
  return burst;
}

Burst runs_of(int length, int runs) {
  Burst burst = by_spine(0);
  while (burst.size() < length * runs) burst.add_slot(burst.first().payload, kLength, {});
  for (int run = 1; run < runs; ++run) {
    burst.begin_run({run * length, static_cast<PathId>(run), through(run)});
  }
  return burst;
}

// Each packet's spine, and its stamp in microseconds from the start, as its receiver reads them.
std::vector<std::pair<int, int64_t>> departures(SendQueue& queue) {
  Codec receiver = make_codec();
  std::vector<std::pair<int, int64_t>> found;
  for (const mmsghdr& message : queue.lay_out()) {
    for (size_t first = 0; first < message.msg_hdr.msg_iovlen; first += 2) {
      std::vector<std::byte> bytes;
      for (const iovec& piece : std::span(message.msg_hdr.msg_iov + first, 2)) {
        const auto* start = static_cast<const std::byte*>(piece.iov_base);
        bytes.insert(bytes.end(), start, start + piece.iov_len);
      }
      Packet packet;
      EXPECT_EQ(receiver.decode_datagram(kHost, bytes, packet), Decoded::kAccepted);
      found.emplace_back(packet.path, (packet.sent_at.since(Timestamp::of(kStart)) + 500ns) / 1us);
    }
  }
  return found;
}

size_t messages_for_four(PacketKind kind, uint16_t length, Duration packet_time = 130us) {
  Codec codec = make_codec();
  SendQueue queue(kNowhere, /*groups=*/true, packet_time);
  for (int count = 0; count < 4; ++count) queue.push(by_spine(0, kind, length), codec, kStart, {});
  return queue.lay_out().size();
}

TEST(SendQueue, EachRunOfABurstIsAMessageAndPacketsLeaveInTheOrderOfTheirStamps) {
  Codec codec = make_codec();
  SendQueue queue(kNowhere, /*groups=*/true, 4us);
  queue.push(runs_of(2, 3), codec, kStart, kRate);
  EXPECT_EQ(queue.lay_out().size(), 3);
  EXPECT_THAT(departures(queue), ElementsAre(Pair(0, 0), Pair(0, 4), Pair(1, 8), Pair(1, 12),
                                             Pair(2, 16), Pair(2, 20)));
}

TEST(SendQueue, NoPacketOvertakesAnotherToJoinItsPathsMessage) {
  Codec codec = make_codec();
  SendQueue queue(kNowhere, /*groups=*/true, 4us);
  queue.push(by_spine(0), codec, kStart, kRate);
  queue.push(by_spine(1, PacketKind::kReference, 0), codec, kStart + 4us, kRate);
  queue.push(by_spine(0), codec, kStart + 5us, kRate);
  queue.push(by_spine(2), codec, kStart + 20us, kRate);
  EXPECT_THAT(departures(queue), ElementsAre(Pair(0, 0), Pair(1, 4), Pair(0, 5), Pair(2, 20)));
}

TEST(SendQueue, AProbeKeepsTheStampThatItCameWith) {
  Codec codec = make_codec();
  SendQueue queue(kNowhere, /*groups=*/true, 4us);
  queue.push(by_spine(0, PacketKind::kProbe), codec, kStart + 9us, kRate);
  EXPECT_THAT(departures(queue), ElementsAre(Pair(0, 0)));
}

TEST(SendQueue, AMessageEndsWhenItIsFullAndWhereTheSizeChanges) {
  Codec codec = make_codec();
  SendQueue queue(kNowhere, /*groups=*/true, 4us);
  queue.push(runs_of(17, 1), codec, kStart, {});
  for (const uint16_t length : {100, 100, 200}) {
    queue.push(by_spine(0, PacketKind::kData, length), codec, kStart, {});
  }
  std::vector<size_t> packets;
  for (const mmsghdr& message : queue.lay_out()) packets.push_back(message.msg_hdr.msg_iovlen / 2);
  EXPECT_THAT(packets, ElementsAre(16, 2, 1, 1));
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
  Codec codec = make_codec();
  SendQueue queue(kNowhere, /*groups=*/false, 130us);
  for (const PacketKind kind : {PacketKind::kData, PacketKind::kProbe, PacketKind::kData}) {
    queue.push(by_spine(0, kind), codec, kStart, {});
  }
  queue.drop_data();
  EXPECT_EQ(queue.lay_out().size(), 1);
}

}  // namespace
}  // namespace weft::send_queue_test
