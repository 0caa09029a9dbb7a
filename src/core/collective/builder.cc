#include "core/collective/builder.h"

#include <algorithm>
#include <utility>

#include "core/base/cache.h"
#include "core/base/invalid.h"
#include "core/base/rounding.h"
#include "core/collective/guard_bits.h"

namespace weft {

Status check_count_of_streams(const Schedule& schedule, HostId self) {
  const size_t streams = std::max(schedule.incoming_words(), schedule.outgoing_words());
  if (streams <= (schedule.sponsor ? Schedule::kMostStreamsWithSponsor : Gate::kOpen)) return {};
  return invalid("this operation needs too many streams on {}; use a smaller group, or fewer lanes",
                 host_name(self));
}

Gate Builder::add(Inlet& inlet, const Range& range, uint64_t origin, Terms terms) {
  if (range.length == 0) return {};
  const uint64_t start =
      append(schedule_.incoming, incoming_index_, origins_.incoming, inlet, range, origin);
  if (is_extending_) changed_.incoming.push_back(inlet.index);
  if (!terms.empty()) schedule_.incoming[inlet.index].terms.push_back(std::move(terms));
  return Gate{
      .offset = start, .widening = range.widening, .stream = static_cast<uint64_t>(inlet.index)};
}

Outlet Builder::growing_outlet_to(HostId peer, uint16_t ordinal, uint16_t precedence) {
  Outlet outlet{{.peer = peer, .ordinal = ordinal, .lane = own_lane_}};
  enter_to_grow(schedule_.outgoing, next_outgoing_, changed_.outgoing, outlet).precedence =
      precedence;
  return outlet;
}

Inlet Builder::growing_inlet_from(HostId peer, uint16_t ordinal, const char* phase) {
  Inlet inlet{{.peer = peer, .ordinal = ordinal, .phase = phase, .lane = own_lane_}};
  let_grow(inlet);
  return inlet;
}

void Builder::let_grow(Inlet& inlet) {
  enter_to_grow(schedule_.incoming, next_incoming_, changed_.incoming, inlet);
}

Stream& Builder::enter_to_grow(std::vector<Stream>& streams, int& next_index,
                               std::vector<int>& changed, Channel& channel) const {
  channel.index = is_extending_ ? std::exchange(next_index, next_index + ordinal_step_)
                                : static_cast<int>(streams.size());
  if (is_extending_) changed.push_back(channel.index);
  streams.resize(std::max<size_t>(streams.size(), channel.index + 1));
  Stream& stream = streams[channel.index] = stream_for(channel);
  stream.grows = true;
  return stream;
}

std::vector<Gate> Builder::first_bytes_from_peers() const {
  std::vector<Gate> gates;
  for (size_t index = 0; index < schedule_.incoming.size(); ++index) {
    const Stream& stream = schedule_.incoming[index];
    if (stream.peer != self_ && stream.lane == 0) gates.push_back({.stream = index});
  }
  return gates;
}

Place Builder::allocate_scratch(uint64_t bytes, unsigned widening) {
  // Only whole cache lines can be written past the caches. Small pieces are not worth the gap.
  constexpr uint64_t kLeastBytesAligned = 16 << 10;
  if (bytes >= kLeastBytesAligned) {
    schedule_.scratch_bytes = round_up(schedule_.scratch_bytes, kCacheLine);
  }
  const Place place{
      .offset = schedule_.scratch_bytes, .widening = widening, .buffer = Buffer::kScratch};
  schedule_.scratch_bytes += round_up(bytes << widening, alignof(uint64_t));
  return place;
}

void Builder::allocate_guard_bytes(uint64_t elements) {
  WEFT_CHECK(schedule_.scratch_bytes == 0);
  allocate_scratch(elements);
  has_guard_bits_ = true;
}

Result<Schedule> Builder::finish() && {
  return take_schedule();
}

Result<Schedule> Builder::finish_for_now() {
  WEFT_CHECK(lanes() == 1);
  schedule_.is_growing = true;
  outgoing_index_.clear();
  incoming_index_.clear();
  return take_schedule();
}

void Builder::append_after(const Schedule& whole) {
  next_incoming_ = static_cast<int>(whole.incoming.size()) + own_lane_;
  next_outgoing_ = static_cast<int>(whole.outgoing.size()) + own_lane_;
}

ChangedStreams Builder::extend(Schedule& schedule, const std::function<void()>& plan) {
  const uint64_t scratch_bytes = schedule.scratch_bytes;
  std::swap(schedule_, schedule);
  is_extending_ = true;
  plan();
  std::swap(schedule_, schedule);
  WEFT_CHECK(schedule.scratch_bytes == scratch_bytes &&
             std::max(schedule.incoming.size(), schedule.outgoing.size()) <= schedule.most_streams);
  for (std::vector<int>* streams : {&changed_.incoming, &changed_.outgoing}) {
    std::ranges::sort(*streams);
    streams->erase(std::unique(streams->begin(), streams->end()), streams->end());
  }
  return std::exchange(changed_, {});
}

void Builder::cut_short(const Inlet& inlet, size_t ranges) {
  schedule_.incoming[inlet.index].ranges.resize(ranges);
  changed_.incoming.push_back(inlet.index);
}

Result<Schedule> Builder::take_schedule() {
  if (stripes_.lanes > 1) {
    const Status sliced = slice_among_lanes(schedule_, origins_, stripes_, self_, slot_bytes_);
    if (!sliced) return sliced.error();
  }
  if (has_guard_bits_) make_room_for_guard_bits(schedule_, slot_bytes_);
  const auto is_too_long = [&](const Stream& stream) {
    return stream.length(slot_bytes_) >> Gate::kOffsetBits != 0;
  };
  if (schedule_.scratch_bytes >> Place::kOffsetBits != 0 ||
      std::ranges::any_of(schedule_.incoming, is_too_long)) {
    return invalid("this operation is too large for its algorithm; split it into pieces");
  }
  if (Status fits = check_count_of_streams(schedule_, self_); !fits) return fits.error();
  for (auto* each_way : {&schedule_.outgoing, &schedule_.incoming}) {
    for (Stream& stream : *each_way) {
      // A ring has thousands of ranges, and a simulator holds thousands of rings.
      stream.ranges.shrink_to_fit();
    }
  }
  return std::move(schedule_);
}

Stream Builder::stream_for(const Channel& channel) const {
  return {.peer = channel.peer,
          .ordinal = channel.ordinal,
          .lane = channel.lane,
          .epoch = epoch_,
          .layout = channel.digest,
          .phase = channel.phase};
}

void Builder::enter(std::vector<Stream>& streams, StreamIndex& index, Channel& channel) const {
  const auto [entry, is_new] = index.try_emplace({channel.peer, channel.ordinal}, streams.size());
  channel.index = entry->second;
  if (is_new) streams.push_back(stream_for(channel));
}

uint64_t Builder::append(std::vector<Stream>& streams, StreamIndex& index,
                         Origins::OfStreams& origins, Channel& channel, const Range& range,
                         uint64_t origin) const {
  if (range.length == 0) return 0;
  if (channel.index < 0) enter(streams, index, channel);
  if (stripes_.lanes > 1) {
    origins.resize(streams.size());
    origins[channel.index].push_back(origin);
  }
  return streams[channel.index].append(range, slot_bytes_, origin);
}

}  // namespace weft
