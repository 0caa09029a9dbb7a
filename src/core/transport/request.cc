#include "core/transport/request.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace weft {

HostId Request::sponsor_of(HostId host) const {
  return std::ranges::min(hosts, {}, [host](HostId each) { return std::pair(each <= host, each); });
}

Error rejoined_with_old_id(HostId host) {
  return {ErrorCode::kPeerLost,
          fmt::format("a rank on {} was lost, and another has joined in its place with the same "
                      "group id: draw a new id, and form a new group",
                      host_name(host)),
          host};
}

Error finished_without(HostId peer, HostId self, const Request& request) {
  return {
      ErrorCode::kMismatch,
      fmt::format("{} has already finished its part without {}, which calls \"{}\": "
                  "either their ranks disagree, or a rank has joined again with an old group id",
                  host_name(peer), host_name(self), request.description),
      self};
}

}  // namespace weft
