#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "core/base/result.h"
#include "io/descriptor.h"

namespace weft {

// Notes how to undo each change before it is made, so that a test can take back what a power cut
// would. It does nothing unless the directory was prepared for that: see power_cut.h.
//
// The changes between the starts of two syncs form a generation: a numbered folder with a log, and
// a link to each file that was replaced or removed.
class UndoLog {
 public:
  static constexpr char kFolder[] = "unsynced";

  explicit UndoLog(std::filesystem::path state_directory);

  Status before_creating(const std::string& name);
  Status before_changing(const std::string& name, int file, uint64_t offset, uint64_t length);
  Status before_removing(const std::string& name);
  Status before_renaming(const std::string& from, const std::string& to);

  // Called as a sync starts. Returns the generations, oldest first, that it will make durable.
  std::vector<std::filesystem::path> close_generation();

  // Called from any thread once it has.
  static void discard(const std::vector<std::filesystem::path>& generations);

  // Undoes every change that is noted, newest first. Returns their number.
  Result<uint64_t> undo_all();

 private:
  struct Entry;

  Status open_generation();
  Status append(Entry entry);
  Status undo(const Entry& entry) const;

  std::filesystem::path directory_;
  bool is_active_ = false;
  std::vector<std::filesystem::path> generations_;
  uint64_t next_generation_ = 0;
  Descriptor log_;
  uint64_t log_size_ = 0;
};

}  // namespace weft
