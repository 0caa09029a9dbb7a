#pragma once

#include <filesystem>
#include <memory>

#include "core/base/disk.h"

// Emulates a power cut. Killing a process is not enough, since its unsynced writes stay in the
// kernel's cache. So the node logs how to undo them, and they are undone once it is dead.
namespace weft {

// Has the next node that starts in this directory keep an undo log.
Status prepare_for_power_cuts(const std::filesystem::path& state_directory);

// Wraps the disk of a prepared directory in one that keeps the log. Returns any other as it is.
std::unique_ptr<Disk> with_power_cuts(std::unique_ptr<Disk> disk,
                                      const std::filesystem::path& state_directory);

// Undoes every change that no sync had covered when the node died. The node must be dead.
// Returns the number of changes undone.
Result<uint64_t> drop_unsynced_changes(const std::filesystem::path& state_directory);

}  // namespace weft
