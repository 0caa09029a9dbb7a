#pragma once

#include <sys/stat.h>

#include <cstdint>

#include "core/base/result.h"

namespace weft {

// Differs if the file was replaced or changed. Never 0.
uint64_t version_of(const struct stat& facts);

// The version of an open file, such that any later change gives another. The kernel stamps changes
// by a clock that ticks every few milliseconds, so after a fresh change this waits for a tick.
Result<uint64_t> settled_version_of(int file);

}  // namespace weft
