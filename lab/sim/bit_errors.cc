#include "lab/sim/bit_errors.h"

namespace weft::sim {

bool encode_and_decode(Packet& packet, Link link, std::optional<int> flipped_bit, Codec& codec) {
  struct Frame final : Block {
    std::vector<std::byte> bytes;
    void recycle() override { delete this; }
  };
  auto* frame = new Frame;
  const Payload keeps_frame(nullptr, frame);
  frame->bytes.resize(packet.size());
  codec.encode(packet, link.from, frame->bytes);
  if (flipped_bit) flip_bit(frame->bytes, *flipped_bit);
  std::span<const std::byte> datagram = frame->bytes;
  packet = {};
  return codec.decode(datagram, frame, link.to, packet) == Decoded::kAccepted;
}

bool model_bit_flip(Packet& packet, int bit) {
  if (bit >= 8 * kHeaderBytes) {
    packet.payload_tag = 1;
    return !packet.source.is_switch();
  }
  // Only how many of the header's bits lie outside its tag matters here, not where they lie.
  const std::span<std::byte> unprotected[] = {
      std::as_writable_bytes(std::span(packet.segments.nodes)),
      std::as_writable_bytes(std::span(packet.stamps)),
      std::as_writable_bytes(std::span(&packet.hop_limit, 1))};
  for (const std::span<std::byte> field : unprotected) {
    const int bits = 8 * static_cast<int>(field.size());
    if (bit < bits) {
      flip_bit(field, bit);
      return true;
    }
    bit -= bits;
  }
  return false;
}

}  // namespace weft::sim
