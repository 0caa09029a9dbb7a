#include "core/transport/side_lanes.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

std::vector<Stream> take_streams(std::vector<Stream>& streams, int lane) {
  std::vector<Stream> taken(streams.size());
  for (size_t index = 0; index < streams.size(); ++index) {
    if (streams[index].lane == lane) taken[index] = std::exchange(streams[index], {});
  }
  return taken;
}

}  // namespace

bool has_side_lanes(const Schedule& schedule) {
  const auto is_aside = [](const Stream& stream) { return stream.lane > 0; };
  return std::ranges::any_of(schedule.incoming, is_aside) ||
         std::ranges::any_of(schedule.outgoing, is_aside);
}

Request take_slice(Request& request, int lane) {
  std::vector<Stream> outgoing = std::exchange(request.schedule.outgoing, {});
  std::vector<Stream> incoming = std::exchange(request.schedule.incoming, {});
  Request slice = request;
  slice.is_on_side_lane = true;
  if (!slice.meters.empty()) slice.meters = slice.meters.subspan(lane);
  slice.schedule.outgoing = take_streams(outgoing, lane);
  slice.schedule.incoming = take_streams(incoming, lane);
  request.schedule.outgoing = std::move(outgoing);
  request.schedule.incoming = std::move(incoming);
  return slice;
}

}  // namespace weft
