#include "core/collective/builder.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/base/invalid.h"
#include "core/base/rounding.h"
#include "core/collective/guard_bits.h"

namespace weft {

Gate Builder::add(Inlet& inlet, const Range& range, uint64_t origin, Terms terms) {
  if (range.length == 0) return {};
  const uint64_t start =
      append(schedule_.incoming, incoming_index_, origins_.incoming, inlet, range, origin);
  if (is_extending_) changed_.incoming.push_back(inlet.index);
  if (!terms.empty()) schedule_.incoming[inlet.index].terms.push_back(std::move(terms));
  return Gate{
      .offset = start, .widening = range.widening, .stream = static_cast<uint64_t>(inlet.index)};
}

Outlet Builder::growing_outlet_to(HostId peer) {
  Outlet outlet = outlet_to(peer);
  enter(schedule_.outgoing, outgoing_index_, outlet);
  schedule_.outgoing[outlet.index].grows = true;
  return outlet;
}

Inlet Builder::growing_inlet_from(HostId peer, const char* phase) {
  Inlet inlet = inlet_from(peer, phase);
  let_grow(inlet);
  return inlet;
}

void Builder::let_grow(Inlet& inlet) {
  enter(schedule_.incoming, incoming_index_, inlet);
  schedule_.incoming[inlet.index].grows = true;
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

// The streams themselves stay where they are, so a running operation's references to them hold.
ChangedStreams Builder::extend(Schedule& schedule, const std::function<void()>& plan) {
  const auto size_of = [](const Schedule& each) {
    return std::tuple(each.scratch_bytes, each.incoming.size(), each.outgoing.size());
  };
  const auto before = size_of(schedule);
  std::swap(schedule_, schedule);
  is_extending_ = true;
  plan();
  std::swap(schedule_, schedule);
  WEFT_CHECK(size_of(schedule) == before);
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
  const size_t streams = std::max(schedule_.incoming.size(), schedule_.outgoing.size());
  if (streams > (schedule_.sponsor ? Schedule::kMostStreamsWithSponsor : Gate::kOpen)) {
    return invalid(
        "this operation needs too many streams on {}; use a smaller group, or fewer lanes",
        host_name(self_));
  }
  for (auto* each_way : {&schedule_.outgoing, &schedule_.incoming}) {
    for (Stream& stream : *each_way) {
      // A ring has thousands of ranges, and a simulator holds thousands of rings.
      stream.ranges.shrink_to_fit();
    }
  }
  return std::move(schedule_);
}

void Builder::enter(std::vector<Stream>& streams, StreamIndex& index, Channel& channel) const {
  const auto [entry, is_new] = index.try_emplace({channel.peer, channel.ordinal}, streams.size());
  channel.index = entry->second;
  if (!is_new) return;
  streams.push_back({.peer = channel.peer,
                     .ordinal = channel.ordinal,
                     .lane = channel.lane,
                     .epoch = epoch_,
                     .layout = channel.digest,
                     .phase = channel.phase});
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
