#pragma once

#include <filesystem>
#include <optional>

#include "core/files/receiver_layout.h"
#include "daemon/restore/inventory.h"

// Lets the state directories of releases that kept no Inventory be checked by the same rule. These
// calls block.
namespace weft {

// Release 0.4.1 named empty files by the times of its deliveries and its stop, so the copy's own
// listing serves as of the latest. Without such a file it vouches for nothing.
Inventory inventory_by_marks(const std::filesystem::path& state,
                             const std::function<void()>& note_progress);

// Releases up to 0.4.0 put no time into a receipt. This gives that of the record's files, if those
// are copies and no folder of the file has changed since. Any other such receipt stands.
std::optional<CalendarTime> date_for_check(const std::filesystem::path& state, TransferKey key,
                                           const std::string& full_name);

}  // namespace weft
