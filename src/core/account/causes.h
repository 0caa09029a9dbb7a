#pragma once

#include <span>
#include <vector>

#include "core/account/table.h"

namespace weft {

// Whether it took longer than is promised, though no cause may be found.
bool is_slow(const CallTable& table);

// Why the last hosts of a call were last, the weightiest reason first. `table` has all else.
std::vector<Cause> find_causes(std::span<const CallAccount> accounts, const CallTable& table,
                               const Shape& shape);

}  // namespace weft
