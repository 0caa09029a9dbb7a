#pragma once

#include <cstdint>
#include <string_view>

#include "core/topology/node_id.h"

namespace weft {

// From best to worst.
enum class Condition : uint8_t {
  kHealthy,
  kLossy,       // Loses or corrupts some of the hosts' probes. Still used if nothing else is left.
  kBlackholed,  // Loses all of them.
  kSilent,      // The switch at its far end has stopped speaking.
  kDark,        // Has lost its light.
};

constexpr std::string_view name_of(Condition condition) {
  constexpr std::string_view kNames[] = {"healthy", "lossy", "blackholed", "silent", "dark"};
  return kNames[static_cast<int>(condition)];
}

// What is known about one direction of a link: the content of a notice.
struct LinkState {
  Link link;
  uint32_t version = 0;
  Condition condition = Condition::kHealthy;
  uint8_t relapses = 0;               // How often it failed soon after coming back.
  uint16_t loss_in_ten_thousand = 0;  // Among the witness's probes.
  NodeId witness;

  bool failed() const { return condition != Condition::kHealthy; }

  // Every node keeps the greatest state that it has heard, so all agree in whatever order notices
  // arrive. Between two witnesses who speak at once, the worse news wins.
  bool supersedes(const LinkState& other) const {
    return version != other.version ? version > other.version : condition > other.condition;
  }
};

}  // namespace weft
