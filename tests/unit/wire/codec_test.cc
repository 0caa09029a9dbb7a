#include "core/wire/codec.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/base/random.h"

namespace weft {
namespace {

using Bytes = std::vector<std::byte>;

constexpr NodeId kSender = NodeId::host(5);
constexpr NodeId kReceiver = NodeId::host(70);
constexpr NodeId kLeaf = NodeId::leaf(0);

Bytes random_bytes(size_t size, uint64_t seed) {
  Random random(seed);
  Bytes bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.next());
  return bytes;
}

Packet data_packet(uint16_t length) {
  Packet packet;
  packet.segments = {{kLeaf, NodeId::spine(7), NodeId::leaf(2), kReceiver}};
  packet.stamps = {Stamp::of(1us), Stamp::of(2ms), Stamp::of(3s)};
  packet.attempt = 3;
  packet.wants_ack = true;
  packet.source = kSender;
  packet.destination = kReceiver;
  packet.spine = 7;
  packet.length = length;
  packet.stream_id = 0x0123456789abcdef;
  packet.offset = uint64_t{5} << 40;
  packet.payload = Payload::copy_of(random_bytes(length, 1));
  return packet;
}

void flip(Bytes& bytes, size_t bit) {
  bytes[bit / 8] ^= std::byte{1} << bit % 8;
}

class CodecTest : public testing::Test {
 protected:
  Bytes encode(const Packet& packet, NodeId sender = kSender) {
    Bytes bytes(packet.size());
    codec_.encode(packet, sender, bytes);
    return bytes;
  }

  Decoded decode(std::span<const std::byte> bytes, NodeId receiver = kReceiver) {
    return codec_.decode(bytes, nullptr, receiver, decoded_);
  }

  Codec codec_{FabricKey{}.derive("test")};
  Packet decoded_;
};

TEST_F(CodecTest, KeepsEveryField) {
  for (uint16_t length : {0, 1, 15, 16, 17, 1400, 4096, 60000}) {
    const Packet sent = data_packet(length);
    const Bytes bytes = encode(sent);
    ASSERT_EQ(decode(bytes), Decoded::kAccepted) << length;
    const auto fields = [](const Packet& packet) {
      return std::tie(packet.segments, packet.stamps, packet.hop_limit, packet.trimmed, packet.kind,
                      packet.attempt, packet.wants_ack, packet.source, packet.destination,
                      packet.spine, packet.length, packet.stream_id, packet.offset);
    };
    EXPECT_TRUE(fields(decoded_) == fields(sent));
    EXPECT_TRUE(std::ranges::equal(decoded_.body(), sent.body()));
  }
}

TEST_F(CodecTest, ABitErrorCannotMarkAProbeAsHavingMetAnOverload) {
  Packet probe = data_packet(0);
  probe.kind = PacketKind::kProbe;
  const Bytes genuine = encode(probe);
  ASSERT_EQ(decode(genuine), Decoded::kAccepted);
  for (size_t bit = 0; bit < genuine.size() * 8; ++bit) {
    Bytes bytes = genuine;
    flip(bytes, bit);
    EXPECT_FALSE(decode(bytes) == Decoded::kAccepted && decoded_.trimmed) << "bit " << bit;
  }
}

TEST_F(CodecTest, OnlyHintsCanChangeUnnoticed) {
  const Bytes genuine = encode(data_packet(100));
  for (size_t bit = 0; bit < genuine.size() * 8; ++bit) {
    const size_t byte = bit / 8;
    const bool is_segment = byte >= 28 && byte < 40;
    const bool is_stamp = byte >= 42 && byte < 48;
    const bool lowers_hop_limit = byte == 7 && 1 << bit % 8 == kHopLimit;
    Bytes bytes = genuine;
    flip(bytes, bit);
    EXPECT_EQ(decode(bytes) == Decoded::kAccepted, is_segment || is_stamp || lowers_hop_limit)
        << "bit " << bit;
  }
}

TEST_F(CodecTest, SurvivesForwardingAndTrimming) {
  const Bytes sent = encode(data_packet(4096));
  for (bool trim : {false, true}) {
    ASSERT_EQ(decode(sent, kLeaf), Decoded::kAccepted);
    Packet packet = decoded_;
    packet.segments.shift();
    packet.stamps[kUplink] = Stamp::of(9us);
    --packet.hop_limit;
    if (trim) packet.trim();
    ASSERT_EQ(decode(encode(packet, kLeaf)), Decoded::kAccepted);
    EXPECT_EQ(decoded_.trimmed, trim);
    EXPECT_EQ(decoded_.length, 4096);
  }
}

TEST_F(CodecTest, ASwitchDoesNotLaunderADamagedPayload) {
  Bytes bytes = encode(data_packet(64));
  flip(bytes, bytes.size() * 8 - 1);
  ASSERT_EQ(decode(bytes, kLeaf), Decoded::kAccepted);
  EXPECT_EQ(decode(encode(decoded_, kLeaf)), Decoded::kBadPayloadTag);
}

TEST_F(CodecTest, ASwitchChecksWhatItReadsOrWouldSign) {
  for (auto [kind, source] : {std::pair{PacketKind::kNotice, kSender}, {PacketKind::kAck, kLeaf}}) {
    Packet packet = data_packet(64);
    packet.kind = kind;
    packet.source = source;
    Bytes bytes = encode(packet, source);
    EXPECT_EQ(decode(bytes, kLeaf), Decoded::kAccepted);
    flip(bytes, bytes.size() * 8 - 1);
    EXPECT_EQ(decode(bytes, kLeaf), Decoded::kBadPayloadTag);
  }
}

TEST_F(CodecTest, APayloadCannotMoveUnderAnotherHeader) {
  Packet other = data_packet(64);
  other.offset += 64;
  Bytes spliced = encode(data_packet(64));
  std::copy_n(encode(other).begin(), kHeaderBytes, spliced.begin());
  EXPECT_EQ(decode(spliced), Decoded::kBadPayloadTag);
}

// An eavesdropper sees two equal header tags after about 2^32 packets. These two stream ids were
// found by such a search, so a change to the header's tag needs a new pair.
TEST_F(CodecTest, APayloadCannotMoveUnderAHeaderWithTheSameTag) {
  FabricKey key;
  for (size_t index = 0; index < key.bytes.size(); ++index) {
    key.bytes[index] = static_cast<std::byte>(index * 7 + 1);
  }
  codec_ = Codec(key);
  const auto packet_with = [this](uint64_t stream_id) {
    Packet packet;
    packet.source = NodeId::host(0);
    packet.destination = NodeId::host(7);
    packet.spine = 1;
    packet.length = 4096;
    packet.stream_id = stream_id;
    packet.payload = Payload::copy_of(random_bytes(packet.length, stream_id));
    return encode(packet, packet.source);
  };
  const Bytes first = packet_with(0x7cdc8cfc9cf0ab09);
  Bytes second = packet_with(0xb9196179116b26c9);
  ASSERT_EQ(decode(first), Decoded::kAccepted);
  const uint64_t header_tag = decoded_.header_tag;
  ASSERT_EQ(decode(second), Decoded::kAccepted);
  ASSERT_EQ(decoded_.header_tag, header_tag);

  std::copy_n(first.begin(), kHeaderBytes, second.begin());
  EXPECT_EQ(decode(second), Decoded::kBadPayloadTag);
}

// With a bare polynomial hash the tags of a, b, c and a^b^c would cancel.
TEST_F(CodecTest, PayloadTagsAreNotLinear) {
  uint64_t sum = 0;
  for (int value = 0; value < 4; ++value) {
    Packet packet = data_packet(1);
    packet.payload = Payload::copy_of(Bytes{static_cast<std::byte>(value)});
    ASSERT_EQ(decode(encode(packet)), Decoded::kAccepted);
    sum ^= decoded_.payload_tag;
  }
  EXPECT_NE(sum, 0);
}

TEST_F(CodecTest, OnlyDataCanBeTrimmed) {
  Packet packet = data_packet(64);
  packet.kind = PacketKind::kAck;
  packet.trim();
  EXPECT_EQ(decode(encode(packet)), Decoded::kMalformed);
}

TEST_F(CodecTest, RefusesAnotherFabricsKeyEvenInTransit) {
  const Bytes bytes = encode(data_packet(64));
  codec_ = Codec(FabricKey{}.derive("another"));
  EXPECT_EQ(decode(bytes, kLeaf), Decoded::kBadHeaderTag);
}

TEST_F(CodecTest, RefusesEveryTruncation) {
  const Bytes bytes = encode(data_packet(64));
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(decode(std::span(bytes).first(size)), Decoded::kMalformed);
  }
}

TEST_F(CodecTest, ReadsOnPastADamagedPacket) {
  Bytes datagram;
  for (uint16_t length : {33, 100, 0}) {
    std::ranges::copy(encode(data_packet(length)), std::back_inserter(datagram));
  }
  flip(datagram, (data_packet(33).size() + 60) * 8);
  std::vector<Decoded> outcomes;
  for (std::span<const std::byte> rest = datagram; !rest.empty();) {
    outcomes.push_back(codec_.decode(rest, nullptr, kReceiver, decoded_));
  }
  EXPECT_EQ(outcomes,
            (std::vector{Decoded::kAccepted, Decoded::kBadHeaderTag, Decoded::kAccepted}));
}

TEST_F(CodecTest, EveryBitOfAControlMessageIsAuthenticated) {
  const ControlMessage message{NodeId::controller(), kReceiver, random_bytes(50, 2)};
  const Bytes sealed = codec_.seal(message);
  const std::optional opened = codec_.open(sealed);
  ASSERT_TRUE(opened);
  EXPECT_EQ(opened->from, message.from);
  EXPECT_EQ(opened->to, message.to);
  EXPECT_EQ(opened->body, message.body);
  for (size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    Bytes bytes = sealed;
    flip(bytes, bit);
    EXPECT_FALSE(codec_.open(bytes));
    EXPECT_FALSE(codec_.open(std::span(sealed).first(bit / 8)));
  }
}

TEST(FabricKeyTest, ReadsWhatItWritesAndNothingElse) {
  const FabricKey key = FabricKey{}.derive("test");
  EXPECT_EQ(FabricKey::parse(key.to_text() + "\n"), key);
  EXPECT_FALSE(FabricKey::parse(""));
  EXPECT_FALSE(FabricKey::parse(key.to_text().substr(1)));
  EXPECT_FALSE(FabricKey::parse(key.to_text().substr(1) + "g"));
  EXPECT_NE(key.derive("one"), key.derive("two"));
}

}  // namespace
}  // namespace weft
