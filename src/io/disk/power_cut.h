#pragma once

#include <filesystem>

#include "core/base/result.h"

namespace weft {

// Killing a process leaves its unsynced writes in the kernel's cache, where a power cut would not.
// A node that starts in a directory prepared by this call notes how to undo each unsynced change.
Status prepare_for_power_cuts(const std::filesystem::path& state_directory);

// Undoes every change that no sync had covered when the node died. The node must be dead.
// Returns the number of changes undone.
Result<uint64_t> drop_unsynced_changes(const std::filesystem::path& state_directory);

}  // namespace weft
