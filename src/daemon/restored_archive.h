#pragma once

#include <filesystem>

#include "core/base/disk.h"

namespace weft {

// A backup that runs for days can miss a file, and find its receipt in the archive. This puts in
// doubt those that were saved after the copy was begun, or after it read the folder of received
// files, unless their bytes are under their names. It blocks.
Status check_restored_archive(Disk& disk, const std::filesystem::path& state,
                              CalendarTime begun_after);

}  // namespace weft
