#include "io/disk/receipt_time.h"

#include <fcntl.h>

#include <array>
#include <tuple>

#include "io/descriptor.h"
#include "io/disk/whole_io.h"

namespace weft {
namespace {

constexpr char kFile[] = "transfers/receipt-time";

using Words = std::array<int64_t, 2>;  // Nanoseconds, and their complement as a check.

}  // namespace

CalendarTime read_receipt_time(const std::filesystem::path& state) {
  const Descriptor file(::open((state / kFile).c_str(), O_RDONLY | O_CLOEXEC));
  Words words{};
  const Status read = read_whole(file.get(), kFile, 0, std::as_writable_bytes(std::span(words)));
  return read && words[1] == ~words[0] ? CalendarTime(words[0] * 1ns) : CalendarTime();
}

void write_receipt_time(const std::filesystem::path& state, CalendarTime time) {
  const Descriptor file(::open((state / kFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const int64_t nanoseconds = time.time_since_epoch().count();
  const Words words{nanoseconds, ~nanoseconds};
  std::ignore = write_whole(file.get(), kFile, 0, std::as_bytes(std::span(words)));
}

}  // namespace weft
