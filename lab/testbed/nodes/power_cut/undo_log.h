#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "core/base/disk.h"
#include "io/descriptor.h"

namespace weft {

// Notes how to undo each change before it is made, so that a test can take back what a power cut
// would.
//
// The changes between the starts of two syncs form a generation: a numbered folder with a log, and
// a link to each file that was replaced or removed.
class UndoLog {
 public:
  static constexpr char kFolder[] = "unsynced";

  explicit UndoLog(std::filesystem::path state_directory);

  Status before_creating(const std::string& name);
  Status before_changing(const std::string& name, File& file, uint64_t offset, uint64_t length);
  Status before_removing(const std::string& name);
  Status before_renaming(const std::string& from, const std::string& to);

  // Called as a sync starts. Returns the next generation's number: the sync covers those before it.
  uint64_t close_generation();
  void discard_before(uint64_t generation);

  // Undoes every change that is noted, newest first. Returns their number.
  Result<uint64_t> undo_all();

 private:
  struct Entry;

  Status open_generation();
  Status append(Entry entry);
  Status undo(const Entry& entry) const;

  std::filesystem::path directory_;
  std::map<uint64_t, std::filesystem::path> generations_;
  uint64_t next_generation_ = 0;
  Descriptor log_;
  uint64_t log_size_ = 0;
};

}  // namespace weft
