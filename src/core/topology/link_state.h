#pragma once

#include <cstdint>
#include <string_view>
#include <tuple>

#include "core/topology/node_id.h"

namespace weft {

// From best to worst.
enum class Condition : uint8_t {
  kHealthy,

  // Named to the operator, but still in use.
  kGray,  // Loses packets, though fewer than 1%.
  kSlow,  // Runs well below its rate.

  // Failed: used only where nothing better is left.
  kTooSlow,     // Runs at a tenth of its rate or less.
  kLossy,       // Loses or corrupts about 1% or more.
  kBlackholed,  // Loses everything. To a host, a dark link or a dead switch looks the same.
};

constexpr bool is_failure(Condition condition) {
  return condition >= Condition::kTooSlow;
}

constexpr std::string_view name_of(Condition condition) {
  constexpr std::string_view kNames[] = {"healthy",  "gray",  "slow",
                                         "too slow", "lossy", "blackholed"};
  return kNames[static_cast<int>(condition)];
}

// What is known about one direction of a link: the content of a notice.
struct LinkState {
  Link link;
  uint64_t version = 0;  // See LinkTable::judge.
  Condition condition = Condition::kHealthy;
  uint8_t relapses = 0;               // How often it failed soon after coming back.
  uint16_t loss_in_ten_thousand = 0;  // Among the prober's probes.
  NodeId prober;
  uint8_t rate_in_percent = 100;      // Of the nominal rate.
  bool spares_small_packets = false;  // As bit errors and a wrong MTU do.

  // Of a lossy link: the cable's other direction may be lossy too, so data avoids it while probes
  // find out. That direction is not blamed.
  bool doubts_reverse = false;

  // Of a link that loses in bursts: its probation is doubled at least so often, to outlast the
  // lulls that probes have met between them.
  static constexpr int kMostDoublings = 15;
  uint8_t doublings_for_lulls = 0;

  bool failed() const { return is_failure(condition); }
  bool is_slow() const { return condition == Condition::kSlow || condition == Condition::kTooSlow; }

  // Gray or slow: reported to operators, and still in use.
  bool is_marked() const { return condition != Condition::kHealthy && !failed(); }

  // Only the host's HostCableMeter says this, and only it takes it back.
  bool is_slow_host_cable() const { return condition == Condition::kSlow && link.touches_host(); }

  // Every host keeps the greatest state that it has heard, so all agree in whatever order notices
  // arrive. Between two probers who speak at once, the worse news wins.
  bool supersedes(const LinkState& other) const {
    return std::tie(version, condition, prober) >
           std::tie(other.version, other.condition, other.prober);
  }
};

}  // namespace weft
