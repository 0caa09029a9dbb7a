#pragma once

#include <sys/stat.h>

#include <cstdint>

#include "core/base/result.h"

namespace weft {

// Differs if the file was replaced or changed. Never 0.
uint64_t version_of(const struct stat& facts);

// What it takes to notice any later change of a file.
struct SourceStamp {
  uint64_t version = 0;
  // The low half of its digest, where a store through a mapping leaves the version as it is. Else
  // 0.
  uint64_t digest = 0;
};

// The kernel stamps changes by a clock that ticks every few milliseconds, so after a fresh change
// this waits for a tick. It syncs a file that may be mapped for writing, and reads one in memory.
Result<SourceStamp> stamp_of_source(int file);

}  // namespace weft
