#pragma once

#include "core/base/sequence.h"

namespace weft {

// The highest bits of a message's sequence are its lap: how often the numbers of its queue have run
// out before, and begun again.
inline constexpr int kLapBits = 24;

constexpr uint32_t lap_of(Sequence sequence) {
  return static_cast<uint32_t>(sequence >> (128 - kLapBits));
}

constexpr Sequence in_lap(Sequence in_first_lap, uint64_t lap) {
  return Sequence{lap} << (128 - kLapBits) | in_first_lap;
}

}  // namespace weft
