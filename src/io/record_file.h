#pragma once

#include <filesystem>

#include "core/base/record_table.h"

namespace weft {

// Maps a table for as long as the process lives. It belongs beside the daemon's socket, in a file
// system that is kept in memory. If the file cannot be had, that is logged, and the table keeps
// nothing: it is no reason not to start.
RecordTable open_record_file(const std::filesystem::path& path, uint64_t owner);

}  // namespace weft
