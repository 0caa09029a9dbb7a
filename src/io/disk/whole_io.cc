#include "io/disk/whole_io.h"

#include <fmt/core.h>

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

}  // namespace weft
