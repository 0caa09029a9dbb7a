#include "io/file_version.h"

#include "core/base/random.h"

namespace weft {

uint64_t version_of(const struct stat& facts) {
  // Unlike the time of modification, the time of change cannot be set back.
  const uint64_t changed = mix(facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
  return mix(mix(facts.st_ino, facts.st_size), changed) | 1;
}

}  // namespace weft
