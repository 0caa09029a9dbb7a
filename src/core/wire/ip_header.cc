#include "core/wire/ip_header.h"

#include <algorithm>

#include "core/wire/bytes.h"
#include "core/wire/word_sum.h"

namespace weft {
namespace {

constexpr uint32_t kIpVersion = 6;
constexpr int kIpVersionShift = 28;
constexpr int kTrafficClassShift = 20;
constexpr uint8_t kUdp = 17;

struct Ipv6Address {
  BigEndian<uint32_t> block = kAddressBlock;
  std::array<BigEndian<uint16_t>, 6> segments;

  static Ipv6Address of(NodeId node) { return {.segments = {node.bits()}}; }
  bool operator==(const Ipv6Address&) const = default;
};

struct Ipv6Header {
  BigEndian<uint32_t> first_word = kIpVersion << kIpVersionShift;  // The flow label is 0.
  BigEndian<uint16_t> payload_length;
  uint8_t next_header = kUdp;
  uint8_t hop_limit = 0;
  Ipv6Address source;
  Ipv6Address destination;
};
static_assert(sizeof(Ipv6Header) == kIpv6Bytes);

struct UdpHeader {
  BigEndian<uint16_t> source_port = kUdpPort;
  BigEndian<uint16_t> destination_port = kUdpPort;
  BigEndian<uint16_t> length;
  uint16_t checksum = 0;  // A one's complement sum of words in memory is in network order.
};
static_assert(sizeof(UdpHeader) == kUdpBytes);

uint16_t checksum_of(uint64_t sum) {
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum == 0xffff ? 0xffff : static_cast<uint16_t>(~sum);  // UDP reserves 0 for "none".
}

// With the address that it will arrive with. Returns the length of what follows.
uint16_t write_final_ip(const Packet& packet, std::byte* to) {
  const auto udp_length = static_cast<uint16_t>(packet.size() - kIpv6Bytes);
  store(Ipv6Header{.payload_length = udp_length,
                   .source = Ipv6Address::of(packet.source),
                   .destination = Ipv6Address::of(packet.destination)},
        to);
  return udp_length;
}

}  // namespace

void write_for_adapter(const Packet& packet, std::span<std::byte, kHeaderBytes> header) {
  const uint16_t port = port_of_lane(packet.lane);
  store(UdpHeader{port, port, write_final_ip(packet, header.data())}, &header[kIpv6Bytes]);
  write_network_fields(packet, header.first<kIpv6Bytes>());
}

void write_ip_and_udp(const Packet& packet, std::span<std::byte, kHeaderBytes> header,
                      uint64_t sum_of_body) {
  const uint16_t udp_length = write_final_ip(packet, header.data());
  UdpHeader udp{.length = udp_length};
  store(udp, &header[kIpv6Bytes]);

  // The pseudo-header is the two addresses, the length and the protocol. At this point the header
  // still holds the final address.
  udp.checksum =
      checksum_of(sum_of_words(header.subspan(offsetof(Ipv6Header, source))) + sum_of_body +
                  in_network_order(udp_length) + in_network_order(uint16_t{kUdp}));
  store(udp, &header[kIpv6Bytes]);
  write_network_fields(packet, header.first<kIpv6Bytes>());
}

bool read_network_fields(std::span<const std::byte, kIpv6Bytes> header, size_t size,
                         Packet& packet) {
  const auto ip = load<Ipv6Header>(header.data());
  packet.traffic_class = static_cast<uint8_t>(ip.first_word >> kTrafficClassShift);
  packet.hop_limit = ip.hop_limit;
  std::ranges::transform(ip.destination.segments, packet.segments.nodes.begin(), NodeId::from_bits);
  return ip.first_word >> kIpVersionShift == kIpVersion &&
         size_t{kIpv6Bytes} + ip.payload_length == size && ip.destination.block == kAddressBlock;
}

bool has_priority(std::span<const std::byte> bytes) {
  if (bytes.size() < kIpv6Bytes) return false;
  const uint32_t first_word = be32toh(load<uint32_t>(bytes.data()));
  return static_cast<uint8_t>(first_word >> kTrafficClassShift) >> 2 == kPriorityDscp;
}

void write_network_fields(const Packet& packet, std::span<std::byte, kIpv6Bytes> header) {
  auto ip = load<Ipv6Header>(header.data());
  ip.first_word = (ip.first_word & ~(uint32_t{0xff} << kTrafficClassShift)) |
                  uint32_t{packet.traffic_class_on_wire()} << kTrafficClassShift;
  ip.hop_limit = packet.hop_limit;
  std::ranges::transform(packet.segments.nodes, ip.destination.segments.begin(), &NodeId::bits);
  store(ip, header.data());
}

std::optional<NodeId> read_udp_source(std::span<const std::byte, kHeaderBytes> header, size_t size,
                                      uint16_t port) {
  const auto ip = load<Ipv6Header>(header.data());
  const auto udp = load<UdpHeader>(&header[kIpv6Bytes]);
  const NodeId source = NodeId::from_bits(ip.source.segments[0]);
  const bool is_ours = ip.next_header == kUdp && ip.source == Ipv6Address::of(source) &&
                       udp.source_port == port && udp.destination_port == port &&
                       size_t{kIpv6Bytes} + udp.length == size;
  return is_ours ? std::optional(source) : std::nullopt;
}

uint16_t udp_destination(std::span<const std::byte, kHeaderBytes> header) {
  return load<UdpHeader>(&header[kIpv6Bytes]).destination_port;
}

}  // namespace weft
