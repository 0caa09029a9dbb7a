#include "daemon/native/srv6_underlay.h"

#include <netinet/udp.h>

#include "daemon/native/link_sockets.h"
#include "io/udp_socket.h"
#include "srv6/addresses.h"
#include "srv6/interface_binding.h"

namespace weft {
namespace {

class Srv6Underlay final : public Underlay {
 public:
  Srv6Underlay(const Cluster& cluster, NodeId self, Port port, int lane, Descriptor socket,
               srv6::InterfaceBinding binding)
      : cluster_(cluster),
        self_(self),
        port_(port),
        udp_port_(port_of_lane(lane)),
        socket_(std::move(socket)),
        binding_(std::move(binding)) {}

  Exit exit_for(const Heading& heading) const override {
    return {socket_.get(), Address::of(srv6::address_of(heading.segments), udp_port_)};
  }
  bool names_source() const override { return false; }
  const Descriptor& socket() const override { return socket_; }

  std::optional<NodeId> take_source(const ReceiveBatch::Message& message,
                                    std::span<const std::byte>& /*datagram*/) override {
    return srv6::node_at(message.from);
  }

  Instant follow_interface(Instant now) override {
    binding_.follow(socket_, now);
    return binding_.deadline();
  }
  bool has_carrier() const override { return binding_.has_carrier(socket_); }
  std::string device() const override { return binding_.device(socket_); }

  const char* advice_on_refusal() const override {
    return "the interface has lost its address, route or MTU; as root, run `weft setup` again";
  }

  Result<std::unique_ptr<Underlay>> for_lane(int lane) const override {
    return open_srv6_underlay(cluster_, self_, port_, lane);
  }

 private:
  const Cluster& cluster_;
  NodeId self_;
  Port port_;
  uint16_t udp_port_;
  Descriptor socket_;
  srv6::InterfaceBinding binding_;
};

}  // namespace

Result<std::unique_ptr<Underlay>> open_srv6_underlay(const Cluster& cluster, NodeId self, Port port,
                                                     int lane) {
  Descriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(socket, SOL_IPV6, IPV6_UNICAST_HOPS, kHopLimit);
  set_socket_option(socket, SOL_IPV6, IPV6_AUTOFLOWLABEL, 0);
  // Never fragment, whatever ICMP says: a link with a wrong MTU is a fault, to be found and named.
  set_socket_option(socket, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_INTERFACE);
  // Hosts that bypass the kernel send no checksum.
  set_socket_option(socket, SOL_UDP, UDP_NO_CHECK6_RX, 1);
  prepare_to_send(socket, cluster.plan());
  prepare_to_receive(socket, cluster.plan());
  auto binding = srv6::InterfaceBinding::bind(socket, cluster, self, port, port_of_lane(lane));
  if (!binding) return binding.error();
  return std::unique_ptr<Underlay>(
      new Srv6Underlay(cluster, self, port, lane, std::move(socket), std::move(*binding)));
}

}  // namespace weft
