#pragma once

#include "core/settings/settings.h"

namespace weft {

inline Settings example_fabric() {
  return {.shape = {.leaves = 4, .spines = 8, .hosts_per_leaf = 8},
          .link_rate = Rate::from_bits_per_second(400e9)};
}

}  // namespace weft
