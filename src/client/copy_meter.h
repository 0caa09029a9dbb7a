#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

#include "client/copiers.h"
#include "client_protocol/slot.h"
#include "core/base/rounding.h"

namespace weft::clients {

// Makes the steps of a long copy count as progress for the senders that wait for it.
struct CopyMeter {
  static constexpr size_t kStepBytes = 1 << 20;

  uint64_t* steps = nullptr;  // Of the call's copies. Other threads read it.
  Slot* slot = nullptr;       // If the call is itself such a receive.

  void note_step() const {
    if (steps != nullptr) std::atomic_ref(*steps).fetch_add(1, std::memory_order_relaxed);
    if (slot != nullptr) slot->note_advance_of_copy();
  }

  // `copy` takes an offset and a part of the bytes, and returns false if it fails.
  template <typename Copy>
  bool copy_in_steps(std::span<std::byte> bytes, Copy copy, Copiers::Team team = {}) const {
    const auto step = [&](size_t number) {
      const size_t offset = number * kStepBytes;
      if (!copy(offset, bytes.subspan(offset, std::min(kStepBytes, bytes.size() - offset)))) {
        return false;
      }
      note_step();
      return true;
    };
    return team.run(divide_up(bytes.size(), kStepBytes), bytes.size(), std::cref(step));
  }
};

}  // namespace weft::clients
