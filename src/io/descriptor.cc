#include "io/descriptor.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>

#include <system_error>

namespace weft {

Error system_error(std::string_view what, ErrorCode code, int number) {
  return {code, fmt::format("{}: {}", what, std::generic_category().message(number))};
}

void occupy_standard_descriptors() {
  for (;;) {
    Descriptor filler(::open("/dev/null", O_RDWR | O_CLOEXEC));
    if (!filler.is_open()) filler = Descriptor(::open("/", O_PATH | O_CLOEXEC));  // A bare chroot.
    if (!filler.is_open() || filler.get() > STDERR_FILENO) return;
    filler.release();
  }
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace weft
