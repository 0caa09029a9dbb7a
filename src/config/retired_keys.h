#pragma once

#include <filesystem>
#include <set>

#include "core/base/result.h"
#include "core/wire/key_ring.h"

namespace weft {

// The keys that a node knows rotations to have dropped, so that no old copy of the key file brings
// one back. Each is an empty file in the node's directory, named by the key's mark.
class RetiredKeys {
 public:
  static Result<RetiredKeys> load(std::filesystem::path directory);

  bool has_any_of(const KeyRing& keys) const;

  // Notes, durably, what a node learns by going from one ring to the next. At its start, the two
  // are the same. If the disk fails, this object remembers it all the same.
  Status note_change(const KeyRing& before, const KeyRing& after);

 private:
  std::filesystem::path file_of(uint64_t mark) const;
  Status add(uint64_t mark) const;

  std::filesystem::path directory_;
  std::set<std::filesystem::path> files_;
};

}  // namespace weft
