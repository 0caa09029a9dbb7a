#include "lab/sim/bit_errors.h"

#include "core/wire/ip_header.h"
#include "lab/network/shaped_link.h"
#include "lab/network/transit.h"

namespace weft::sim {

bool flip_real_bit(Packet& packet, int bit) {
  // Into a copy, because a duplicate or a recording may share the bytes.
  packet.payload = join(header_in_transit(packet), packet.body(), bit);
  const std::span<const std::byte, kIpv6Bytes> header(packet.payload.data() - kHeaderBytes,
                                                      kIpv6Bytes);
  return read_network_fields(header, packet.size(), packet);
}

bool model_bit_flip(Packet& packet, int bit) {
  if (bit >= 8 * (kIpv6Bytes + kUdpBytes)) {
    packet.destination = {};
    return true;
  }
  // These two headers need no key and no payload, so the real code can judge them.
  HeaderBytes header{};
  write_ip_and_udp(packet, header, /*sum_of_body=*/0);
  flip_bit(header, bit);
  if (read_udp_source(header, packet.size()) != packet.source) packet.destination = {};
  return read_network_fields(std::span(header).first<kIpv6Bytes>(), packet.size(), packet);
}

}  // namespace weft::sim
