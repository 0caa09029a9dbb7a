#pragma once

#include <endian.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "core/base/time.h"

// A datagram between neighbours is one or more IPv6 packets, a Marker for each, and a Footer.
//
// The markers stand in for a real link's framing, so that a damaged packet does not cost those
// behind it, and for its timing: they say when each packet really crossed, however late the process
// woke to send it. They come last so that any decoder finds an IPv6 packet first.
namespace weft::datagram {

// A duration in 16 bits: nanoseconds, as a 5-bit shift and a 10-bit number. One format serves the
// 85 ns packets of 400 Gb/s and the 8 ms packets of 4 Mb/s.
struct Age {
  uint16_t bits = 0;

  static constexpr Age of(Duration age) {
    constexpr int64_t kLongest = (int64_t{1} << 41) - 1;
    const auto nanoseconds = static_cast<uint64_t>(std::clamp<int64_t>(age / 1ns, 0, kLongest));
    const int shift = std::max(static_cast<int>(std::bit_width(nanoseconds)) - 10, 0);
    return {static_cast<uint16_t>(shift << 10 | nanoseconds >> shift)};
  }

  // What a delay() may have been before it was rounded down.
  static constexpr Duration at_most(Duration delay) { return delay + delay / 512 + 1ns; }

  constexpr Duration delay() const {
    return std::chrono::nanoseconds(int64_t{bits & 0x3ff} << (bits >> 10 & 0x1f));
  }
};

struct [[gnu::packed]] Marker {
  uint16_t size;
  uint16_t age;  // A Age: how long before Footer::sent its last bit arrived.
};

struct [[gnu::packed]] Footer {
  uint64_t sent;  // On the sender's clock.
  uint16_t packets;
};

inline constexpr int kMostPackets = 64;
inline constexpr int kLongest = 65507;  // UDP's limit.
inline constexpr int kLeastFraming = sizeof(Marker) + sizeof(Footer);

inline Marker marker(size_t size, Duration age) {
  return {htobe16(static_cast<uint16_t>(size)), htobe16(Age::of(age).bits)};
}

inline Footer footer(Instant sent, int packets) {
  return {htobe64(sent.time_since_epoch().count()), htobe16(static_cast<uint16_t>(packets))};
}

// Calls visit(bytes, sent, age) for each packet. Returns false if the framing makes no sense.
template <typename Visitor>
bool for_each_packet(std::span<const std::byte> bytes, Visitor visit) {
  Footer footer;
  if (bytes.size() < sizeof(footer)) return false;
  std::memcpy(&footer, bytes.last(sizeof(footer)).data(), sizeof(footer));
  const size_t packets = be16toh(footer.packets);
  const size_t framing = packets * sizeof(Marker) + sizeof(footer);
  if (framing > bytes.size()) return false;

  // Nothing here is authenticated, so no value may make later arithmetic overflow.
  const Instant sent{Duration(be64toh(footer.sent) << 2 >> 2)};
  const std::byte* markers = bytes.last(framing).data();
  bytes = bytes.first(bytes.size() - framing);
  for (size_t index = 0; index < packets; ++index) {
    Marker marker;
    std::memcpy(&marker, markers + index * sizeof(marker), sizeof(marker));
    const size_t size = be16toh(marker.size);
    if (size > bytes.size()) return false;
    visit(bytes.first(size), sent, Age{be16toh(marker.age)}.delay());
    bytes = bytes.subspan(size);
  }
  return bytes.empty();
}

}  // namespace weft::datagram
