#pragma once

#include "core/base/result.h"
#include "weft/weft.h"

namespace weft::clients {

static_assert(WEFT_INVALID + static_cast<int>(ErrorCode::kExcluded) == WEFT_EXCLUDED);

inline weft_status to_public(ErrorCode code) {
  return static_cast<weft_status>(WEFT_INVALID + static_cast<int>(code));
}

// For the commands that use the C API: what this thread's last call returned. Not for WEFT_PENDING.
inline Status status_of(weft_status status) {
  if (status == WEFT_OK) return {};
  return Error{static_cast<ErrorCode>(status - WEFT_INVALID), weft_last_error()};
}

}  // namespace weft::clients
