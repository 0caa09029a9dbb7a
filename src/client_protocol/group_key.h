#pragma once

#include <cstdint>

#include "client_protocol/protocol.h"
#include "core/base/random.h"
#include "core/base/time.h"

// A group's key may end in the round trip that its small all-reduces are planned by. Ranks with
// different keys never meet, and a restarted daemon is given the key again, so all hosts of a group
// have one value without exchanging a packet for it. The other 96 bits stay secret.
namespace weft::clients {

// The last four bytes: this mark, which few random keys have, and the round trip's logarithm.
inline constexpr uint64_t kRoundTripMark = 0x7e5f1d;
inline constexpr int kStepsPerDoubling = 8;
inline constexpr int kLastStep = 0xff;

// 0 if the key has none.
inline Duration round_trip_in(const GroupKey& key) {
  if (key[1] >> 40 != kRoundTripMark) return 0s;
  const auto step = static_cast<int>(key[1] >> 32 & kLastStep);
  // In whole numbers, since hosts that rounded differently could choose different plans.
  return (kStepsPerDoubling + step % kStepsPerDoubling) * (int64_t{1} << step / kStepsPerDoubling) *
         1ns;
}

// The round trip is rounded up, by at most an eighth. 0 leaves the key as it is.
inline GroupKey with_round_trip(GroupKey key, Duration round_trip) {
  for (uint64_t step = 0; round_trip > 0s && step <= kLastStep; ++step) {
    key[1] = kRoundTripMark << 40 | step << 32 | (key[1] & UINT32_MAX);
    if (round_trip_in(key) >= round_trip) break;
  }
  return key;
}

// For a subset or a successor. Both halves go into each, so that it does not give its parent's away
// at a glance.
inline GroupKey derive_key(const GroupKey& parent, uint64_t salt) {
  return with_round_trip(
      {mix(mix(salt, parent[0]), parent[1]), mix(mix(~salt, parent[1]), parent[0])},
      round_trip_in(parent));
}

// A group has only one, so its key need not depend on who is in it.
inline GroupKey key_of_successor(const GroupKey& parent) {
  return derive_key(parent, 0);
}

}  // namespace weft::clients
