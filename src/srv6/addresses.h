#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>

#include "config/cluster.h"
#include "core/wire/segment_list.h"

// How a fabric's nodes are addressed on an SRv6 network. All of it follows from their names.
namespace weft::srv6 {

in6_addr address_of(const SegmentList& segments);

// The node whose own address this is, if any.
std::optional<NodeId> node_at(const in6_addr& address);

std::string block_prefix();             // "fcbb:bb00::/32", which holds every segment list.
std::string address_text(NodeId node);  // "fcbb:bb00:8005::"
std::string locator(NodeId node);       // "fcbb:bb00:1003::/48": lists that begin with the node.
std::string link_local(NodeId node);    // "fe80::1003": the next hop of a route to it.

// The address by which a daemon finds a port's interface. All ports have the host's own, so where
// there are several, each also has one that no packet uses: "fcbb:bb00:8005::100" in plane 0.
in6_addr mark_of_port(const Shape& shape, NodeId host, Port port);

// "fe80::8005:1": the next hop of a host's own route. Its leaf has this address on that port, with
// a prefix of kGatewayPrefix bits. SONiC refuses prefixes that overlap, even on different ports.
std::string gateway_of(NodeId host);
inline constexpr int kGatewayPrefix = 112;

// Switches know each other's Ethernet addresses in advance. Neighbour discovery needs both
// directions of a cable, so it would in time turn a fault in one into a fault in both.
std::string ethernet_address(NodeId node);

// The MTU that every port needs: enough for a full packet, and never below Ethernet's usual one.
int least_mtu(const Settings& settings);

// What ports are set to: that, or the cluster file's `mtu` if it is larger.
int port_mtu(const ClusterPlan& plan);

}  // namespace weft::srv6
