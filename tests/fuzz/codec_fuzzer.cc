// Datagrams from somebody without the key: random ones, and genuine ones with changes.
#include <algorithm>
#include <vector>

#include "core/base/check.h"
#include "core/wire/codec.h"
#include "core/wire/control_codec.h"
#include "core/wire/ip_header.h"
#include "daemon/udp/datagram.h"
#include "input.h"
#include "lab/network/transit.h"

namespace weft {
namespace {

using Bytes = std::vector<std::byte>;

constexpr NodeId kSender = NodeId::host(0);
constexpr NodeId kReceiver = NodeId::host(1);

auto signed_fields(const Packet& packet) {
  return std::tie(packet.kind, packet.lane, packet.attempt, packet.wants_ack, packet.source,
                  packet.destination, packet.path, packet.length, packet.stream_id, packet.offset,
                  packet.sent_at);
}

// Two of the four key numbers are in use, as while a fabric changes its key.
KeyRing keys_sending_under(size_t number) {
  const FabricKey first;
  return {.accepted = {first, first.derive("next")}, .sending = static_cast<uint8_t>(number)};
}

Packet some_packet(Input& input) {
  Packet packet;
  packet.kind = static_cast<PacketKind>(input.below(kPacketKinds));
  packet.source = kSender;
  packet.destination = kReceiver;
  packet.segments = {{kReceiver}};
  const auto lane_and_attempt = input.number<uint8_t>();
  packet.lane = lane_and_attempt / (kHighestAttempt + 1);
  packet.attempt = lane_and_attempt % (kHighestAttempt + 1);
  packet.wants_ack = input.below(2) == 1;
  packet.path = input.number<PathId>();
  packet.sent_at = input.number<Timestamp>();
  packet.stream_id = input.number<uint64_t>();
  packet.offset = input.number<uint64_t>();
  const std::span body = input.bytes(input.below(200));
  packet.length = static_cast<uint16_t>(body.size());
  packet.payload = Payload::copy_of(body);
  if (input.below(4) == 1) packet.pad_to(static_cast<uint16_t>(body.size() + input.below(9000)));
  return packet;
}

Bytes encode(Codec& sender, const Packet& packet) {
  const HeaderBytes header = sender.encode_header(packet);
  Bytes bytes(packet.size());
  std::ranges::copy(packet.body(), std::ranges::copy(header, bytes.begin()).out);
  return bytes;
}

// A packet that was meant for another host, with the receiver's address put in its place.
Bytes steered_astray(Codec& sender, Packet packet) {
  packet.destination = NodeId::host(2);
  return encode(sender, packet);
}

}  // namespace

void fuzz(Input input) {
  // The sender is new each time, so that an input alone decides the bytes.
  const KeyRing keys = keys_sending_under(input.below(2));
  Codec sender(keys, kSender, input.below(4));
  Codec receiver(keys, kReceiver, 0);
  static ControlCodec control(KeyRing::of({}));
  const Packet genuine = some_packet(input);
  const std::span body = genuine.body();
  const Bytes original = encode(sender, genuine);
  const Bytes astray = steered_astray(sender, genuine);
  Packet unchanged;
  WEFT_CHECK(receiver.decode(original, nullptr, unchanged) == Decoded::kAccepted);
  WEFT_CHECK(receiver.decode(original, nullptr, unchanged) == Decoded::kReplayed);
  WEFT_CHECK(receiver.decode(astray, nullptr, unchanged) == Decoded::kBadTag);

  // An eavesdropper can splice what it has seen, which no random change would come upon.
  Bytes datagram = original;
  if (input.below(2) == 1) {
    const size_t first = input.below(kHeaderBytes);
    const size_t count = std::min(input.below(kHeaderBytes), datagram.size() - first);
    std::copy_n(&astray[first], count, &datagram[first]);
  }
  if (input.below(2) == 1) datagram.resize(input.below(600));
  while (!input.empty() && !datagram.empty()) {
    const size_t place = input.below(datagram.size());
    datagram[place] ^= input.number<std::byte>();
  }
  WEFT_CHECK(!control.open(datagram));
  datagram::for_each_packet(datagram, [&](std::span<const std::byte> part, Instant, Duration) {
    WEFT_CHECK(part.data() + part.size() <= datagram.data() + datagram.size());
  });

  // A switch that changes no field passes on exactly the bytes that it was given.
  struct Unowned final : Block {
    void recycle() override {}
  } block;
  if (Packet packet; parse_in_transit(datagram, &block, packet)) {
    WEFT_CHECK(packet.size() == std::ssize(datagram));
    WEFT_CHECK(
        std::ranges::equal(header_in_transit(packet), std::span(datagram).first(kHeaderBytes)));
  }

  // Whatever has a good tag is the original again, which only a restarted receiver lets in.
  Packet packet;
  const Decoded again = receiver.decode(datagram, nullptr, packet);
  WEFT_CHECK(again != Decoded::kAccepted);
  if (again != Decoded::kReplayed) return;
  WEFT_CHECK(Codec(keys, kReceiver, 0).decode(datagram, nullptr, packet) == Decoded::kAccepted);
  WEFT_CHECK(signed_fields(packet) == signed_fields(genuine));
  WEFT_CHECK(std::ranges::equal(packet.body(), body));
  // The tag and its parameters are in no field of a packet, and may not change either.
  constexpr size_t kOursAt = kIpv6Bytes + kUdpBytes;
  WEFT_CHECK(std::ranges::equal(std::span(datagram).subspan(kOursAt),
                                std::span(original).subspan(kOursAt)));
}

}  // namespace weft
