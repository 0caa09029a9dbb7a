#pragma once

#include <cstdint>

#include "core/topology/link_state.h"

namespace weft {

// What verdicts and drains say of the way to a host through one plane, from best to worst.
enum class Reach : uint8_t { kSound, kInDoubt, kDrained, kTooSlow, kLossy, kBlackholed, kNone };

constexpr Reach reach_of(Condition condition, bool is_drained, bool is_in_doubt = false) {
  if (condition == Condition::kBlackholed) return Reach::kBlackholed;
  if (condition == Condition::kLossy) return Reach::kLossy;
  if (condition == Condition::kTooSlow) return Reach::kTooSlow;
  if (is_drained) return Reach::kDrained;
  return is_in_doubt ? Reach::kInDoubt : Reach::kSound;
}

}  // namespace weft
