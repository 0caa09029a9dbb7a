#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/base/result.h"
#include "core/topology/topology.h"

namespace weft {

// What an operator has taken out of use: one direction of a link, or a whole spine. They are kept
// apart so that putting a spine back does not put back a link that was drained for its own sake.
struct Drain {
  NodeId from;
  NodeId to;  // None for a whole spine.

  // Reads "spine7", "leaf3>spine7" or, for both directions, "leaf3-spine7".
  static Result<std::vector<Drain>> parse(std::string_view name, const Shape& shape);
  std::string name() const;

  static Drain from_bits(uint32_t bits) {
    const Link link = Link::from_bits(bits);
    return {link.from, link.to};
  }
  uint32_t bits() const { return Link{from, to}.bits(); }

  bool fits(const Shape& shape) const;

  auto operator<=>(const Drain&) const = default;
};

// Every direction that these drains cover, in order.
std::vector<Link> links_of(const std::set<Drain>& drains, const Shape& shape);

// What the controller publishes: the members, the drains, and which plan of paths is in force.
// Every host holds a copy, so it survives the loss of any disk, the controller's included.
struct FabricConfig {
  static constexpr size_t kMostDrains = 256;  // Keeps it to one packet.

  uint64_t version = 0;  // Zero: there is none.
  uint64_t drains_version = 0;
  std::vector<bool> members;
  std::set<Drain> drains;
  uint64_t plan_digest = 0;  // Of the serialized PathPlan that goes with it.
  CablingVersion cabling;    // That plan's.

  // The version of the protocol that the fabric speaks. It never goes down. Zero: not yet chosen.
  uint8_t protocol = 0;

  // The controller had lost its record, or could not check its age, and has heard from no host that
  // still has one. Hosts that are down may then be members without its knowing.
  bool may_lack_members = false;

  // Set while the drains are *tentative*: they were changed before the controller had heard from
  // every member, so a confirmed change may be missing from them. It is the version of the last
  // drains that were not, on which they build.
  std::optional<uint64_t> drains_base;

  // Tentative drains give way to any that are later than their base.
  bool has_later_drains_than(const FabricConfig& other) const {
    return std::pair(drains_base.value_or(drains_version), drains_version) >
           std::pair(other.drains_base.value_or(other.drains_version), other.drains_version);
  }

  // Each term of a controller has a greater epoch than any before it.
  uint32_t epoch() const { return static_cast<uint32_t>(version >> 32); }
  uint32_t revision() const { return static_cast<uint32_t>(version); }

  bool has_member(HostId host) const { return host < members.size() && members[host]; }

  bool operator==(const FabricConfig&) const = default;
};

}  // namespace weft
