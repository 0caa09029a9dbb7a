#include "io/disk/retired_inodes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <fstream>

#include "io/descriptor.h"
#include "io/disk/whole_io.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kLongestBackup{1};
constexpr char kInUse[] = "in-use";  // Sorted numbers of 8 bytes.

bool is_listed(const fs::path& list, uint64_t inode) {
  const Descriptor file(::open(list.c_str(), O_RDONLY | O_CLOEXEC));
  off_t first = 0;
  off_t end = ::lseek(file.get(), 0, SEEK_END) / off_t{sizeof inode};
  while (first < end) {
    const off_t middle = (first + end) / 2;
    uint64_t found = 0;
    if (::pread(file.get(), &found, sizeof found, middle * off_t{sizeof found}) <= 0) return false;
    if (found == inode) return true;
    found < inode ? first = middle + 1 : end = middle;
  }
  return false;
}

}  // namespace

void RetiredInodes::add(uint64_t inode) const {
  mkdir(folder_.c_str(), 0700);
  const fs::path mark = folder_ / std::to_string(inode);
  // One that came with a copy of the state directory may be about to expire.
  if (mknod(mark.c_str(), S_IFREG | 0600, 0) != 0) utimensat(AT_FDCWD, mark.c_str(), nullptr, 0);
}

void RetiredInodes::add(int folder, const std::string& name) const {
  struct stat facts {};
  if (fstatat(folder, name.c_str(), &facts, AT_SYMLINK_NOFOLLOW) == 0) add(facts.st_ino);
}

void RetiredInodes::note_in_use(std::vector<uint64_t> inodes,
                                const std::function<void()>& note_progress) const {
  std::ranges::sort(inodes);
  std::ifstream before(folder_ / kInUse, std::ios::binary);
  for (uint64_t inode = 0; before.read(reinterpret_cast<char*>(&inode), sizeof inode);) {
    if (!std::ranges::binary_search(inodes, inode)) add(inode);
    note_progress();
  }
  if (inodes.empty()) return forget_those_in_use();
  mkdir(folder_.c_str(), 0700);
  replace_file(folder_ / kInUse, {std::as_bytes(std::span(inodes))});
}

void RetiredInodes::forget_those_in_use() const {
  unlink((folder_ / kInUse).c_str());
}

bool RetiredInodes::set_aside(int folder, const std::string& name) const {
  struct stat facts {};
  if (fstatat(folder, name.c_str(), &facts, AT_SYMLINK_NOFOLLOW) != 0) return false;
  const fs::path mark = folder_ / std::to_string(facts.st_ino);
  // In this order, since a number gets its mark before it leaves the list.
  return (is_listed(folder_ / kInUse, facts.st_ino) || access(mark.c_str(), F_OK) == 0) &&
         renameat(folder, name.c_str(), AT_FDCWD, mark.c_str()) == 0;
}

void RetiredInodes::forget_old() const {
  const fs::file_time_type oldest = fs::file_time_type::clock::now() - kLongestBackup;
  std::error_code error;
  for (fs::directory_iterator mark(folder_, error); !error && mark != fs::end(mark);
       mark.increment(error)) {
    if (mark->path().filename() == kInUse) continue;
    std::error_code gone;
    if (mark->last_write_time(gone) < oldest && !gone) unlink(mark->path().c_str());
  }
}

}  // namespace weft
