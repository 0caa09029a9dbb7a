#include "daemon/mapped_words.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <cerrno>

#include "io/descriptor.h"

namespace weft {

Result<std::span<uint64_t>> map_words(const std::filesystem::path& path, size_t count) {
  const size_t bytes = count * sizeof(uint64_t);
  const Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file.is_open()) return system_error(fmt::format("cannot open {}", path.string()));
  // The space is reserved now, since a store to a page for which there is none is a fatal signal.
  if (const int error = posix_fallocate(file.get(), 0, bytes); error != 0) {
    errno = error;
    return system_error(fmt::format("cannot make room for {}", path.string()));
  }
  void* words = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (words == MAP_FAILED) return system_error(fmt::format("cannot map {}", path.string()));
  return std::span(static_cast<uint64_t*>(words), count);
}

}  // namespace weft
