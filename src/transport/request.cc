#include "transport/request.h"

#include <fmt/core.h>

namespace weft {

Error rejoined_with_old_id(HostId host) {
  return {
      ErrorCode::kPeerLost,
      fmt::format("a rank on host{} was lost, and another has joined in its place with the same "
                  "group id: draw a new id, and form a new group",
                  host)};
}

}  // namespace weft
