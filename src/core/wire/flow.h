#pragma once

#include <cstdint>

#include "core/base/random.h"
#include "core/wire/packet.h"

namespace weft {

// What a path is on the wire where switches hash (Shape::is_hashed). Together with the two hosts'
// addresses and the port of the packet's lane, it is all that they hash. Paths are measured and
// remembered, so a driver must add nothing that varies.
struct Flow {
  int source_port = 0;  // Counted from the first of the host's range.
  uint32_t label = 0;   // For IPv6. It is never 0, which would let the kernel choose.
};

constexpr Flow flow_of(PathId path) {
  // Linux keeps the upper half of the labels for itself, if it is so configured.
  constexpr uint32_t kLabels = (1 << 19) - 1;
  const int port = is_within_rack(path) ? 0 : path;
  return {port, static_cast<uint32_t>(1 + mix(port) % kLabels)};
}

}  // namespace weft
