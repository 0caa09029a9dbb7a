#pragma once

#include <filesystem>

#include "core/base/disk.h"
#include "io/descriptor.h"

// A file in the state directory with the time of the latest receipt, which keeps receipts in order
// whatever the clock does. A daemon reads the clock as it starts, and then counts one nanosecond
// for each receipt. So only its first time needs a sync: whatever a power cut loses of the later
// ones, the next daemon skips more than that. These calls block.
namespace weft {

// Zero if there is none, or it is damaged.
CalendarTime read_receipt_time(const std::filesystem::path& state);

// The same, and no power cut will leave an earlier one. Zero if that cannot be ensured.
CalendarTime read_lasting_receipt_time(const std::filesystem::path& state);

// Gives the file, which is not yet synced, or a closed descriptor if it could not be written.
Descriptor write_receipt_time(const std::filesystem::path& state, CalendarTime time);

// For a daemon that starts: goes past `least`, the present, and all that a power cut may have lost.
void skip_receipt_times(const std::filesystem::path& state, CalendarTime least);

}  // namespace weft
