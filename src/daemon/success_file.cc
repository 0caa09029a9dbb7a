#include "daemon/success_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <cerrno>

#include "core/transport/success_log.h"
#include "io/descriptor.h"

namespace weft {

Result<std::span<uint64_t>> map_success_file(const std::filesystem::path& path) {
  // Peers ask about an operation within a few round trips of its end, so only the last matter.
  constexpr size_t kWords = SuccessLog::words_for(4096);
  constexpr size_t kBytes = kWords * sizeof(uint64_t);

  const Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file.is_open()) return system_error(fmt::format("cannot open {}", path.string()));
  // The space is reserved now, since a store to a page for which there is none is a fatal signal.
  if (const int error = posix_fallocate(file.get(), 0, kBytes); error != 0) {
    errno = error;
    return system_error(fmt::format("cannot make room for {}", path.string()));
  }
  void* words = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (words == MAP_FAILED) return system_error(fmt::format("cannot map {}", path.string()));
  return std::span(static_cast<uint64_t*>(words), kWords);
}

}  // namespace weft
