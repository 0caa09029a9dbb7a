#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace weft {

// Differs if the file was replaced, or changed in a way that its file system stamps. Never 0.
uint64_t version_of(const struct stat& facts);

// Whether the file lies on a local file system whose stamps are finer than seconds. It may block.
bool has_exact_stamps(int file);

}  // namespace weft
