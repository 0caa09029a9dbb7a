#include "core/wire/codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/base/random.h"
#include "core/wire/control_codec.h"
#include "core/wire/ip_header.h"

namespace weft::codec_test {
namespace {

using Bytes = std::vector<std::byte>;

constexpr NodeId kSender = NodeId::host(5);
constexpr NodeId kReceiver = NodeId::host(70);
constexpr size_t kChecksumAt = 46;
constexpr size_t kTagAt = 84;

KeyRing test_keys() {
  return KeyRing::of(FabricKey{}.derive("test"));
}

Bytes random_bytes(size_t size, uint64_t seed) {
  Random random(seed);
  Bytes bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.next());
  return bytes;
}

Packet data_packet(uint16_t length) {
  Packet packet;
  packet.segments = {{kReceiver}};
  packet.sent_at = {0x1234'5678};
  packet.attempt = 3;
  packet.lane = 13;
  packet.wants_ack = true;
  packet.source = kSender;
  packet.destination = kReceiver;
  packet.path = 7;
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
  Bytes encode(const Packet& packet) {
    const HeaderBytes header = sender_.encode_header(packet);
    Bytes bytes(header.begin(), header.end());
    bytes.insert(bytes.end(), packet.body().begin(), packet.body().end());
    return bytes;
  }

  Decoded decode(std::span<const std::byte> bytes) {
    return receiver_.decode(bytes, nullptr, decoded_);
  }

  // As a receiver that has seen nothing yet, so that only the tag decides.
  Decoded decode_afresh(std::span<const std::byte> bytes) {
    return Codec(test_keys(), kReceiver, 2).decode(bytes, nullptr, decoded_);
  }

  Codec sender_{test_keys(), kSender, 1};
  Codec receiver_{test_keys(), kReceiver, 2};
  Packet decoded_;
};

TEST_F(CodecTest, KeepsEveryField) {
  for (uint16_t length : {0, 1, 15, 16, 17, 1400, 4096, 60000}) {
    const Packet sent = data_packet(length);
    const Bytes bytes = encode(sent);
    ASSERT_EQ(decode(bytes), Decoded::kAccepted) << length;
    const auto fields = [](const Packet& packet) {
      return std::tie(packet.segments, packet.sent_at, packet.hop_limit, packet.kind,
                      packet.attempt, packet.lane, packet.wants_ack, packet.source,
                      packet.destination, packet.path, packet.length, packet.stream_id,
                      packet.offset);
    };
    EXPECT_TRUE(fields(decoded_) == fields(sent));
    EXPECT_TRUE(std::ranges::equal(decoded_.body(), sent.body()));
  }
}

TEST_F(CodecTest, OnlyTheNetworksFieldsAndTheChecksumCanChangeUnnoticed) {
  const Bytes genuine = encode(data_packet(100));
  for (size_t bit = 0; bit < genuine.size() * 8; ++bit) {
    const size_t byte = bit / 8;
    const bool is_ip_version = byte == 0 && bit >= 4;
    const bool is_class_or_label = byte < 4 && !is_ip_version;
    const bool is_checksum = byte == kChecksumAt || byte == kChecksumAt + 1;
    Bytes bytes = genuine;
    flip(bytes, bit);
    EXPECT_EQ(decode_afresh(bytes) == Decoded::kAccepted,
              is_class_or_label || byte == 7 || is_checksum)
        << "bit " << bit;
  }
}

TEST_F(CodecTest, TheClassTravelsInTheDscp) {
  Packet packet = data_packet(0);
  for (const PacketKind kind : {PacketKind::kData, PacketKind::kAck}) {
    packet.kind = kind;
    const Bytes bytes = encode(packet);
    Packet seen;
    ASSERT_TRUE(read_network_fields(std::span(bytes).first<kIpv6Bytes>(), bytes.size(), seen));
    EXPECT_EQ(seen.traffic_class, (kind == PacketKind::kAck ? 48 : 26) << 2);
    EXPECT_EQ(seen.is_urgent(), kind == PacketKind::kAck);
  }
}

// The sum is made here as RFC 768 and RFC 8200 describe it, a word at a time.
TEST_F(CodecTest, TheUdpChecksumIsRightOnceTheSegmentsAreUsedUp) {
  for (uint16_t length : {0, 1, 15, 16, 17, 1401, 4096, 65000}) {
    Packet packet = data_packet(length);
    if (length == 65000) packet.payload = Payload::copy_of(Bytes(length, std::byte{0xff}));
    packet.segments = {{NodeId::leaf(0), kReceiver}};
    Bytes bytes = encode(packet);
    packet.segments.shift();
    write_network_fields(packet, std::span(bytes).first<kIpv6Bytes>());
    uint64_t sum = 17 + bytes.size() - kIpv6Bytes;
    for (size_t at = 8; at < bytes.size(); ++at) {
      sum += std::to_integer<uint64_t>(bytes[at]) << (at % 2 == 0 ? 8 : 0);
    }
    EXPECT_EQ(sum % 0xffff, 0) << length;
    EXPECT_EQ(decode(bytes), Decoded::kAccepted);
  }
}

TEST_F(CodecTest, APacketSteeredToAnotherHostFailsThere) {
  Packet packet = data_packet(64);
  packet.destination = NodeId::host(71);
  EXPECT_EQ(decode(encode(packet)), Decoded::kBadTag);
}

// An earlier format had a tag for the header and another for the payload, and an eavesdropper who
// saw two headers with equal tags could exchange their payloads. Now one tag covers both, so no
// splice of two genuine packets passes, wherever it is cut. These two even share their key and
// their nonce.
TEST_F(CodecTest, NoSpliceOfTwoGenuinePacketsIsAccepted) {
  const Bytes first = encode(data_packet(64));
  Packet other = data_packet(64);
  other.stream_id = 9;
  other.payload = Payload::copy_of(random_bytes(64, 2));
  sender_ = Codec(test_keys(), kSender, 1);
  const Bytes second = encode(other);
  const auto covered = [](const Bytes& bytes) {
    return Bytes(bytes.begin() + kChecksumAt + 2, bytes.end());
  };
  for (size_t cut = 0; cut <= first.size(); ++cut) {
    Bytes spliced = second;
    std::copy_n(first.begin(), cut, spliced.begin());
    const bool is_genuine =
        covered(spliced) == covered(first) || covered(spliced) == covered(second);
    EXPECT_EQ(decode_afresh(spliced) == Decoded::kAccepted, is_genuine) << cut;
  }
}

TEST_F(CodecTest, NeitherARetransmissionNorARestartRepeatsANonceUnderAKey) {
  std::set<Bytes> nonces;
  std::set<Bytes> tags;
  for (uint64_t start = 0; start < 10; ++start) {
    sender_ = Codec(test_keys(), kSender, mix(start));
    for (int attempt = 0; attempt < 10; ++attempt) {
      const Bytes bytes = encode(data_packet(8));
      ASSERT_EQ(decode(bytes), Decoded::kAccepted);
      nonces.emplace(&bytes[48], &bytes[60]);
      tags.emplace(&bytes[kTagAt], &bytes[kHeaderBytes]);
    }
  }
  EXPECT_EQ(nonces.size(), 100);
  EXPECT_EQ(tags.size(), 100);
}

TEST_F(CodecTest, PaddingIsUnderTheTag) {
  for (uint16_t length : {0, 10}) {
    Packet probe = data_packet(length);
    probe.kind = PacketKind::kProbe;
    probe.pad_to(4096);
    Bytes bytes = encode(probe);
    ASSERT_EQ(decode(bytes), Decoded::kAccepted);
    ASSERT_EQ(decoded_.length, 4096);
    EXPECT_TRUE(std::ranges::equal(decoded_.body().first(length), random_bytes(length, 1)));
    flip(bytes, bytes.size() * 8 - 1);
    EXPECT_EQ(decode(bytes), Decoded::kBadTag);
  }
}

TEST_F(CodecTest, AKeyIsAcceptedOnlyUnderItsNumberAndWhileItIsHeld) {
  const FabricKey next_key = FabricKey{}.derive("next");
  const Bytes under_old_key = encode(data_packet(8));
  KeyRing both = test_keys();
  both.accepted[3] = next_key;
  both.sending = 3;
  sender_ = Codec(both, kSender, 1);
  const Bytes under_next_key = encode(data_packet(8));
  EXPECT_EQ(decode(under_next_key), Decoded::kBadTag);

  receiver_ = Codec(both, kReceiver, 3);
  EXPECT_EQ(decode(under_old_key), Decoded::kAccepted);
  EXPECT_EQ(decode(under_next_key), Decoded::kAccepted);

  receiver_ = Codec(KeyRing::of(next_key), kReceiver, 4);
  EXPECT_EQ(decode(under_old_key), Decoded::kBadTag);
  EXPECT_EQ(decode(under_next_key), Decoded::kBadTag);
}

// Five rotations, so that the key numbers come round.
TEST_F(CodecTest, NodesThatAreOneStepApartInARotationHearEachOther) {
  KeyRing keys = test_keys();
  for (int rotation = 0; rotation < 5; ++rotation) {
    const Bytes held_back = encode(data_packet(8));
    const Bytes old_message = ControlCodec(keys).seal({kSender, kReceiver});
    for (int step = 0; step < 3; ++step) {
      const KeyRing next = keys.rotated(FabricKey{}.derive(std::to_string(rotation)));
      ASSERT_EQ(KeyRing::parse(next.to_text()), next);
      EXPECT_NE(next.fingerprint(), keys.fingerprint());
      EXPECT_EQ(next.is_rotating(), step < 2);
      EXPECT_TRUE(ControlCodec(keys).open(ControlCodec(next).seal({kSender, kReceiver})));
      EXPECT_TRUE(ControlCodec(next).open(ControlCodec(keys).seal({kSender, kReceiver})));
      for (Codec* first : {rotation % 2 == 0 ? &sender_ : &receiver_, &sender_, &receiver_}) {
        const Bytes seen = encode(data_packet(8));
        ASSERT_EQ(decode(seen), Decoded::kAccepted);
        first->set_keys(next);
        EXPECT_EQ(decode(seen), Decoded::kReplayed);
      }
      keys = next;
    }
    EXPECT_EQ(decode(held_back), Decoded::kBadTag);
    EXPECT_FALSE(ControlCodec(keys).open(old_message));
  }
  EXPECT_EQ(keys.switch_secret, test_keys().switch_secret);
}

TEST(KeyRingTest, AFileThatIsHalfCopiedIsRefused) {
  const std::string text = test_keys().rotated({}).to_text();
  for (size_t size = 0; size + 1 < text.size(); ++size) {
    EXPECT_FALSE(KeyRing::parse(text.substr(0, size))) << size;
  }
}

TEST_F(CodecTest, APacketIsWrittenInTheFabricsProtocolAndReadOnlyByThoseWhoSpeakIt) {
  sender_ = Codec(test_keys(), kSender, 1, {3, 4});
  Packet packet = data_packet(8);
  for (const uint8_t version : {3, 4}) {
    packet.protocol = version;
    for (const ProtocolRange spoken : {ProtocolRange{3, 3}, {3, 4}, {4, 5}}) {
      receiver_ = Codec(test_keys(), kReceiver, 2, spoken);
      EXPECT_EQ(decode(encode(packet)) == Decoded::kAccepted, spoken.contains(version));
      EXPECT_EQ(decoded_.protocol, version);
    }
  }
}

TEST_F(CodecTest, RefusesEveryTruncation) {
  const Bytes bytes = encode(data_packet(64));
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(decode(std::span(bytes).first(size)), Decoded::kMalformed);
  }
}

TEST_F(CodecTest, EachPacketIsAcceptedOnceInWhateverOrderAndSession) {
  std::vector<Bytes> packets;
  for (uint64_t session = 0; session < 20; ++session) {
    sender_ = Codec(test_keys(), kSender, mix(session));
    for (int count = 0; count < 100; ++count) packets.push_back(encode(data_packet(8)));
  }
  Random random(1);
  for (const Decoded outcome : {Decoded::kAccepted, Decoded::kReplayed}) {
    random.shuffle(packets);
    for (const Bytes& bytes : packets) ASSERT_EQ(decode(bytes), outcome);
  }
  EXPECT_EQ(receiver_.discards().replays, packets.size());
}

TEST_F(CodecTest, PacketsToOtherHostsDoNotUseUpTheWindow) {
  const Bytes late = encode(data_packet(8));
  Packet elsewhere = data_packet(0);
  elsewhere.destination = NodeId::host(71);
  for (uint32_t count = 0; count < 2 * ReplayWindow::kWidth; ++count) encode(elsewhere);
  EXPECT_EQ(decode(encode(data_packet(8))), Decoded::kAccepted);
  EXPECT_EQ(decode(late), Decoded::kAccepted);
}

TEST_F(CodecTest, AForgedCounterDoesNotMoveTheWindow) {
  ASSERT_EQ(decode(encode(data_packet(8))), Decoded::kAccepted);
  const Bytes genuine = encode(data_packet(8));
  Bytes forged = genuine;
  forged[56] = std::byte{0x7f};
  EXPECT_EQ(decode(forged), Decoded::kBadTag);
  EXPECT_EQ(decode(genuine), Decoded::kAccepted);
  EXPECT_EQ(receiver_.discards().bad_tags, 1);
}

TEST_F(CodecTest, ABusySessionOutlastsAnyNumberOfOldOnes) {
  const Bytes first = encode(data_packet(8));
  ASSERT_EQ(decode(first), Decoded::kAccepted);
  for (uint64_t old = 0; old < 10'000; ++old) {
    ASSERT_EQ(decode(Codec(test_keys(), kSender, mix(old, 1)).encode_header(data_packet(0))),
              Decoded::kAccepted);
    ASSERT_EQ(decode(encode(data_packet(8))), Decoded::kAccepted);
  }
  EXPECT_EQ(decode(first), Decoded::kReplayed);
}

TEST_F(CodecTest, AnIdleSessionIsNeitherReplayedNorShutOutAfterAnyNumberOfOthers) {
  std::vector<Bytes> accepted;
  for (uint64_t round = 0; round < 2; ++round) {
    for (int count = 0; count < 100; ++count) {
      ASSERT_EQ(decode(accepted.emplace_back(encode(data_packet(8)))), Decoded::kAccepted);
    }
    for (uint64_t other = 0; other < 10'000; ++other) {
      const auto bytes =
          Codec(test_keys(), kSender, mix(other, round)).encode_header(data_packet(0));
      ASSERT_EQ(decode(accepted.emplace_back(bytes.begin(), bytes.end())), Decoded::kAccepted);
    }
    for (const Bytes& bytes : accepted) ASSERT_EQ(decode(bytes), Decoded::kReplayed);
  }
}

TEST_F(CodecTest, PacketsOf16384HostsMayAllBeOutOfOrderAtOnce) {
  std::vector<HeaderBytes> overtaken;
  Packet packet = data_packet(0);
  for (int host = 0; host < 16'384; ++host) {
    packet.source = NodeId::host(host);
    Codec sender(test_keys(), packet.source, mix(host));
    overtaken.push_back(sender.encode_header(packet));
    ASSERT_EQ(decode(sender.encode_header(packet)), Decoded::kAccepted);
  }
  for (const Decoded outcome : {Decoded::kAccepted, Decoded::kReplayed}) {
    for (const HeaderBytes& bytes : overtaken) ASSERT_EQ(decode(bytes), outcome);
  }
}

TEST(ClosedWindowsTest, OneEntryCoversAllSessionsOfOneStartAndNoOthers) {
  constexpr uint64_t kFirst = 1'000'000, kLast = kFirst + 300'000;
  ClosedWindows closed;
  for (uint64_t session = kFirst; session <= kLast; session += 3) closed.add(kSender, session, 7);
  closed.add(kSender, kFirst + 1, 9);
  EXPECT_EQ(closed.entries(), 1);
  closed.add(kSender, 2 * kLast, 8);
  closed.add(kReceiver, 2 * kLast + 2, 8);

  EXPECT_EQ(closed.highest_counter(kSender, kFirst), UINT32_MAX);
  EXPECT_EQ(closed.highest_counter(kSender, kLast), 7);
  EXPECT_EQ(closed.highest_counter(kSender, 2 * kLast), 8);
  for (const uint64_t session : {kFirst - 1, kLast + 1, 2 * kLast + 2}) {
    EXPECT_FALSE(closed.highest_counter(kSender, session)) << session;
  }
  EXPECT_FALSE(closed.highest_counter(kReceiver, kLast));
}

TEST(ReplayWindowTest, OnceReopenedLetsInOnlyWhatIsAboveItsHighest) {
  for (const uint32_t highest : {0U, 63U, 64U, 100U, 100'000U}) {
    ReplayWindow window = ReplayWindow::above(highest);
    for (uint32_t counter = highest + 200; counter-- > 0;) {
      ASSERT_EQ(window.admit(counter), counter > highest) << counter << " after " << highest;
    }
  }
}

TEST(ReplayWindowTest, AgreesWithASetOfAllCounters) {
  Random random(1);
  for (const uint32_t first : {0U, UINT32_MAX - 3'000'000}) {
    ReplayWindow window;
    std::set<uint32_t> seen;
    uint32_t highest = first;
    ASSERT_TRUE(window.admit(*seen.insert(first).first));
    while (highest - first < 2'900'000) {
      const auto reach = static_cast<uint32_t>(random.below(random.chance(0.01) ? 40'000 : 100));
      const uint32_t counter =
          random.chance(0.3) ? highest + reach : highest - std::min(reach, highest);
      highest = std::max(highest, counter);
      const bool is_new = highest - counter <= ReplayWindow::kWidth && seen.insert(counter).second;
      ASSERT_EQ(window.admit(counter), is_new) << counter << " under " << highest;
    }
  }
}

using Finding = Authenticator::Finding;

TEST(AuthenticatorTest, MovesToANewKeyWhenTheCounterRunsOut) {
  Authenticator sender(test_keys(), kSender, 7, UINT32_MAX);
  Authenticator receiver(test_keys(), kReceiver, 0);
  const TagParameters last = sender.next_parameters(kReceiver);
  const Tag last_tag = sender.tag(last, kReceiver, {}, {});
  const TagParameters first = sender.next_parameters(kReceiver);
  const Tag first_tag = sender.tag(first, kReceiver, {}, {});
  EXPECT_EQ(first.counter, 0);
  EXPECT_NE(first.session, last.session);
  // Packets of the two sessions may overtake each other.
  EXPECT_EQ(receiver.verify(first_tag, first, kSender, {}, {}), Finding::kNew);
  EXPECT_EQ(receiver.verify(last_tag, last, kSender, {}, {}), Finding::kNew);
  EXPECT_EQ(receiver.verify(first_tag, {.session = last.session}, kSender, {}, {}),
            Finding::kBadTag);
}

TEST(AuthenticatorTest, ForgeriesEvictNoKeyAndCostOneDerivationEach) {
  Authenticator sender(test_keys(), kSender, 7);
  Authenticator receiver(test_keys(), kReceiver, 0);
  const TagParameters genuine = sender.next_parameters(kReceiver);
  const Tag tag = sender.tag(genuine, kReceiver, {}, {});
  for (uint64_t forged = 0; forged < 1000; ++forged) {
    ASSERT_EQ(receiver.verify(tag, genuine, kSender, {}, {}),
              forged == 0 ? Finding::kNew : Finding::kReplayed);
    ASSERT_EQ(receiver.verify(tag, {.session = 100 + forged}, kSender, {}, {}), Finding::kBadTag);
  }
  EXPECT_EQ(receiver.keys_derived(), 1 + 1000);
}

TEST(ControlCodecTest, EveryBitIsAuthenticated) {
  ControlCodec codec(KeyRing::of({}));
  const ControlMessage message{NodeId::controller(), kReceiver, random_bytes(50, 2)};
  const Bytes sealed = codec.seal(message);
  const std::optional opened = codec.open(sealed);
  ASSERT_TRUE(opened);
  EXPECT_EQ(opened->from, message.from);
  EXPECT_EQ(opened->to, message.to);
  EXPECT_EQ(opened->body, message.body);
  for (size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    Bytes bytes = sealed;
    flip(bytes, bit);
    EXPECT_FALSE(codec.open(bytes));
    EXPECT_FALSE(codec.open(std::span(sealed).first(bit / 8)));
  }
}

TEST(ControlCodecTest, TheSwitchesSecretIsGoodOnlyBetweenASwitchAndAController) {
  const FabricKey secret = KeyRing::of({}).switch_secret;
  ControlCodec of_switch = ControlCodec::for_switch(secret);
  ControlCodec of_others(KeyRing::of({}));
  EXPECT_TRUE(of_others.open(of_switch.seal({NodeId::leaf(0), NodeId::controller()})));
  EXPECT_TRUE(of_switch.open(of_others.seal({NodeId::controller(), NodeId::leaf(0)})));

  Cmac stolen(secret.bytes);
  for (const auto& [from, to] : {std::pair{NodeId::leaf(0), NodeId::controller()},
                                 {NodeId::controller(), kReceiver},
                                 {NodeId::leaf(0), kReceiver},
                                 {kSender, NodeId::controller()}}) {
    Bytes datagram = of_others.seal({from, to});
    std::copy_n(stolen.of(std::span(datagram).first(4)).begin(), sizeof(Tag), &datagram[4]);
    EXPECT_EQ(of_others.open(datagram).has_value(), from.is_switch() && to.is_controller());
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
}  // namespace weft::codec_test
