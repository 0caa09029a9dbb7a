#pragma once

#include <string>

#include "core/base/result.h"
#include "io/descriptor.h"

namespace weft {

struct FolderEntry {
  int folder = -1;
  const char* name = nullptr;
};

// No system call tests a file and renames it at once. So this keeps a link to the file that it
// replaces, and puts that back if the new one was changed in between. A change just after the
// rename is its consumer's and must stay. Only the order of the kernel's events tells the two
// apart.
class GuardedRename {
 public:
  // As Directory::rename_if_unchanged. `spare` is a name for that link, and `shown` is for errors.
  Result<bool> run(FolderEntry from, uint64_t version, FolderEntry to, FolderEntry spare,
                   const std::string& shown);

 private:
  Descriptor events_;  // Kept, since closing one takes milliseconds.
};

}  // namespace weft
