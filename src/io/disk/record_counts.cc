#include "io/disk/record_counts.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <tuple>

#include "io/descriptor.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBytesInArchive = 96;

int64_t today() {
  return std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now())
      .time_since_epoch()
      .count();
}

}  // namespace

void RecordCounts::add(UserId tenant) {
  const int64_t day = today();
  const uint64_t count = ++counts_of(tenant)[day];
  const fs::path own = folder_ / std::to_string(tenant);
  for (const fs::path& folder : {folder_, own}) mkdir(folder.c_str(), 0700);
  const Descriptor file(
      open((own / std::to_string(day)).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = ftruncate(file.get(), static_cast<off_t>(count));
}

uint64_t RecordCounts::bytes_of(UserId tenant) {
  uint64_t bytes = 0;
  for (const auto& [day, count] : counts_of(tenant)) {
    bytes += count * (day + 1 >= today() ? kBytesAtFirst : kBytesInArchive);
  }
  return bytes;
}

RecordCounts::ByDay& RecordCounts::counts_of(UserId tenant) {
  const auto [own, is_new] = counts_.try_emplace(tenant);
  if (!is_new) return own->second;
  std::error_code error;
  for (fs::directory_iterator entry(folder_ / std::to_string(tenant), error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    if (struct stat facts{}; lstat(entry->path().c_str(), &facts) == 0) {
      own->second[std::strtoll(entry->path().filename().c_str(), nullptr, 10)] = facts.st_size;
    }
  }
  return own->second;
}

}  // namespace weft
