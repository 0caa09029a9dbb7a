// Datagrams from somebody without the key: random ones, and genuine ones with changes.
#include <vector>

#include "core/base/check.h"
#include "core/wire/codec.h"
#include "daemon/udp/datagram.h"
#include "input.h"

namespace weft {
namespace {

using Bytes = std::vector<std::byte>;

constexpr NodeId kSender = NodeId::host(0);

Bytes encode(Codec& codec, const Packet& packet, NodeId sender) {
  Bytes bytes(packet.size());
  codec.encode(packet, sender, bytes);
  return bytes;
}

auto signed_fields(const Packet& packet) {
  return std::tie(packet.kind, packet.attempt, packet.wants_ack, packet.source, packet.destination,
                  packet.spine, packet.length, packet.stream_id, packet.offset);
}

}  // namespace

void fuzz(Input input) {
  static Codec codec(FabricKey{});
  Packet genuine;
  genuine.kind = static_cast<PacketKind>(input.below(kPacketKinds));
  genuine.source = kSender;
  genuine.offset = input.number<uint64_t>();
  const std::span body = input.bytes(input.below(200));
  genuine.length = static_cast<uint16_t>(body.size());
  genuine.payload = Payload::copy_of(body);

  Bytes datagram = encode(codec, genuine, kSender);
  datagram.resize(input.below(600));
  while (!input.empty() && !datagram.empty()) {
    const size_t place = input.below(datagram.size());
    datagram[place] ^= input.number<std::byte>();
  }
  WEFT_CHECK(!codec.open(datagram));
  datagram::for_each_packet(datagram, [&](std::span<const std::byte> part, Instant, Duration) {
    WEFT_CHECK(part.data() + part.size() <= datagram.data() + datagram.size());
  });

  Packet packet;
  for (std::span<const std::byte> rest = datagram; !rest.empty();) {
    const std::span before = rest;
    const Decoded outcome = codec.decode(rest, nullptr, NodeId::host(1), packet);
    WEFT_CHECK(rest.size() < before.size());
    if (outcome != Decoded::kAccepted) continue;
    WEFT_CHECK(signed_fields(packet) == signed_fields(genuine));
    WEFT_CHECK(packet.trimmed || std::ranges::equal(packet.body(), body));
    WEFT_CHECK(std::ranges::equal(encode(codec, packet, NodeId::leaf(0)),
                                  before.first(before.size() - rest.size())));
  }
}

}  // namespace weft
