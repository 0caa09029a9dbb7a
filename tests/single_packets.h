#pragma once

#include <optional>
#include <utility>

#include "core/base/check.h"
#include "core/topology/shape.h"
#include "core/wire/arrival.h"
#include "core/wire/burst.h"

// For tests that carry packets one by one between the first ports of Hosts or SideLanes.
namespace weft {

template <typename Machine>
void hand_in(Machine& machine, const Packet& packet, Instant now) {
  const Arrival arrival{now, packet};
  machine.receive(kFirstPlane, {&arrival, 1}, now);
}

template <typename Machine>
std::optional<Packet> take_packet(Machine& machine, Instant now) {
  Burst burst;
  if (!machine.transmit(kFirstPlane, now, now, burst)) return std::nullopt;
  WEFT_CHECK(burst.size() == 1);
  return std::move(burst.first());
}

}  // namespace weft
