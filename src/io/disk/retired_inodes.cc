#include "io/disk/retired_inodes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kLongestBackup{1};

}  // namespace

void RetiredInodes::add(uint64_t inode) const {
  mkdir(folder_.c_str(), 0700);
  const fs::path mark = folder_ / std::to_string(inode);
  // One that came with a copy of the state directory may be about to expire.
  if (mknod(mark.c_str(), S_IFREG | 0600, 0) != 0) utimensat(AT_FDCWD, mark.c_str(), nullptr, 0);
}

bool RetiredInodes::set_aside(int folder, const std::string& name) const {
  struct stat facts {};
  if (fstatat(folder, name.c_str(), &facts, AT_SYMLINK_NOFOLLOW) != 0) return false;
  const fs::path mark = folder_ / std::to_string(facts.st_ino);
  return access(mark.c_str(), F_OK) == 0 &&
         renameat(folder, name.c_str(), AT_FDCWD, mark.c_str()) == 0;
}

void RetiredInodes::forget_old() const {
  const fs::file_time_type oldest = fs::file_time_type::clock::now() - kLongestBackup;
  std::error_code error;
  for (fs::directory_iterator mark(folder_, error); !error && mark != fs::end(mark);
       mark.increment(error)) {
    std::error_code gone;
    if (mark->last_write_time(gone) < oldest && !gone) unlink(mark->path().c_str());
  }
}

}  // namespace weft
