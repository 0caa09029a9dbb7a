#pragma once

#include <cstdint>

#include "core/topology/link_state.h"

namespace weft {

// What verdicts and drains say of the way to a host through one plane, from best to worst.
enum class Grade : uint8_t {
  kSound,
  kInDoubt,
  kDrained,
  kTooSlow,
  kLossy,
  kSilent,
  kBlackholed,
  kNone
};

constexpr Grade grade_of(Condition condition, bool is_drained, bool is_in_doubt = false) {
  if (condition == Condition::kBlackholed) return Grade::kBlackholed;
  if (condition == Condition::kLossy) return Grade::kLossy;
  if (condition == Condition::kTooSlow) return Grade::kTooSlow;
  if (is_drained) return Grade::kDrained;
  return is_in_doubt ? Grade::kInDoubt : Grade::kSound;
}

}  // namespace weft
