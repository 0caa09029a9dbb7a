#include "core/wire/forwarding.h"

#include <gtest/gtest.h>

#include <vector>

namespace weft::forwarding_test {
namespace {

Packet packet_of(PacketKind kind) {
  const std::vector<std::byte> body(40, std::byte{7});
  return {.kind = kind,
          .length = 40,
          .sent_at = {5},
          .stream_id = 6,
          .offset = 8192,
          .payload = Payload::copy_of(body)};
}

TEST(Forwarded, DataKeepsItsLength) {
  const Packet outer =
      Forwarded{.packet = packet_of(PacketKind::kData), .other_end = 16383}.to_packet();
  EXPECT_EQ(outer.length, 40);
  EXPECT_FALSE(outer.is_urgent());
  const std::optional<Forwarded> read = Forwarded::from(outer);
  ASSERT_TRUE(read);
  EXPECT_EQ(read->other_end, 16383);
  EXPECT_EQ(read->packet.kind, PacketKind::kData);
  EXPECT_EQ(read->packet.offset, 8192);
}

TEST(Forwarded, AnAcknowledgementKeepsTheFieldsThatTheDateTakes) {
  const Packet ack = packet_of(PacketKind::kAck);
  Packet outer = Forwarded{.packet = ack, .is_second_leg = true}.to_packet();
  outer.offset = outer.sent_at.bits = 99;
  const std::optional<Forwarded> read = Forwarded::from(outer);
  ASSERT_TRUE(read);
  EXPECT_TRUE(read->is_second_leg);
  EXPECT_EQ(read->packet.offset, ack.offset);
  EXPECT_EQ(read->packet.sent_at.bits, ack.sent_at.bits);
  EXPECT_TRUE(std::ranges::equal(read->packet.body(), ack.body()));
}

TEST(Forwarded, IsRefusedIfCutShortOrNestedOrUndated) {
  Packet cut = Forwarded{.packet = packet_of(PacketKind::kOpen)}.to_packet();
  cut.length = Forwarded::kPrefixBytes - 1;
  EXPECT_FALSE(Forwarded::from(cut));

  EXPECT_FALSE(
      Forwarded::from(Forwarded{.packet = packet_of(PacketKind::kForwardedControl)}.to_packet()));

  Packet undated = packet_of(PacketKind::kForwardedData);
  undated.sent_at.bits = static_cast<uint32_t>(PacketKind::kAbort) << 8;
  EXPECT_FALSE(Forwarded::from(undated));
}

}  // namespace
}  // namespace weft::forwarding_test
