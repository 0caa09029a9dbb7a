#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "core/base/result.h"
#include "core/transport/schedule.h"

namespace weft {

// What is sent when only the fact of sending matters: one element of the largest type.
inline constexpr uint64_t kTokenBytes = 8;

// Deals an operation's data out among lanes, a stripe to each in turn.
struct Stripes {
  int lanes = 1;
  uint64_t bytes = 0;          // In each stripe. Whole slots.
  std::vector<uint64_t> ends;  // Of each stripe, if they differ in length. Otherwise empty.

  uint64_t stripe_of(uint64_t origin) const {
    return ends.empty() ? origin / bytes : std::ranges::upper_bound(ends, origin) - ends.begin();
  }
  int lane_of(uint64_t origin) const {
    return lanes == 1 ? 0 : static_cast<int>(stripe_of(origin) % lanes);
  }

  // How much of a stretch that begins at `origin` goes to that one's lane before the next lane's
  // turn.
  uint64_t first_cut(uint64_t origin, uint64_t length, int slot_bytes) const {
    if (lanes == 1) return length;
    const uint64_t end = ends.empty() ? (stripe_of(origin) + 1) * bytes : ends[stripe_of(origin)];
    return std::min(length, round_up(end - origin, slot_bytes));
  }

  auto as_tuple() const { return std::tie(lanes, bytes); }
};

// For each range of each stream of a schedule, the `origin` that Stream::append was given.
struct Origins {
  using OfStreams = std::vector<std::vector<uint64_t>>;
  OfStreams outgoing;
  OfStreams incoming;
};

// Replaces each stream by one for each lane. A slot goes to the lane whose stripe it begins in.
//
// A byte waits only for bytes of its own lane, as those of the same origin are. And each byte meets
// the same operands in the same order as before, so the result does not depend on the lanes.
// Fails, on a plan that breaks the first of these rules, rather than let two lanes race.
Status slice_among_lanes(Schedule& schedule, const Origins& origins, const Stripes& stripes,
                         HostId self, int slot_bytes);

}  // namespace weft
