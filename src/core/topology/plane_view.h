#pragma once

#include "core/topology/path_set.h"

namespace weft {

// What one host knows of a plane, besides the states of its links.
struct PlaneView {
  const PathSet* paths = nullptr;  // It may be blank.
  bool is_out = false;             // So many hosts have lost it that none tells of its port.
};

}  // namespace weft
