#include "daemon/restore/earlier_releases.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "core/base/durable_value.h"
#include "io/disk/original_mark.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

struct InodeTimes {
  CalendarTime born;  // Zero where the file system does not keep it.
  CalendarTime modified;
};

InodeTimes times_of(const fs::path& path) {
  struct statx facts {};
  ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_MTIME | STATX_BTIME, &facts);
  const auto read = [](statx_timestamp time) {
    return CalendarTime(time.tv_sec * 1s + time.tv_nsec * 1ns);
  };
  return {(facts.stx_mask & STATX_BTIME) != 0 ? read(facts.stx_btime) : CalendarTime(),
          read(facts.stx_mtime)};
}

CalendarTime time_in_mark(std::string_view name) {
  int64_t nanoseconds = 0;
  if (name.starts_with("as-of-") || name.starts_with("stopped-")) {
    std::from_chars(name.data() + name.rfind('-') + 1, name.data() + name.size(), nanoseconds);
  }
  return CalendarTime(nanoseconds * 1ns);
}

}  // namespace

Inventory inventory_by_marks(const fs::path& state, const std::function<void()>& note_progress) {
  CalendarTime latest;
  std::error_code error;
  for (fs::directory_iterator entry(state, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    latest = std::max(latest, time_in_mark(entry->path().filename().string()));
  }
  if (latest == CalendarTime()) return {};
  return Inventory::take(state, latest, note_progress).value_or(Inventory());
}

std::optional<CalendarTime> date_for_check(const fs::path& state, TransferKey key,
                                           const std::string& full_name) {
  // A later release has run in the original, so the receipt is older than the copy.
  if (::access((state / kOriginalMark).c_str(), F_OK) == 0) return std::nullopt;
  const auto of_slot = [&](int slot) {
    return times_of(state / DurableValue::file_name(record_path(key), slot));
  };
  const InodeTimes record = std::ranges::max(of_slot(0), of_slot(1), {}, &InodeTimes::modified);
  if (record.born <= record.modified) return std::nullopt;
  fs::path folder = state;
  for (const fs::path& part : fs::path(received_path(full_name)).parent_path()) {
    // Tools read a folder's time before its entries. rsync restores only the whole seconds, and a
    // time after the record was copied is that of a change in the copy.
    const CalendarTime changed = times_of(folder /= part).modified;
    if (std::chrono::floor<std::chrono::seconds>(changed) > record.modified &&
        changed < record.born) {
      return std::nullopt;
    }
  }
  return record.modified;
}

}  // namespace weft
