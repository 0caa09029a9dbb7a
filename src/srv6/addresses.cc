#include "srv6/addresses.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "core/wire/packet.h"

namespace weft::srv6 {
namespace {

constexpr int kEthernetMtu = 1500;
constexpr size_t kFirstSegment = 2;  // In 16-bit words.

std::string block_text() {
  return fmt::format("{:x}:{:x}", kAddressBlock >> 16, kAddressBlock & 0xffff);
}

}  // namespace

in6_addr address_of(const SegmentList& segments) {
  in6_addr address{};
  address.s6_addr32[0] = htonl(kAddressBlock);
  for (size_t index = 0; index < segments.nodes.size(); ++index) {
    address.s6_addr16[kFirstSegment + index] = htons(segments.nodes[index].bits());
  }
  return address;
}

std::optional<NodeId> node_at(const in6_addr& address) {
  const NodeId node = NodeId::from_bits(ntohs(address.s6_addr16[kFirstSegment]));
  const in6_addr own = address_of({{node}});
  if (std::memcmp(&address, &own, sizeof(own)) != 0) return std::nullopt;
  return node;
}

in6_addr mark_of_port(const Shape& shape, NodeId host, Port port) {
  in6_addr address = address_of({{host}});
  if (shape.planes > 1) address.s6_addr16[7] = htons(0x100 + port);
  return address;
}

std::string block_prefix() {
  return block_text() + "::/32";
}

std::string address_text(NodeId node) {
  return fmt::format("{}:{:x}::", block_text(), node.bits());
}

std::string locator(NodeId node) {
  return address_text(node) + "/48";
}

std::string link_local(NodeId node) {
  return fmt::format("fe80::{:x}", node.bits());
}

std::string gateway_of(NodeId host) {
  return link_local(host) + ":1";
}

std::string ethernet_address(NodeId node) {
  return fmt::format("02:57:46:00:{:02x}:{:02x}", node.bits() >> 8, node.bits() & 0xff);
}

int least_mtu(const Settings& settings) {
  return std::max(settings.payload_bytes + kHeaderBytes, kEthernetMtu);
}

int port_mtu(const ClusterPlan& plan) {
  return std::max(least_mtu(plan.settings), plan.network.mtu);
}

}  // namespace weft::srv6
