#pragma once

#include <span>
#include <utility>

#include "core/base/time.h"
#include "core/wire/packet.h"

namespace weft {

struct Arrival {
  // When the packet crossed the link, which may be well before it is handled. Delays are measured
  // by this.
  Instant time;
  Packet packet;
};

// Takes the first of `arrivals` off them, with those right behind it whose packets are `alike`.
template <typename Predicate>
std::span<const Arrival> take_batch(std::span<const Arrival>& arrivals, Predicate alike) {
  size_t count = 1;
  while (count < arrivals.size() && alike(arrivals[count].packet)) ++count;
  return std::exchange(arrivals, arrivals.subspan(count)).first(count);
}

}  // namespace weft
