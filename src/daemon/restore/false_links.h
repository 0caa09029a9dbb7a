#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/restore/blocking_disk.h"

// tar stores a file as a link to an earlier one if they have the same inode number. Beside a
// running daemon the earlier one may be its half-written self, or another that has been removed
// since. So in a restored copy, some of a file's names may not be its own.
namespace weft {

// What the check of a copy has found under one name.
struct NamedFile {
  enum Bytes {
    kUnknown,
    kOwn,    // Those of a delivery to this name.
    kOther,  // A delivery to this name is missing, and these are those of none.
  };

  std::string path;  // Inside the state directory.
  uint64_t size = 0;
  Bytes bytes = kUnknown;
  std::optional<uint64_t> original_inode;  // If the Inventory has it, since its last delivery.
};
using LinkedFile = std::vector<NamedFile>;  // The names of one inode.

// Moves to transfers/set-aside the names that stand for a half-written file, or for another's in
// place of their own delivery. Any other may be a consumer's link, and stays. It blocks.
Status undo_false_links(BlockingDisk& disk, const LinkedFile& file);

}  // namespace weft
