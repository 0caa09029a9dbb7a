#include "io/disk/time_marks.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdlib>

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "as-of-";

// A running backup complains of each that goes, so they go seldom, and many at once.
constexpr size_t kMostMarks = 64;

// Under a second, under 4 s, under 16 s, and so on.
int class_of_age(std::chrono::nanoseconds age) {
  return (static_cast<int>(std::bit_width(static_cast<uint64_t>(age / 1s))) + 1) / 2;
}

}  // namespace

std::optional<CalendarTime> TimeMarks::latest() {
  if (!times_.empty()) return times_.back();
  std::error_code error;
  for (fs::directory_iterator entry(state_, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kPrefix)) continue;
    const CalendarTime time(
        std::chrono::nanoseconds(std::strtoll(name.c_str() + kPrefix.size(), nullptr, 10)));
    // An operator's own file may have a name that begins alike.
    if (time > CalendarTime() && path_of(time).filename() == name) times_.push_back(time);
  }
  std::ranges::sort(times_);
  return times_.empty() ? std::nullopt : std::optional(times_.back());
}

void TimeMarks::pass(CalendarTime time) {
  const std::optional<CalendarTime> last = latest();
  struct stat folder {};
  if (last >= time || ::stat(state_.c_str(), &folder) != 0) return;
  const CalendarTime now = std::max<CalendarTime>(time, std::chrono::system_clock::now());
  // As links they free no inode, which a running tar might confuse with a received file's.
  const fs::path mark = path_of(now);
  if ((!last || ::link(path_of(*last).c_str(), mark.c_str()) != 0) &&
      ::mknod(mark.c_str(), S_IFREG | 0600, 0) != 0) {
    return;
  }
  times_.push_back(now);
  if (times_.size() > kMostMarks) thin_out();
  // The directory's own time tells a copy of the last clean stop.
  const timespec times[] = {{0, UTIME_OMIT}, folder.st_mtim};
  ::utimensat(AT_FDCWD, state_.c_str(), times, 0);
}

fs::path TimeMarks::path_of(CalendarTime time) const {
  return state_ / fmt::format("{}{:019}", kPrefix, time.time_since_epoch().count());
}

// A backup that has listed the marks reads them later. The first and the last of each class of age
// stay, so it finds one that is at most a few times as old as it is itself.
void TimeMarks::thin_out() {
  const auto class_at = [this](size_t index) {
    return class_of_age(times_.back() - times_[index]);
  };
  std::vector<CalendarTime> kept;
  for (size_t index = 0; index < times_.size(); ++index) {
    if (index > 0 && index + 1 < times_.size() && class_at(index - 1) == class_at(index + 1)) {
      ::unlink(path_of(times_[index]).c_str());
    } else {
      kept.push_back(times_[index]);
    }
  }
  times_ = std::move(kept);
}

}  // namespace weft
