#include "daemon/bypass/ethernet.h"

#include "core/wire/bytes.h"

namespace weft::bypass {

void write_frame(const EthernetHeader& header, const Packet& packet, Codec& codec, std::byte* to) {
  store(header, to);
  codec.encode_for_adapter(packet, to + sizeof(header));
}

bool read_frame(std::span<const std::byte> frame, const std::byte* next, int lane, Codec& codec,
                Packet& packet) {
  const bool is_ipv6 = frame.size() >= sizeof(EthernetHeader) &&
                       load<EthernetHeader>(frame.data()).type == EthernetHeader::kIpv6;
  // The codec counts an empty packet as malformed.
  const std::span bytes = is_ipv6 ? frame.subspan(sizeof(EthernetHeader)) : frame.first(0);
  const std::byte* upcoming = next != nullptr ? next + kFrameHeaderBytes : nullptr;
  return codec.decode_from_adapter(bytes, lane, upcoming, packet) == Decoded::kAccepted;
}

}  // namespace weft::bypass
