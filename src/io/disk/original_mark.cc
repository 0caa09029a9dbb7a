#include "io/disk/original_mark.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "io/descriptor.h"
#include "io/disk/whole_io.h"

namespace weft {

std::string identity_of(int file) {
  struct statx facts {};
  ::statx(file, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts);
  const statx_timestamp born =
      (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : statx_timestamp{};
  return fmt::format("{} {}", facts.stx_ino, born.tv_sec * 1'000'000'000 + born.tv_nsec);
}

bool is_marked_as_original(const std::filesystem::path& state) {
  const Descriptor mark(::open((state / kOriginalMark).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text{};
  return mark.is_open() && ::read(mark.get(), text.data(), text.size() - 1) > 0 &&
         identity_of(mark.get()) == text.data();
}

Status mark_as_original(const std::filesystem::path& state) {
  const std::filesystem::path path = state / kOriginalMark;
  const Descriptor mark(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!mark.is_open()) return errno == EEXIST ? Status() : disk_error("make", kOriginalMark);
  const std::string identity = identity_of(mark.get());
  Status written = write_whole(mark.get(), kOriginalMark, 0, std::as_bytes(std::span(identity)));
  if (!written) ::unlink(path.c_str());
  return written;
}

}  // namespace weft
