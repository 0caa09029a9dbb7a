#include "io/descriptor.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <system_error>

namespace weft {

Error system_error(std::string_view what, ErrorCode code, int number) {
  return {code, fmt::format("{}: {}", what, std::generic_category().message(number))};
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace weft
