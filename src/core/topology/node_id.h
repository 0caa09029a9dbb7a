#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace weft {

using HostId = uint16_t;
using LeafId = uint16_t;
using SpineId = uint16_t;

// Names any node. Its 16 bits are also the node's SRv6 compressed segment, chosen to be legible in
// an address: leaf3 is 1003, spine7 is 2007, host5 is 8005.
class NodeId {
 public:
  static constexpr int kMostHosts = 0x8000;
  static constexpr int kMostSwitchesPerTier = 0x1000;

  constexpr NodeId() = default;  // No node: the end of a segment list.

  static constexpr NodeId host(int index) { return from_bits(kHost | index); }
  static constexpr NodeId leaf(int index) { return from_bits(kLeaf | index); }
  static constexpr NodeId spine(int index) { return from_bits(kSpine | index); }
  static constexpr NodeId controller(int index = 0) { return from_bits(kController | index); }

  // Stands for all the switches of a plane, in faults and drains. No packet names it.
  static constexpr NodeId plane(int index) { return from_bits(kPlane | index); }

  static constexpr NodeId from_bits(int bits) {
    NodeId node;
    node.bits_ = static_cast<uint16_t>(bits);
    return node;
  }

  // "host5", "leaf3", "spine7", "plane1", "controller" or, for a standby, "controller1".
  static std::optional<NodeId> parse_numbered(std::string_view name);
  std::string numbered_name() const;

  // The name that the cabling plan gives it (labels.h) or, failing that, its numbered one. A node
  // that has a name is never meant by its number.
  static std::optional<NodeId> parse(std::string_view name);
  std::string name() const;

  constexpr bool is_none() const { return bits_ == 0; }
  constexpr bool is_host() const { return (bits_ & kHost) != 0; }
  constexpr bool is_leaf() const { return (bits_ & 0xf000) == kLeaf; }
  constexpr bool is_spine() const { return (bits_ & 0xf000) == kSpine; }
  constexpr bool is_switch() const { return is_leaf() || is_spine(); }
  constexpr bool is_controller() const { return (bits_ & 0xf000) == kController; }
  constexpr bool is_plane() const { return (bits_ & 0xf000) == kPlane; }
  constexpr uint16_t index() const { return bits_ & (is_host() ? 0x7fff : 0x0fff); }
  constexpr uint16_t bits() const { return bits_; }

  constexpr auto operator<=>(const NodeId&) const = default;

 private:
  static constexpr int kLeaf = 0x1000;
  static constexpr int kSpine = 0x2000;
  static constexpr int kController = 0x3000;
  static constexpr int kPlane = 0x4000;
  static constexpr int kHost = 0x8000;

  uint16_t bits_ = 0;
};

inline std::string host_name(int host) {
  return NodeId::host(host).name();
}

// One direction of a cable.
struct Link {
  NodeId from;
  NodeId to;

  static constexpr Link up(int leaf, int spine) {
    return {NodeId::leaf(leaf), NodeId::spine(spine)};
  }
  static constexpr Link down(int spine, int leaf) { return up(leaf, spine).reversed(); }

  static constexpr Link from_bits(uint32_t bits) {
    return {NodeId::from_bits(static_cast<int>(bits >> 16)), NodeId::from_bits(bits & 0xffff)};
  }

  constexpr uint32_t bits() const { return uint32_t{from.bits()} << 16 | to.bits(); }
  constexpr Link reversed() const { return {to, from}; }
  constexpr bool touches_host() const { return from.is_host() || to.is_host(); }
  constexpr NodeId host_end() const { return from.is_host() ? from : to; }  // If it touches one.
  std::string name() const { return from.name() + ">" + to.name(); }

  constexpr auto operator<=>(const Link&) const = default;
};

}  // namespace weft
