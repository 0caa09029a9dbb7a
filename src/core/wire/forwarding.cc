#include "core/wire/forwarding.h"

#include "core/wire/bytes.h"

namespace weft {
namespace {

// A label is the other end in 16 bits, the kind in 8, and these.
constexpr uint32_t kSecondLeg = 1;
constexpr uint32_t kWantsAnswers = 2;

}  // namespace

bool Forwarded::carries(PacketKind kind) {
  using enum PacketKind;
  return kind == kData || kind == kOpen || kind == kAck || kind == kAbort || kind == kWarning ||
         kind == kProgressQuery || kind == kProgressReport;
}

Packet Forwarded::to_packet() const {
  const uint32_t label = uint32_t{other_end} << 16 | static_cast<uint32_t>(packet.kind) << 8 |
                         (is_second_leg ? kSecondLeg : 0) | (wants_answers ? kWantsAnswers : 0);
  Packet outer;
  outer.attempt = packet.attempt;
  outer.wants_ack = packet.wants_ack;
  outer.stream_id = packet.stream_id;
  if (packet.kind == PacketKind::kData) {
    // A full packet has no room, but its time of sending is of no use.
    outer.kind = PacketKind::kForwardedData;
    outer.sent_at = {label};
    outer.offset = packet.offset;
    outer.length = packet.length;
    outer.has_stand_in = packet.has_stand_in;
    outer.payload = packet.has_stand_in ? packet.payload : Payload::copy_of(packet.body());
    return outer;
  }
  outer.kind = PacketKind::kForwardedControl;
  outer.length = static_cast<uint16_t>(kPrefixBytes + packet.length);
  std::byte* bytes = nullptr;
  outer.payload = Payload::allocate(outer.length, bytes);
  ByteWriter writer(bytes);
  writer.put(label);
  // The date takes the place of these, which an acknowledgement needs.
  writer.put(packet.sent_at.bits);
  writer.put(packet.offset);
  writer.put_bytes(packet.body());
  return outer;
}

std::optional<Forwarded> Forwarded::from(const Packet& packet) {
  const bool is_data = packet.kind == PacketKind::kForwardedData;
  if (!is_data && packet.length < kPrefixBytes) return std::nullopt;
  ByteReader reader(packet.body());
  const uint32_t label = is_data ? packet.sent_at.bits : reader.get<uint32_t>();
  Forwarded forwarded{.packet = packet,
                      .other_end = static_cast<HostId>(label >> 16),
                      .is_second_leg = (label & kSecondLeg) != 0,
                      .wants_answers = (label & kWantsAnswers) != 0};
  Packet& inner = forwarded.packet;
  inner.kind = static_cast<PacketKind>(label >> 8 & 0xff);
  if (!carries(inner.kind) || is_data != (inner.kind == PacketKind::kData)) return std::nullopt;
  inner.hop_limit = kHopLimitOnceUnwrapped;
  if (!is_data) {
    inner.sent_at = {reader.get<uint32_t>()};
    inner.offset = reader.get<uint64_t>();
    inner.payload = packet.payload.advanced_by(kPrefixBytes);
    inner.length -= kPrefixBytes;
  }
  return forwarded;
}

}  // namespace weft
