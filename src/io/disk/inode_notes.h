#pragma once

#include <filesystem>
#include <vector>

#include "core/base/users.h"

namespace weft {

// Tells the next daemon of the tenants' files that exist, and that HeldFiles has no link to. Each
// note is the name of an empty file. Nothing is synced, since no file without a name outlasts a
// restart of the machine. It blocks.
class InodeNotes {
 public:
  struct Note {
    UserId tenant = kOperator;
    UserId share = kOperator;
    uint64_t inode = 0;
    uint64_t bytes = 0;
  };

  explicit InodeNotes(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Removes those from before the machine started, and those that came with a copy of the folder.
  std::vector<Note> read();

  void add(const Note& note);
  void remove(const Note& note) const;

  // By all files of the file system.
  uint64_t bytes_used() const;

 private:
  void find_epoch();
  std::filesystem::path path_of(const Note& note) const;

  std::filesystem::path folder_;
  uint64_t epoch_ = 0;  // Zero until there is a folder.
};

}  // namespace weft
