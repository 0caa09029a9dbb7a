// Datagrams from somebody without the key: random ones, and genuine ones with changes.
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
  return std::tie(packet.kind, packet.attempt, packet.wants_ack, packet.source, packet.destination,
                  packet.path, packet.length, packet.stream_id, packet.offset, packet.sent_at);
}

}  // namespace

void fuzz(Input input) {
  // The sender is new each time, so that an input alone decides the bytes.
  Codec sender(KeyRing::of({}), kSender, input.below(4));
  static Codec receiver(KeyRing::of({}), kReceiver, 0);
  static ControlCodec control(FabricKey{});
  Packet genuine;
  genuine.kind = static_cast<PacketKind>(input.below(kPacketKinds));
  genuine.source = kSender;
  genuine.destination = kReceiver;
  genuine.segments = {{kReceiver}};
  genuine.offset = input.number<uint64_t>();
  const std::span body = input.bytes(input.below(200));
  genuine.length = static_cast<uint16_t>(body.size());
  genuine.payload = Payload::copy_of(body);

  const HeaderBytes header = sender.encode_header(genuine);
  Bytes datagram(header.begin(), header.end());
  datagram.insert(datagram.end(), body.begin(), body.end());
  const Bytes original = datagram;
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

  Packet packet;
  if (receiver.decode(datagram, nullptr, packet) != Decoded::kAccepted) return;
  WEFT_CHECK(signed_fields(packet) == signed_fields(genuine));
  WEFT_CHECK(std::ranges::equal(packet.body(), body));
  // The tag and its parameters are in no field of a packet, and may not change either.
  constexpr size_t kOursAt = kIpv6Bytes + kUdpBytes;
  WEFT_CHECK(std::ranges::equal(std::span(datagram).subspan(kOursAt),
                                std::span(original).subspan(kOursAt)));
}

}  // namespace weft
