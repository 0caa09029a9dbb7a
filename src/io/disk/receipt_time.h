#pragma once

#include <filesystem>

#include "core/base/disk.h"

// A file in the state directory with a time that no receipt is later than, and that every new one
// is. It keeps receipts in order if the clock is set back. These calls block.
namespace weft {

// Zero if there is none, or it is damaged.
CalendarTime read_receipt_time(const std::filesystem::path& state);

// It is neither synced nor reported, since no delivery should wait or fail for it.
void write_receipt_time(const std::filesystem::path& state, CalendarTime time);

}  // namespace weft
