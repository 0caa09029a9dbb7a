#include "check/ip_prober.h"

#include <algorithm>
#include <vector>

#include "core/wire/packet.h"
#include "io/udp_socket.h"

namespace weft::check {

int IpProber::send(const pb::Probe& probe, uint64_t round, bool is_priority) const {
  const NodeId host = NodeId::from_bits(
      probe.segments().empty() ? 0 : static_cast<int>(probe.segments(0) & 0xffff));
  if (!host.is_host() || !cluster_.contains(host) || probe.lane() >= kMostLanes) return 0;
  const Address to = cluster_.lane_address(host, static_cast<int>(probe.lane()));
  const Result<Descriptor> socket =
      open_udp_socket(cluster_.management_address(self_).with_port(0), kLinkBufferBytes);
  if (!socket) return 0;
  forbid_fragments(*socket);
  const int traffic_class = (is_priority ? kPriorityDscp : kDataDscp) << 2;
  set_socket_option(*socket, SOL_IP, IP_TOS, traffic_class);
  set_socket_option(*socket, SOL_IPV6, IPV6_TCLASS, traffic_class);

  const int outer = udp_overhead(to.family());
  const auto bytes = static_cast<int>(
      std::clamp<uint32_t>(probe.ip_bytes(), outer + kSourceBytes + sizeof(ProbeHeader), 65535));
  std::vector<std::byte> datagram(bytes - outer);
  store(BigEndian<uint16_t>(kChecker.bits()), datagram.data());
  store(ProbeHeader{round, probe.id()}, &datagram[kSourceBytes]);
  sendto(socket->get(), datagram.data(), datagram.size(), 0, to.raw(), to.size());
  return bytes + kEthernetBytes;
}

}  // namespace weft::check
