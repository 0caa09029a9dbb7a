#include "io/disk/guarded_rename.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>
#include <cstring>
#include <sstream>
#include <tuple>

#include "core/base/random.h"
#include "core/base/time.h"
#include "io/disk/original_mark.h"
#include "io/disk/whole_io.h"
#include "io/file_version.h"

namespace weft {
namespace {

constexpr char kNote[] = "renaming";  // A symbolic link, which is never half written.
constexpr char kKept[] = "replaced";

// One rename stamps its files and folders at most two of the kernel's slowest ticks apart.
constexpr std::chrono::nanoseconds kLongestRename = 20ms;

// Of the source's folder, which hears of a write only while the file is in it. The order of the
// file's own events would prove nothing: a consumer can write before the move is reported.
class RenameWatch {
 public:
  RenameWatch(const Descriptor& events, const FolderEntry& file)
      : events_(events.get()),
        name_(file.name),
        watch_(inotify_add_watch(events_, fmt::format("/proc/self/fd/{}/.", file.folder).c_str(),
                                 IN_MODIFY | IN_CREATE | IN_MOVED_TO | IN_MOVED_FROM)) {}
  RenameWatch(const RenameWatch&) = delete;
  ~RenameWatch() { inotify_rm_watch(events_, watch_); }

  enum class Change { kNone, kWritten, kReplaced, kUnknown };

  // What had happened when a file last left that name. The kernel may have no watch to spare.
  Change change_before_move() const {
    Change so_far = Change::kNone;
    Change at_move = Change::kUnknown;
    std::array<char, sizeof(inotify_event) + NAME_MAX + 1> bytes{};
    for (ssize_t length = 0; (length = ::read(events_, bytes.data(), bytes.size())) > 0;) {
      inotify_event event{};
      for (ssize_t at = 0; at < length; at += ssize_t{sizeof event} + event.len) {
        std::memcpy(&event, &bytes[at], sizeof event);
        if (event.wd != watch_ || event.len == 0 || name_ != &bytes[at + sizeof event]) continue;
        if ((event.mask & IN_MOVED_FROM) != 0) {
          at_move = so_far;
        } else {
          so_far = std::max(so_far,
                            (event.mask & IN_MODIFY) != 0 ? Change::kWritten : Change::kReplaced);
        }
      }
    }
    return at_move;
  }

 private:
  int events_;
  std::string_view name_;
  int watch_;
};

std::optional<struct stat> examine(int folder, const char* name) {
  struct stat facts {};
  if (::fstatat(folder, name, &facts, AT_SYMLINK_NOFOLLOW) != 0) return std::nullopt;
  return facts;
}

std::chrono::nanoseconds time_of(const timespec& stamp) {
  return stamp.tv_sec * 1s + stamp.tv_nsec * 1ns;
}

// Unlike a version, it survives a rename.
uint64_t fingerprint_of(const std::optional<struct stat>& file) {
  return file ? mix(mix(file->st_ino, file->st_size), time_of(file->st_mtim).count()) | 1 : 0;
}

// Whether stamps show that a wrong file has the name, and has not been touched since. The rename
// has stamped the replaced file and the source's folder too. They cannot order a write in its own
// tick of the kernel's clock. That one stays, since a quick consumer is far likelier than a change
// before.
bool was_changed_before(const UnfinishedRename& rename, const FolderEntry& from,
                        const FolderEntry& to, int notes) {
  const std::optional<struct stat> placed = examine(to.folder, to.name);
  const std::optional<struct stat> kept = examine(notes, kKept);
  const std::optional<struct stat> stamped = kept ? kept : examine(from.folder, ".");
  if (!placed || !stamped || fingerprint_of(placed) == rename.checked ||
      time_of(placed->st_mtim).count() < rename.written_at ||
      fingerprint_of(placed) == rename.replaced ||
      time_of(stamped->st_ctim) - time_of(placed->st_ctim) > kLongestRename) {
    return false;
  }
  // A consumer can put a file of its own there, with any time of modification.
  return time_of(placed->st_mtim) < time_of(stamped->st_ctim) &&
         time_of(placed->st_ctim) <= time_of(stamped->st_ctim);
}

// The wrong file returns to its first name, where the next check finds it.
void undo(const FolderEntry& from, const FolderEntry& to, int notes) {
  if (!examine(notes, kKept)) {
    ::renameat(to.folder, to.name, from.folder, from.name);
    return;
  }
  // An exchange leaves a name empty that a consumer has emptied. Not every file system has one.
  if (::renameat2(notes, kKept, to.folder, to.name, RENAME_EXCHANGE) == 0) {
    ::renameat(notes, kKept, from.folder, from.name);
  } else if (errno == EINVAL) {
    ::renameat(notes, kKept, to.folder, to.name);
  }
}

void clear(int notes) {
  ::unlinkat(notes, kNote, 0);
  ::unlinkat(notes, kKept, 0);
}

}  // namespace

Result<Directory::Renamed> GuardedRename::run(const FolderEntry& from, uint64_t version,
                                              const FolderEntry& to, int notes) {
  using enum RenameWatch::Change;
  using Renamed = Directory::Renamed;
  if (!events_.is_open()) events_ = Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const RenameWatch watch(events_, from);
  const std::optional<struct stat> checked = examine(from.folder, from.name);
  if (!checked && errno != ENOENT) return disk_error("examine", from.path);
  if (!checked || version_of(*checked) != version) return Renamed::kNo;

  clear(notes);
  const UnfinishedRename rename{from.path, to.path, fingerprint_of(examine(to.folder, to.name)),
                                fingerprint_of(checked), time_of(checked->st_mtim).count()};
  const std::string note =
      fmt::format("{}\n{}\n{} {} {}\n{}", rename.from, rename.to, rename.replaced, rename.checked,
                  rename.written_at, identity_of(notes));
  // Either can fail, as on a full disk, which must not keep a sound file from its name.
  std::ignore = ::linkat(to.folder, to.name, notes, kKept, 0);
  std::ignore = ::symlinkat(note.c_str(), notes, kNote);
  Result<Renamed> outcome = Renamed::kNo;
  if (::renameat(from.folder, from.name, to.folder, to.name) != 0) {
    outcome = disk_error("put a file at", to.path);
  } else if (const RenameWatch::Change change = watch.change_before_move(); change == kNone) {
    outcome = Renamed::kUnchanged;
  } else if (change == kUnknown && !was_changed_before(rename, from, to, notes)) {
    outcome = Renamed::kUnwatched;
  } else if (const std::optional<struct stat> placed = examine(to.folder, to.name);
             placed && (change != kWritten || placed->st_ino == checked->st_ino)) {
    undo(from, to, notes);
  }
  clear(notes);
  return outcome;
}

std::optional<UnfinishedRename> UnfinishedRename::find_in(int notes) {
  std::array<char, PATH_MAX> bytes{};
  std::ignore = ::readlinkat(notes, kNote, bytes.data(), bytes.size() - 1);
  std::istringstream note(bytes.data());
  UnfinishedRename rename;
  std::getline(note, rename.from);
  std::getline(note, rename.to);
  if (note >> rename.replaced >> rename.checked >> rename.written_at) {
    // In a copy of the folder all inodes and stamps are the copy's, and would condemn a sound file.
    std::string written_in;
    std::getline(note >> std::ws, written_in);  // Earlier releases do not say.
    if (written_in.empty() || written_in == identity_of(notes)) return rename;
  }
  clear(notes);
  return std::nullopt;
}

void UnfinishedRename::settle(const FolderEntry& source, const FolderEntry& target,
                              int notes) const {
  if (!examine(source.folder, source.name) && was_changed_before(*this, source, target, notes)) {
    undo(source, target, notes);
  }
  clear(notes);
}

}  // namespace weft
