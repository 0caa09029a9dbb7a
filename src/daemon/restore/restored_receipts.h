#pragma once

#include <filesystem>
#include <functional>

#include "core/base/result.h"

namespace weft {

// A copy of a state directory may have been read in any order while files came and went, so it can
// hold the receipt of a delivery and miss the file. In a copy, a receipt therefore stands only if
//
//   - its bytes, or those of a later delivery, are under its name, or
//   - the original's Inventory shows that it was consumed.
//
// If `state` is a copy that no daemon has run in, this puts all others in doubt. To forget them
// instead might deliver a file twice. It blocks, and must come before any other work there.
Status check_restored_receipts(const std::filesystem::path& state,
                               const std::function<void()>& note_progress);

}  // namespace weft
