#pragma once

#include <optional>

#include "core/control/fabric_config.h"

namespace weft {

// What a drain is called under the next cabling. None if its plane, switch or cable has gone.
std::optional<Drain> same_drain(Drain drain, const Topology& before, const Topology& next,
                                const Shape& shape);

}  // namespace weft
