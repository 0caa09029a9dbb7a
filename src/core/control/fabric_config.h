#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/base/bitmap.h"
#include "core/base/result.h"
#include "core/topology/topology.h"

namespace weft {

// What an operator has taken out of use: one direction of a link, or a whole switch or plane. They
// are kept apart so that putting a spine back does not put back a link that was drained for its own
// sake. Leaves and hosts' cables can be drained only where there are several planes.
struct Drain {
  NodeId from;
  NodeId to;  // None for a whole switch or plane.

  // Reads "spine7", "plane1", "leaf3>spine7" or, for both directions, "leaf3-spine7".
  static Result<std::vector<Drain>> parse(std::string_view name, const Shape& shape);
  // The same, but also in planes that the fabric lacks. Drains there are kept, for a node that has
  // yet to be given a new plane, so they must be liftable.
  static Result<std::vector<Drain>> parse_in_any_plane(std::string_view name, const Shape& shape);
  std::string name() const;

  static Drain from_bits(uint32_t bits) {
    const Link link = Link::from_bits(bits);
    return {link.from, link.to};
  }
  uint32_t bits() const { return Link{from, to}.bits(); }

  bool fits(const Shape& shape) const;
  int plane(const Shape& shape) const {
    return from.is_plane() ? from.index() : shape.plane_of(Link{from, to});
  }

  auto operator<=>(const Drain&) const = default;
};

// Every direction that these drains cover, in order.
std::vector<Link> links_of(const std::set<Drain>& drains, const Shape& shape);

// Which orders a set of drains has taken in: a version vector, with an entry for each leader term
// that has changed them. Versions cannot say that, since a controller that is restored from a
// backup uses the same ones again. See control/drain_merge.h.
struct DrainHistory {
  static constexpr size_t kMostTerms = 1024;  // Each takes 12 bytes of the config's one datagram.

  using TermId = uint32_t;  // Drawn at random.
  struct Term {
    uint32_t orders = 0;   // How many it has given.
    uint64_t version = 0;  // In which it gave the last.

    // False if it is of a release that listed only 16 terms, or ran beside one that listed none.
    // Hosts of such a release drop this, so it is no part of a comparison.
    bool stays_listed = false;

    bool operator==(const Term& other) const {
      return orders == other.orders && version == other.version;
    }
  };
  // The orders that made a drain, each by its term and its number there. There are several if terms
  // that knew nothing of each other gave the same order.
  using Stamps = std::map<TermId, uint32_t>;

  std::map<TermId, Term> terms;
  std::map<Drain, Stamps> stamps;  // A drain from below the floor has no entry.

  // Terms up to this version are no longer listed, and are taken to have been seen.
  uint64_t floor = 0;

  // The `drains_version` of the config without a history that this one began from, if any.
  uint64_t began_from = 0;

  bool has_seen(TermId id, Term term) const;
  bool includes(const DrainHistory& other) const;

  // Raises the floor until few enough terms are above it, and forgets the others.
  void trim();

  bool operator==(const DrainHistory&) const = default;
};

// What the controller publishes: the members, the drains, and which plan of paths is in force.
// Every host holds a copy, so it survives the loss of any disk, the controller's included.
struct FabricConfig {
  // It must fit a datagram. A fabric of 16,384 hosts may have 200 cables under repair.
  static constexpr size_t kMostDrains = 2048;

  uint64_t version = 0;  // Zero: there is none.
  uint64_t drains_version = 0;
  Bitmap members;
  std::set<Drain> drains;
  uint64_t plan_digest = 0;  // Of the serialized PathPlan that goes with it.
  CablingVersion cabling;    // That plan's.

  // The last few cablings that were in force before it: the lower halves of their plans' digests,
  // by number. They show whether it was built on a given cabling, or on a rival to that.
  static constexpr size_t kMostAncestors = 1024;
  std::map<uint32_t, uint32_t> cabling_ancestors;

  // The version of the protocol that the fabric speaks. It never goes down. Zero: not yet chosen.
  uint8_t protocol = 0;

  // The controller had lost its record, or could not check its age, and has heard from no host that
  // still has one. Hosts that are down may then be members without its knowing.
  bool may_lack_members = false;

  // Set while the drains are *tentative*: they were changed before the controller had heard from
  // every member, so a confirmed change may be missing from them. It is the version of the last
  // drains that were not, on which they build.
  std::optional<uint64_t> drains_base;

  DrainHistory drain_history;

  // For drains from below a history's floor. Tentative drains give way to any that are later than
  // their base.
  bool has_later_drains_than(const FabricConfig& other) const {
    return std::pair(drains_base.value_or(drains_version), drains_version) >
           std::pair(other.drains_base.value_or(other.drains_version), other.drains_version);
  }

  // A controller without cabling.toml takes the fabric for a full grid. Until some copy bears that
  // out, the grid gives way to the cabling of a fabric that was made from a plan.
  bool has_later_cabling_than(const FabricConfig& other) const {
    const bool is_guess = other.cabling == CablingVersion() && other.may_lack_members;
    return cabling.is_after(other.cabling) || (is_guess && cabling.origin != 0);
  }

  // Each term of a controller has a greater epoch than any before it.
  uint32_t epoch() const { return static_cast<uint32_t>(version >> 32); }
  uint32_t revision() const { return static_cast<uint32_t>(version); }

  bool has_member(HostId host) const { return host < members.size() && members[host]; }

  bool operator==(const FabricConfig&) const = default;
};

}  // namespace weft
