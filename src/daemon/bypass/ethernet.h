#pragma once

#include "core/wire/codec.h"
#include "daemon/bypass/adapter.h"
#include "srv6/gateway.h"

namespace weft::bypass {

struct EthernetHeader {
  static constexpr std::array<uint8_t, 2> kIpv6 = {0x86, 0xdd};

  srv6::EthernetAddress destination{};
  srv6::EthernetAddress source{};
  std::array<uint8_t, 2> type = kIpv6;
};

inline constexpr size_t kFrameHeaderBytes = sizeof(EthernetHeader) + kHeaderBytes;

inline int frame_size(const Packet& packet) {
  return int{sizeof(EthernetHeader)} + packet.size();
}

inline TrafficClass class_of(const Packet& packet) {
  return packet.is_urgent() ? kPriorityClass : kDataClass;
}

void write_frame(const EthernetHeader& header, const Packet& packet, Codec& codec, std::byte* to);

// Whether the frame holds a new and authentic packet for this lane. Its payload is then borrowed
// from the frame. `next` is the frame that will be read after it, or null.
bool read_frame(std::span<const std::byte> frame, const std::byte* next, int lane, Codec& codec,
                Packet& packet);

}  // namespace weft::bypass
