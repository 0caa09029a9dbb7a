#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/topology/node_id.h"

namespace weft {

// Tells apart the paths between two leaves. The controller numbers them from 0, and gives the same
// switches the same number in both directions.
using PathId = uint16_t;
inline constexpr PathId kNoPath = 0xffff;  // Between two hosts of one leaf there is no choice.

// One way from a leaf to another, as the controller hands it out. Where switches hash, it names
// only the first leaf, and its id stands for a source port. It then takes another route to each
// host, and on each lane.
struct Path {
  static constexpr size_t kMostSwitches = 5;  // A segment list holds six, and the last is the host.

  PathId id = 0;
  std::array<NodeId, kMostSwitches> switches;  // From leaf to leaf. Any that are unused are none.

  size_t length() const {
    size_t count = 0;
    while (count < switches.size() && !switches[count].is_none()) ++count;
    return count;
  }

  bool is_hashed() const { return switches[1].is_none(); }
  Link uplink() const { return {switches[0], switches[1]}; }

  // The directions of cables that it crosses, apart from the hosts' own.
  std::vector<Link> links() const {
    std::vector<Link> links;
    for (size_t next = 1; next < length(); ++next) {
      links.push_back({switches[next - 1], switches[next]});
    }
    return links;
  }

  bool operator==(const Path&) const = default;
};

}  // namespace weft
