#pragma once

#include <string_view>
#include <vector>

#include "core/base/result.h"
#include "lab/scenario/fault.h"

// A `starve` fault takes processor time away as a scheduler or a hypervisor does: in freezes.
namespace weft {

// Reads a list such as "rack0-3,spine1,host70,96-127/2". A rack's hosts and leaves are one machine,
// and any other node is a machine of its own.
Result<std::vector<StarvedMachine>> parse_starved(std::string_view text, const Shape& shape);

// The part of a fault that is on one of its machines.
Fault starvation_of(const Fault& fault, const StarvedMachine& machine);

// A stretch of time in which a machine is either frozen or running.
struct Spell {
  bool is_frozen = false;
  Duration end{};  // Counted from the fault's start.
};

// The spell that holds `elapsed` after the start of such a part. Freezes are of any length up to
// `fault.freeze`, and each is followed by the running time that makes up `fault.share`. No state is
// kept, so that the parts of a rack that run on different machines agree.
Spell spell_at(const Fault& fault, uint64_t seed, Duration elapsed);

}  // namespace weft
