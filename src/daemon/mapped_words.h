#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "core/base/result.h"

namespace weft {

// Maps a file of notes for the next daemon, for as long as the process lives. It belongs
// beside the daemon's socket, in a file system that is kept in memory: it is never synced, and must
// outlive the process but not the machine.
Result<std::span<uint64_t>> map_words(const std::filesystem::path& path, size_t count);

}  // namespace weft
