#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "core/base/disk.h"

namespace weft {

// Empty files at the top of a state directory, each named by the time at which it was made. Tools
// list a folder before they read anything in it. So a copy of the directory was begun after the
// latest mark that it holds, whatever it does to the times of files, and however long it takes.
//
// These calls block. A mark that is lost only makes a copy seem to have begun earlier, so nothing
// is synced or reported.
class TimeMarks {
 public:
  explicit TimeMarks(std::filesystem::path state) : state_(std::move(state)) {}

  // Makes one, unless the latest is from that time or later.
  void pass(CalendarTime time);

  std::optional<CalendarTime> latest();

 private:
  std::filesystem::path path_of(CalendarTime time) const;
  void thin_out();

  std::filesystem::path state_;
  std::vector<CalendarTime> times_;  // Sorted. Read at their first use.
};

}  // namespace weft
