#include "lab/sim/bit_errors.h"

#include <gtest/gtest.h>

#include "lab/network/transit.h"

namespace weft::sim::bit_errors_test {
namespace {

TEST(BitErrors, TheModelTakesEveryBitAsTheRealCodecDoes) {
  constexpr NodeId kSender = NodeId::host(0);
  constexpr NodeId kReceiver = NodeId::host(1);
  Codec sender(KeyRing::of({}), kSender, 1);
  Codec receiver(KeyRing::of({}), kReceiver, 2);
  for (const PacketKind kind : {PacketKind::kData, PacketKind::kAck}) {
    Packet sent{
        .segments = {{kReceiver}}, .kind = kind, .source = kSender, .destination = kReceiver};
    sent.pad_to(50);
    for (int bit = 0; bit < 8 * sent.size(); ++bit) {
      SCOPED_TRACE(bit);
      Packet real = sent;
      real.payload = join(sender.encode_header(sent), sent.body());
      Packet model = sent;
      const bool is_forwarded = flip_real_bit(real, bit);
      ASSERT_EQ(model_bit_flip(model, bit), is_forwarded);
      if (!is_forwarded) continue;
      EXPECT_EQ(model.segments, real.segments);
      EXPECT_EQ(model.hop_limit, real.hop_limit);
      EXPECT_EQ(model.traffic_class_on_wire(), real.traffic_class_on_wire());
      Packet decoded;
      EXPECT_EQ(
          would_be_accepted(model, kReceiver),
          receiver.decode(header_in_transit(real), real.body(), decoded) == Decoded::kAccepted);
    }
  }
}

}  // namespace
}  // namespace weft::sim::bit_errors_test
