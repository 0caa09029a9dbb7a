#include "io/record_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "io/descriptor.h"

namespace weft {
namespace {

constexpr size_t kFewestWords = 16384 * RecordTable::kRowWords;

std::span<uint64_t> map_words(const std::filesystem::path& path, size_t count) {
  const size_t bytes = count * sizeof(uint64_t);
  const Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  // The space is reserved now, since a store to a page for which there is none is a fatal signal.
  if (file.is_open()) errno = posix_fallocate(file.get(), 0, static_cast<off_t>(bytes));
  void* const words = errno == 0
                          ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                          : MAP_FAILED;
  if (words != MAP_FAILED) return {static_cast<uint64_t*>(words), count};
  spdlog::warn(R"(event=no_restart_notes error="{}")",
               system_error("cannot map " + path.string()).message);
  return {};
}

}  // namespace

RecordTable open_record_file(const std::filesystem::path& path, uint64_t owner) {
  std::error_code error;
  const size_t found = std::filesystem::file_size(path, error) / sizeof(uint64_t);
  const size_t words = std::clamp(error ? 0 : found, kFewestWords, RecordTable::kMostWords);
  return {map_words(path, words), owner, std::bind_front(map_words, path)};
}

}  // namespace weft
