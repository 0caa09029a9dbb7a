#include "io/disk/whole_io.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "io/descriptor.h"

namespace weft {

Error disk_error(const char* verb, const std::string& name) {
  const int number = errno;
  return system_error(fmt::format("cannot {} {}", verb, name), ErrorCode::kStorage, number);
}

Status read_whole(int file, const std::string& name, uint64_t offset, std::span<std::byte> bytes) {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count = ::pread(file, bytes.data() + done, bytes.size() - done, offset + done);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return disk_error("read", name);
    if (count == 0) return Error{ErrorCode::kStorage, name + " is shorter than it was"};
    done += count;
  }
  return {};
}

Status write_whole(int file, const std::string& name, uint64_t offset,
                   std::span<const std::byte> bytes) {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count = ::pwrite(file, bytes.data() + done, bytes.size() - done, offset + done);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return disk_error("write", name);
    done += count;
  }
  return {};
}

void replace_file(const std::filesystem::path& path,
                  std::initializer_list<std::span<const std::byte>> parts) {
  // Never through an old name, which a copy may have linked to another file.
  const std::filesystem::path next = std::filesystem::path(path) += ".next";
  ::unlink(next.c_str());
  const Descriptor file(::open(next.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  uint64_t offset = 0;
  for (const std::span<const std::byte> part : parts) {
    if (!write_whole(file.get(), next, offset, part)) return;
    offset += part.size();
  }
  ::rename(next.c_str(), path.c_str());
}

}  // namespace weft
