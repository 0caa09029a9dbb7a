#include "daemon/ip/ip_underlay.h"

#include <algorithm>
#include <vector>

#include "check/protocol.h"
#include "core/wire/bytes.h"
#include "core/wire/flow.h"
#include "daemon/native/link_sockets.h"
#include "io/udp_socket.h"

namespace weft {
namespace {

constexpr int kTimeToLive = 64;

// What all lanes of a host share. It never changes.
struct Outlets {
  std::vector<Descriptor> by_source_port;
  std::vector<Address> first_lanes;  // By host. Blank for a number that no host has.
};

class IpUnderlay final : public Underlay {
 public:
  IpUnderlay(const Cluster& cluster, NodeId self, std::shared_ptr<const Outlets> outlets,
             std::shared_ptr<check::ProbeInbox> probes)
      : cluster_(cluster), self_(self), outlets_(std::move(outlets)), probes_(std::move(probes)) {}

  Result<std::unique_ptr<Underlay>> for_lane(int lane) const override {
    Result<Descriptor> socket = open_udp_socket(cluster_.lane_address(self_, lane), 0);
    if (!socket) return socket.error();
    prepare_to_receive(*socket, cluster_.plan());
    auto underlay = std::make_unique<IpUnderlay>(cluster_, self_, outlets_, probes_);
    underlay->socket_ = std::move(*socket);
    return std::unique_ptr<Underlay>(std::move(underlay));
  }

  // An answer may take these from a packet, so any numbers must do. The kernel refuses a blank
  // address.
  Exit exit_for(const Heading& heading) const override {
    const auto& [sockets, first_lanes] = *outlets_;
    const size_t host = heading.destination.index();
    const Address first = host < first_lanes.size() ? first_lanes[host] : Address();
    return {sockets[flow_of(heading.path).source_port % sockets.size()].get(),
            first.with_port(first.port() + heading.lane)};
  }
  bool names_source() const override { return true; }
  const Descriptor& socket() const override { return socket_; }

  std::optional<NodeId> take_source(const ReceiveBatch::Message& /*message*/,
                                    std::span<const std::byte>& datagram) override {
    if (datagram.size() < kSourceBytes) return std::nullopt;
    const NodeId source = NodeId::from_bits(load<BigEndian<uint16_t>>(datagram.data()));
    datagram = datagram.subspan(kSourceBytes);
    if (source.is_host() && source.index() < outlets_->first_lanes.size()) return source;
    if (source == check::kChecker && probes_->take(datagram)) return NodeId();
    return std::nullopt;
  }

  // A switch that only bridges counts no hop, and there is at least one.
  uint8_t hop_limit_of(const ReceiveBatch::Message& message) const override {
    return static_cast<uint8_t>(kHopLimit -
                                std::clamp(kTimeToLive - message.hop_limit, 1, kHopLimit - 1));
  }

  const char* advice_on_refusal() const override {
    return "a route is missing, a firewall forbids it, or the MTU is too small; run `weft check`";
  }

 private:
  const Cluster& cluster_;
  NodeId self_;
  std::shared_ptr<const Outlets> outlets_;
  std::shared_ptr<check::ProbeInbox> probes_;
  Descriptor socket_;
};

}  // namespace

Result<std::unique_ptr<Underlay>> open_ip_underlay(const Cluster& cluster, NodeId self,
                                                   std::shared_ptr<check::ProbeInbox> probes) {
  raise_descriptor_limit();
  const Shape& shape = cluster.settings().shape;
  auto outlets = std::make_shared<Outlets>();
  for (int index = 0; index < shape.source_ports; ++index) {
    // KernelQueue keeps the queue short, so a socket's buffer need only have room. It reads
    // nothing.
    Result<Descriptor> socket = open_udp_socket(cluster.source_address(self, index), 0);
    if (!socket) return socket.error();
    set_socket_option(*socket, SOL_SOCKET, SO_SNDBUF, kLinkBufferBytes);
    forbid_fragments(*socket);
    set_socket_option(*socket, SOL_IP, IP_TTL, kTimeToLive);
    set_socket_option(*socket, SOL_IPV6, IPV6_UNICAST_HOPS, kTimeToLive);
    // The kernel then draws the label from the addresses and ports, for switches that hash it.
    set_socket_option(*socket, SOL_IPV6, IPV6_AUTOFLOWLABEL, 1);
    outlets->by_source_port.push_back(std::move(*socket));
  }
  outlets->first_lanes.resize(shape.hosts());
  for (const NodeId host : cluster.topology().hosts()) {
    outlets->first_lanes[host.index()] = cluster.lane_address(host, 0);
  }
  return IpUnderlay(cluster, self, std::move(outlets), std::move(probes)).for_lane(0);
}

}  // namespace weft
