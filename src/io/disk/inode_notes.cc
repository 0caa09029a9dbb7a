#include "io/disk/inode_notes.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "core/base/random.h"
#include "io/process.h"

namespace weft {

namespace fs = std::filesystem;

std::vector<InodeNotes::Note> InodeNotes::read() {
  find_epoch();
  std::vector<Note> notes;
  std::error_code error;
  for (fs::directory_iterator entry(folder_, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    Note note;
    char dot = 0;
    std::istringstream(entry->path().filename()) >> note.tenant >> dot >> note.share >> dot >>
        note.inode >> dot >> note.bytes;
    if (path_of(note) == entry->path()) {
      notes.push_back(note);
    } else {
      unlink(entry->path().c_str());
    }
  }
  return notes;
}

void InodeNotes::add(const Note& note) {
  if (epoch_ == 0) {
    mkdir(folder_.c_str(), 0700);
    find_epoch();
  }
  mknod(path_of(note).c_str(), S_IFREG | 0600, 0);
}

void InodeNotes::remove(const Note& note) const {
  if (epoch_ != 0) unlink(path_of(note).c_str());
}

uint64_t InodeNotes::bytes_used() const {
  std::error_code error;
  const fs::space_info space = fs::space(folder_, error);
  return error ? UINT64_MAX : space.capacity - space.free;
}

void InodeNotes::find_epoch() {
  struct stat facts {};
  if (stat(folder_.c_str(), &facts) != 0) return;
  epoch_ = mix(read_boot_id(), mix(facts.st_dev, facts.st_ino)) | 1;
}

fs::path InodeNotes::path_of(const Note& note) const {
  return folder_ /
         fmt::format("{}.{}.{}.{}.{:x}", note.tenant, note.share, note.inode, note.bytes, epoch_);
}

}  // namespace weft
