#include "lab/network/transit.h"

#include "core/wire/bytes.h"
#include "core/wire/ip_header.h"
#include "lab/network/shaped_link.h"

namespace weft {

bool parse_in_transit(std::span<const std::byte> bytes, Block* block, Packet& packet) {
  if (bytes.size() < kHeaderBytes) return false;
  if (!read_network_fields(bytes.first<kIpv6Bytes>(), bytes.size(), packet)) return false;
  packet.length = static_cast<uint16_t>(bytes.size() - kHeaderBytes);
  packet.payload = Payload(bytes.data() + kHeaderBytes, block);
  return true;
}

HeaderBytes header_in_transit(const Packet& packet) {
  auto header = load<HeaderBytes>(packet.payload.data() - kHeaderBytes);
  write_network_fields(packet, std::span(header).first<kIpv6Bytes>());
  return header;
}

Payload join(const HeaderBytes& header, std::span<const std::byte> body,
             std::optional<int> flipped_bit) {
  const size_t size = header.size() + body.size();
  std::byte* bytes = nullptr;
  const Payload whole = Payload::allocate(size, bytes);
  std::copy(body.begin(), body.end(), std::copy(header.begin(), header.end(), bytes));
  if (flipped_bit) flip_bit({bytes, size}, *flipped_bit);
  return whole.advanced_by(kHeaderBytes);
}

}  // namespace weft
