#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "core/collective/headroom.h"
#include "core/transport/schedule.h"

// A ring adds one host after another, so in float32 its error would grow with their number. Its
// partial sums therefore carry a few guard bits beyond a float32's, more the further they have
// come. journal/guard-bits.md has the errors and the costs.
//
// In memory, such a partial is a narrow one (Headroom) that is cut off towards zero, and a byte
// whose low bits continue it. In a slot, all the narrow ones come first and then their guard bits.

namespace weft {

// By the number of hosts in the partial, up to all of them. None for the first and for the total.
// There must be over three, or the ring is a balanced tree already.
std::vector<unsigned> guard_bits_in_ring(int hosts);

// For a schedule whose ranges are those of narrow partials: lengthens each one that sends or
// receives guard bits. Every gate must be at the start of a range.
void make_room_for_guard_bits(Schedule& schedule, int slot_bytes);

void pack_guard_bits(std::span<const std::byte> guards, unsigned bits, std::byte* packed);
void unpack_guard_bits(const std::byte* packed, unsigned bits, std::span<std::byte> guards);

// One host's addition.
struct GuardedSum {
  const std::byte* partial = nullptr;
  std::span<const std::byte> guards;  // One for each element.
  unsigned bits = 0;

  Partial own;  // One rank's input, or a wide sum.

  std::byte* to = nullptr;
  std::byte* to_guards = nullptr;
  unsigned to_bits = 0;  // With none, it is the total.

  // Rounding to the nearest would err in one direction at every host that adds the same value. So
  // each rounds up from a threshold of its own, and those of neighbours make up for each other.
  // A few hosts' thresholds do not average a half, so each element begins one further in the same
  // sequence. Then no host's roundings lean to one side.
  int position_in_ring = 0;
  uint64_t first_element = 0;  // Its index in the tensor.

  void run(const Headroom& headroom) const;
};

}  // namespace weft
