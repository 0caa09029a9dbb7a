#include "config/version.h"

#include <fmt/core.h>

namespace weft {

std::string version_line(std::string_view program) {
  return fmt::format("{} {}", program, WEFT_VERSION);
}

}  // namespace weft
