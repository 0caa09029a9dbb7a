#pragma once

#include <fmt/core.h>

#include <utility>

#include "core/base/result.h"

namespace weft {

// The error for a request that is itself wrong.
template <typename... Arguments>
Error invalid(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {ErrorCode::kInvalid, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace weft
