#pragma once

#include <cstdint>

namespace weft {

// Names an operation within its group (see transport/request.h). Only a message has more than 64
// bits: its tag, and then the high bits of its two ranks.
using Sequence = __uint128_t;

// Four of each, the sender's first. They are zero in a group of up to 65,536 ranks.
using HighRankBits = uint8_t;

constexpr HighRankBits high_rank_bits_of(Sequence sequence) {
  return static_cast<HighRankBits>(sequence >> 96);
}

constexpr uint32_t tag_of(Sequence sequence) {
  return static_cast<uint32_t>(sequence >> 64);
}

constexpr uint64_t without_tag(Sequence sequence) {
  return static_cast<uint64_t>(sequence);
}

constexpr Sequence with_tag(uint64_t untagged, uint32_t tag, HighRankBits high_bits = 0) {
  return Sequence{high_bits} << 96 | Sequence{tag} << 64 | untagged;
}

// A message's number in its queue takes the lowest bits, and its ranks lie above those.
inline constexpr int kSendNumberBits = 31;

constexpr Sequence pair_of_ranks_in(Sequence message) {
  return with_tag(without_tag(message) >> kSendNumberBits, 0, high_rank_bits_of(message));
}

// For reports and hashes, where 64 bits tell operations apart well enough.
constexpr uint64_t folded(Sequence sequence) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return without_tag(sequence) ^ (static_cast<uint64_t>(sequence >> 64) * kGoldenRatio >> 1);
}

}  // namespace weft
