#pragma once

#include <optional>
#include <string>

#include "core/base/disk.h"
#include "io/descriptor.h"

// No system call tests a file and renames it at once. So a link to the file that is replaced is
// kept, and put back if the new one was changed in between. A change just after the rename is its
// consumer's and must stay. The name under which the kernel reports it tells which, or else stamps.
//
// `notes` is the folder for that link, and for a note that outlives the process.
namespace weft {

struct FolderEntry {
  int folder = -1;
  const char* name = nullptr;
  std::string path;  // Inside the state directory.
};

class GuardedRename {
 public:
  // As Directory::rename_if_unchanged.
  Result<Directory::Renamed> run(const FolderEntry& from, uint64_t version, const FolderEntry& to,
                                 int notes);

 private:
  Descriptor events_;  // Kept, since closing one takes milliseconds.
};

// One in which a process has died.
struct UnfinishedRename {
  static std::optional<UnfinishedRename> find_in(int notes);

  // Undoes it if the file was changed before it.
  void settle(const FolderEntry& source, const FolderEntry& target, int notes) const;

  std::string from;
  std::string to;
  uint64_t replaced = 0;   // The fingerprint of the file that had the name,
  uint64_t checked = 0;    // that of the one that was to get it,
  int64_t written_at = 0;  // and when that was last written, in nanoseconds.
};

}  // namespace weft
