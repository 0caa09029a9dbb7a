#include "config/version.h"

#include <fmt/core.h>

namespace weft {

std::string release() {
  return WEFT_VERSION;
}

std::string version_line(std::string_view program) {
  return fmt::format("{} {}", program, release());
}

}  // namespace weft
