#include "core/collective/builder.h"

#include <utility>

#include "core/base/check.h"
#include "core/base/rounding.h"

namespace weft {

Gate Builder::add(Inlet& inlet, const Range& range, uint64_t origin) {
  if (range.length == 0) return {};
  const uint64_t start = append(schedule_.incoming, incoming_index_, inlet, range, origin);
  WEFT_CHECK(static_cast<uint64_t>(inlet.index) < Gate::kOpen);
  return Gate{.offset = start, .stream = static_cast<uint64_t>(inlet.index)};
}

Place Builder::allocate_scratch(uint64_t bytes) {
  constexpr uint64_t kLargestElement = 8;
  const Place place{.offset = schedule_.scratch_bytes, .buffer = Buffer::kScratch};
  schedule_.scratch_bytes += round_up(bytes, kLargestElement);
  return place;
}

Schedule Builder::finish() && {
  // A ring has thousands of ranges, and a simulator holds thousands of rings.
  for (Stream& stream : schedule_.outgoing) stream.ranges.shrink_to_fit();
  for (Stream& stream : schedule_.incoming) stream.ranges.shrink_to_fit();
  return std::move(schedule_);
}

uint64_t Builder::append(std::vector<Stream>& streams, StreamIndex& index, Channel& channel,
                         const Range& range, uint64_t origin) const {
  if (range.length == 0) return 0;
  if (channel.index < 0) {
    const auto [entry, is_new] = index.try_emplace({channel.peer, channel.ordinal}, streams.size());
    channel.index = entry->second;
    if (is_new) streams.push_back({.peer = channel.peer, .ordinal = channel.ordinal});
  }
  return streams[channel.index].append(range, slot_bytes_, origin);
}

}  // namespace weft
