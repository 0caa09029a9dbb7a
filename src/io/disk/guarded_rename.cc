#include "io/disk/guarded_rename.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <cstdio>

#include "io/disk/whole_io.h"
#include "io/file_version.h"

namespace weft {
namespace {

enum class Change { kNone, kWritten, kReplaced };

// If the kernel has no watch to spare, it sees no change.
class Watch {
 public:
  Watch(const Descriptor& events, FolderEntry file)
      : events_(events.get()),
        watch_(inotify_add_watch(events_,
                                 fmt::format("/proc/self/fd/{}/{}", file.folder, file.name).c_str(),
                                 IN_MODIFY | IN_ATTRIB | IN_MOVE_SELF | IN_DONT_FOLLOW)) {}
  Watch(const Watch&) = delete;
  ~Watch() { inotify_rm_watch(events_, watch_); }

  Change change_before_move() const {
    Change change = Change::kNone;
    bool has_moved = false;
    bool has_events = false;
    for (inotify_event event{}; !has_moved && ::read(events_, &event, sizeof event) > 0;) {
      if (watch_ < 0 || event.wd != watch_) continue;
      has_events = true;
      has_moved = (event.mask & IN_MOVE_SELF) != 0;
      if ((event.mask & IN_MODIFY) != 0) change = Change::kWritten;
    }
    return has_events && !has_moved ? Change::kReplaced : change;
  }

 private:
  int events_;
  int watch_;
};

bool examine(FolderEntry file, struct stat& facts) {
  return ::fstatat(file.folder, file.name, &facts, AT_SYMLINK_NOFOLLOW) == 0;
}

// An exchange leaves a name empty that a consumer has emptied. Not every file system has one.
void put_back(FolderEntry kept, FolderEntry to) {
  if (::renameat2(kept.folder, kept.name, to.folder, to.name, RENAME_EXCHANGE) == 0) return;
  if (errno == EINVAL) ::renameat(kept.folder, kept.name, to.folder, to.name);
}

}  // namespace

Result<bool> GuardedRename::run(FolderEntry from, uint64_t version, FolderEntry to,
                                FolderEntry spare, const std::string& shown) {
  if (!events_.is_open()) events_ = Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const Watch watch(events_, from);
  struct stat checked {};
  if (!examine(from, checked)) {
    return errno == ENOENT ? Result<bool>(false) : disk_error("examine", from.name);
  }
  if (version_of(checked) != version) return false;

  ::unlinkat(spare.folder, spare.name, 0);  // A daemon may have died with one.
  const bool is_kept = ::linkat(to.folder, to.name, spare.folder, spare.name, 0) == 0;
  Result<bool> outcome = true;
  if (::renameat(from.folder, from.name, to.folder, to.name) != 0) {
    outcome = disk_error("put a file at", shown);
  } else if (const Change change = watch.change_before_move(); change != Change::kNone) {
    outcome = false;
    struct stat placed {};
    const bool has_name =
        examine(to, placed) && (change == Change::kReplaced || placed.st_ino == checked.st_ino);
    if (has_name && is_kept) put_back(spare, to);
    if (has_name && !is_kept) ::unlinkat(to.folder, to.name, 0);
  }
  if (is_kept) ::unlinkat(spare.folder, spare.name, 0);
  return outcome;
}

}  // namespace weft
