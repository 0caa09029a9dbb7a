#pragma once

#include <filesystem>
#include <memory>

#include "core/control/store.h"

namespace weft {

// Adds the controller's own files to a store. `mark` tells a store that is empty because the fabric
// is new from one that has been lost: it is made with the fabric's directory, and removed as soon
// as the store holds a record. One that another fabric has left there counts as none. Displaced
// cablings go into `folder`, as plans that `weft cabling update` reads.
std::unique_ptr<ControlStore> with_local_files(std::unique_ptr<ControlStore> store,
                                               std::filesystem::path mark,
                                               std::filesystem::path folder, uint64_t fabric_id);

}  // namespace weft
