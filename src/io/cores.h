#pragma once

namespace weft {

// How many cores this process can keep busy.
int usable_cores();

}  // namespace weft
