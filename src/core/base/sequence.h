#pragma once

#include <cstdint>

namespace weft {

// Names an operation within its group (see transport/request.h). Only a message's tag lies above
// the low 64 bits.
using Sequence = __uint128_t;

constexpr uint32_t tag_of(Sequence sequence) {
  return static_cast<uint32_t>(sequence >> 64);
}

constexpr uint64_t without_tag(Sequence sequence) {
  return static_cast<uint64_t>(sequence);
}

constexpr Sequence with_tag(uint64_t untagged, uint32_t tag) {
  return Sequence{tag} << 64 | untagged;
}

// For reports and hashes, where 64 bits tell operations apart well enough.
constexpr uint64_t folded(Sequence sequence) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return without_tag(sequence) ^ (tag_of(sequence) * kGoldenRatio >> 1);
}

}  // namespace weft
