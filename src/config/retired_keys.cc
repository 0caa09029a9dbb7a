#include "config/retired_keys.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "io/descriptor.h"

namespace weft {
namespace {

// A key that was merely replaced is not among them, since the right file may follow a wrong one.
std::set<uint64_t> marks_retired_by(const KeyRing& before, const KeyRing& after) {
  std::set<uint64_t> marks;
  for (const int number : after.numbers()) {
    const FabricKey& key = *after.accepted[number];
    const bool is_fabrics_first = KeyRing::of(key).switch_secret == after.switch_secret;
    if (!is_fabrics_first) marks.insert(key.predecessors_mark());
  }
  // A key that release 0.2.0 drew names no predecessor, so only the last step itself can tell.
  if (before.is_rotating() && !after.is_rotating() && before.rotated({}) == after) {
    for (const int number : before.numbers()) marks.insert(before.accepted[number]->mark());
  }
  for (const int number : after.numbers()) marks.erase(after.accepted[number]->mark());
  return marks;
}

}  // namespace

Result<RetiredKeys> RetiredKeys::load(std::filesystem::path directory) {
  RetiredKeys retired;
  retired.directory_ = std::move(directory);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(retired.directory_, error), end;
       !error && entry != end; entry.increment(error)) {
    retired.files_.insert(entry->path());
  }
  if (!error) return retired;
  return system_error("cannot examine " + retired.directory_.string(), ErrorCode::kStorage,
                      error.value());
}

bool RetiredKeys::has_any_of(const KeyRing& keys) const {
  return std::ranges::any_of(keys.numbers(), [&](int number) {
    return files_.contains(file_of(keys.accepted[number]->mark()));
  });
}

Status RetiredKeys::note_change(const KeyRing& before, const KeyRing& after) {
  Status status;
  for (const uint64_t mark : marks_retired_by(before, after)) {
    files_.insert(file_of(mark));
    if (Status added = add(mark); !added) status = added;
  }
  return status;
}

std::filesystem::path RetiredKeys::file_of(uint64_t mark) const {
  return directory_ / fmt::format("retired-key-{:016x}", mark);
}

// The folder is synced even if the file is there: whoever made it may have died before the sync.
Status RetiredKeys::add(uint64_t mark) const {
  const Descriptor folder(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const Descriptor file(open(file_of(mark).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const bool is_there = file.is_open() ? fsync(file.get()) == 0 : errno == EEXIST;
  if (is_there && fsync(folder.get()) == 0) return {};
  return system_error("cannot note a retired key in " + directory_.string(), ErrorCode::kStorage);
}

}  // namespace weft
