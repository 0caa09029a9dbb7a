#include "core/collective/slicing.h"

#include <algorithm>
#include <map>
#include <utility>

#include "core/base/invalid.h"

namespace weft {
namespace {

constexpr size_t kStreamsTogether = 8;

// A stretch of a stream that goes to one lane.
struct Cut {
  size_t range = 0;
  uint64_t at = 0;  // In that range.
  uint64_t length = 0;
  uint64_t origin = 0;
  int lane = 0;
  uint64_t start = 0;          // In the stream.
  uint64_t start_in_lane = 0;  // In the lane's slice of the stream.
};

class Slicer {
 public:
  Slicer(Schedule& schedule, const Origins& origins, const Stripes& stripes, HostId self,
         int slot_bytes)
      : schedule_(schedule), stripes_(stripes), self_(self), slot_bytes_(slot_bytes) {
    for (size_t index = 0; index < schedule.incoming.size(); ++index) {
      incoming_.push_back(cut(schedule.incoming[index], origins.incoming[index]));
    }
    for (size_t index = 0; index < schedule.outgoing.size(); ++index) {
      outgoing_.push_back(cut(schedule.outgoing[index], origins.outgoing[index]));
    }
  }

  Status run() {
    const std::vector<Stream> whole =
        std::exchange(schedule_.outgoing, slice_all(schedule_.outgoing, outgoing_, &Range::from));
    if (schedule_.has_turns) stagger(whole);
    schedule_.incoming = slice_all(schedule_.incoming, incoming_, &Range::to);
    if (!has_gate_between_lanes_) return {};
    return invalid("this operation cannot be divided among lanes; set lanes = 1, and report it");
  }

 private:
  using Cuts = std::vector<Cut>;

  Cuts cut(const Stream& stream, const std::vector<uint64_t>& origins) const {
    Cuts cuts;
    cuts.reserve(stream.ranges.size());
    std::vector<uint64_t> filled(stripes_.lanes);
    for (size_t index = 0; index < stream.ranges.size(); ++index) {
      const Range& range = stream.ranges[index];
      for (uint64_t at = 0; at < range.length; at += cuts.back().length) {
        const uint64_t origin = origins[index] + range.in_tensor(at, slot_bytes_);
        const uint64_t length =
            stripes_.first_cut(origin, range.in_tensor(range.length - at, slot_bytes_), slot_bytes_)
            << range.widening;
        const int lane = stripes_.lane_of(origin);
        cuts.push_back({index, at, length, origin, lane, range.start + at, filled[lane]});
        filled[lane] += round_up(length, slot_bytes_);
      }
    }
    return cuts;
  }

  // A lane's streams lie together, so that lanes' words of progress seldom share a cache line. If
  // the plan may change, a stream's place must not depend on how many follow it.
  size_t place_of(size_t index, size_t streams, int lane) const {
    const size_t together = schedule_.sponsor ? kStreamsTogether : streams;
    return (index / together * stripes_.lanes + lane) * together + index % together;
  }

  // `own_end` is the place that a range of these streams has on this host.
  std::vector<Stream> slice_all(const std::vector<Stream>& streams, const std::vector<Cuts>& cuts,
                                Place Range::*own_end) {
    std::vector<std::vector<Stream>> by_stream;
    by_stream.reserve(streams.size());
    for (size_t index = 0; index < streams.size(); ++index) {
      by_stream.push_back(slices_of(streams[index], cuts[index]));
    }
    std::vector<Stream> slices;
    for (int lane = 0; lane < stripes_.lanes; ++lane) {
      for (size_t index = 0; index < streams.size(); ++index) {
        const size_t place = place_of(index, streams.size(), lane);
        if (place >= slices.size()) slices.resize(place + 1, {.peer = streams[index].peer});
        Stream& slice = slices[place] = std::move(by_stream[index][lane]);
        if (slice.ranges.empty() && slice.peer != self_) add_token(slice, own_end);
        // Hosts that count their lanes differently must not take each other's streams.
        slice.layout += mix(stripes_.lanes);
      }
    }
    return slices;
  }

  // Streams that start at one turn go side by side, a few packets of each. Were their order the
  // same on every lane, all lanes' packets would reach one peer together, and overflow its queue.
  // So each lane starts further along.
  void stagger(const std::vector<Stream>& whole) {
    std::map<int, std::vector<size_t>> by_turn;
    for (size_t index = 0; index < whole.size(); ++index) {
      if (!whole[index].ranges.empty()) by_turn[whole[index].ranges.front().turn].push_back(index);
    }
    for (const auto& [turn, streams] : by_turn) {
      const size_t count = streams.size();
      for (int lane = 0; lane < stripes_.lanes; ++lane) {
        const size_t first = lane * count / stripes_.lanes;
        for (size_t step = 0; step < count; ++step) {
          const size_t place = place_of(streams[(first + step) % count], whole.size(), lane);
          schedule_.outgoing[place].precedence = static_cast<uint16_t>(step);
        }
      }
    }
  }

  // By lane.
  std::vector<Stream> slices_of(const Stream& stream, const Cuts& cuts) {
    std::vector<Stream> slices;
    slices.reserve(stripes_.lanes);
    for (int lane = 0; lane < stripes_.lanes; ++lane) {
      slices.push_back({.peer = stream.peer,
                        .ordinal = static_cast<uint16_t>(stream.ordinal * stripes_.lanes + lane),
                        .lane = static_cast<uint8_t>(lane),
                        .epoch = stream.epoch,
                        .phase = stream.phase});
      slices.back().ranges.reserve(cuts.size() / stripes_.lanes);
    }
    for (const Cut& cut : cuts) {
      const int lane = cut.lane;
      Stream& slice = slices[lane];
      Range range = stream.ranges[cut.range];
      range.length = cut.length;
      const uint64_t skipped = range.in_tensor(cut.at, slot_bytes_);
      const auto move_to_lane = [&](Gate& gate) {
        if (!gate.is_open()) {
          gate = in_lane(lane, gate + skipped, range.in_tensor(cut.length, slot_bytes_));
        }
      };
      for (Place* place : {&range.from, &range.with, &range.to}) {
        if (!place->is_none()) *place = *place + skipped;
      }
      std::ranges::for_each(range.gates, move_to_lane);
      if (!stream.terms.empty()) {
        for (Term& term : slice.terms.emplace_back(stream.terms[cut.range])) {
          term.place = term.place + skipped;
          move_to_lane(term.gate);
        }
      }
      slice.append(range, slot_bytes_, cut.origin);
    }
    return slices;
  }

  // `gate` holds back so many bytes of the tensor.
  Gate in_lane(int lane, Gate gate, uint64_t bytes) {
    const Cuts& cuts = incoming_[gate.stream];
    const auto first = std::ranges::upper_bound(cuts, +gate.offset, {}, &Cut::start) - 1;
    for (auto cut = first; cut != cuts.end() && cut->start < (gate + bytes).offset; ++cut) {
      has_gate_between_lanes_ |= cut->lane != lane;
    }
    return {.offset = first->start_in_lane + (gate.offset - first->start),
            .widening = gate.widening,
            .stream = place_of(gate.stream, incoming_.size(), lane)};
  }

  // A lane sends no data until its first receivers have accepted its host's ranks. That keeps out
  // a rank's successor only if all lanes ask the same hosts, so no lane may go without a stream.
  void add_token(Stream& slice, Place Range::*own_end) {
    Range token{.length = kTokenBytes};
    token.*own_end = Place{.offset = schedule_.scratch_bytes, .buffer = Buffer::kScratch};
    schedule_.scratch_bytes += kTokenBytes;
    slice.append(token, slot_bytes_);
  }

  Schedule& schedule_;
  const Stripes& stripes_;
  HostId self_;
  int slot_bytes_;
  std::vector<Cuts> incoming_;  // By stream.
  std::vector<Cuts> outgoing_;
  bool has_gate_between_lanes_ = false;
};

}  // namespace

Status slice_among_lanes(Schedule& schedule, const Origins& origins, const Stripes& stripes,
                         HostId self, int slot_bytes) {
  return Slicer(schedule, origins, stripes, self, slot_bytes).run();
}

}  // namespace weft
