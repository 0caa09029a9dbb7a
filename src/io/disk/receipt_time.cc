#include "io/disk/receipt_time.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "io/disk/whole_io.h"

namespace weft {
namespace {

constexpr char kFile[] = "transfers/receipt-time";
constexpr std::chrono::seconds kMostLost{1};  // A thousand million receipts.

using Words = std::array<int64_t, 2>;  // Nanoseconds, and their complement as a check.

}  // namespace

CalendarTime read_receipt_time(const std::filesystem::path& state) {
  const Descriptor file(::open((state / kFile).c_str(), O_RDONLY | O_CLOEXEC));
  Words words{};
  const Status read = read_whole(file.get(), kFile, 0, std::as_writable_bytes(std::span(words)));
  return read && words[1] == ~words[0] ? CalendarTime(words[0] * 1ns) : CalendarTime();
}

CalendarTime read_lasting_receipt_time(const std::filesystem::path& state) {
  const CalendarTime time = read_receipt_time(state);
  const Descriptor file(::open((state / kFile).c_str(), O_RDONLY | O_CLOEXEC));
  return ::fdatasync(file.get()) == 0 ? time : CalendarTime();
}

Descriptor write_receipt_time(const std::filesystem::path& state, CalendarTime time) {
  Descriptor file(::open((state / kFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const int64_t nanoseconds = time.time_since_epoch().count();
  const Words words{nanoseconds, ~nanoseconds};
  if (!write_whole(file.get(), kFile, 0, std::as_bytes(std::span(words)))) return {};
  return file;
}

void skip_receipt_times(const std::filesystem::path& state, CalendarTime least) {
  const CalendarTime now = std::chrono::system_clock::now();
  write_receipt_time(state, std::max({least, now, read_receipt_time(state) + kMostLost}));
}

}  // namespace weft
