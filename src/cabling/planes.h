#pragma once

#include "cabling/drawing.h"

namespace weft::cabling {

// Gives each switch its plane, and each leaf its rack. A plane is switches that are joined to each
// other, and a rack is leaves that are joined by hosts. Every two hosts must have a plane in
// common.
void find_planes(Drawing& drawing, Mistakes& mistakes);

}  // namespace weft::cabling
