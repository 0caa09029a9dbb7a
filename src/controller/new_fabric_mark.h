#pragma once

#include <filesystem>
#include <memory>

#include "core/control/store.h"

namespace weft {

// Tells a store that is empty because the fabric is new from one that has been lost. The file
// `mark` is made with the fabric's directory, and removed as soon as the store holds a record.
// A record that another fabric has left there counts as none.
std::unique_ptr<ControlStore> with_new_fabric_mark(std::unique_ptr<ControlStore> store,
                                                   std::filesystem::path mark, uint64_t fabric_id);

}  // namespace weft
