#include "lab/testbed/scratch_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdlib>
#include <string>

namespace weft::testbed {
namespace {

constexpr std::string_view kPrefix = "weft-run.";
constexpr char kMark[] = "scratch";  // Made once the directory is locked.

// Not open if another process holds it, or if it is not a directory of our own.
Descriptor lock(const std::filesystem::path& path) {
  Descriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat facts {};
  const bool is_ours = fstat(directory.get(), &facts) == 0 && facts.st_uid == geteuid();
  return is_ours && flock(directory.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(directory)
                                                                   : Descriptor();
}

void remove_abandoned(const std::filesystem::path& parent) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(parent, ignored)) {
    if (!entry.path().filename().string().starts_with(kPrefix)) continue;
    if (!std::filesystem::exists(entry.path() / kMark, ignored)) continue;
    const Descriptor locked = lock(entry.path());
    if (locked.is_open()) std::filesystem::remove_all(entry.path(), ignored);
  }
}

}  // namespace

Result<std::unique_ptr<ScratchDirectory>> ScratchDirectory::make() {
  std::error_code error;
  const std::filesystem::path parent = std::filesystem::temp_directory_path(error);
  std::string name = parent / (std::string(kPrefix) + "XXXXXX");
  if (error || mkdtemp(name.data()) == nullptr) {
    return system_error("cannot make a directory for the fabric; point $TMPDIR at a writable one");
  }
  remove_abandoned(parent);
  std::unique_ptr<ScratchDirectory> directory(new ScratchDirectory);
  directory->path_ = name;
  directory->lock_ = lock(name);
  if (directory->lock_.is_open()) {
    std::filesystem::create_directory(directory->path_ / kMark, error);
  }
  return directory;
}

ScratchDirectory::~ScratchDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace weft::testbed
