#include "core/files/file_request.h"

#include <fmt/core.h>

namespace weft {

Error error_of_cancelled_send(HostId sender, const std::string& name, const Status& cancellation) {
  const std::string stopped = fmt::format("{} has cancelled sending {}", host_name(sender), name);
  if (cancellation) return {ErrorCode::kAborted, stopped};
  Error error = cancellation.error();
  error.message = fmt::format("{}, but it may still appear: {}", stopped, error.message);
  return error;
}

}  // namespace weft
