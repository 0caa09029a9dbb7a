#pragma once

#include <cstdint>

namespace weft {

// XXH3's 128 bits. It guards against accidents; the fabric's key guards against malice.
struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const Digest&) const = default;
};

}  // namespace weft
