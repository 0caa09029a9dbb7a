#pragma once

#include <filesystem>

#include "core/base/disk.h"

namespace weft {

// A copy of a running host's state directory is taken one folder after another, so it may hold the
// record of a delivery and miss the file. If `state` is a copy that no daemon has run in, this
// turns such records from saved to in doubt. It blocks, and must come before any other work there.
Status check_restored_receipts(const std::filesystem::path& state);

// For a daemon that stops, so that a later copy is known to have missed nothing. It waits only a
// moment for a disk that hangs.
void note_clean_stop(Disk& disk, const std::filesystem::path& state);

// The same for whoever has killed a daemon. It blocks.
void mark_as_stopped(const std::filesystem::path& state);

}  // namespace weft
