#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "core/collective/slicing.h"
#include "core/transport/growth.h"

namespace weft {

inline Place input_at(uint64_t offset, uint64_t rank = Place::kEveryRank) {
  return Place{.offset = offset, .rank = rank, .buffer = Buffer::kInput};
}

inline Place output_at(uint64_t offset, uint64_t rank = Place::kEveryRank) {
  return Place{.offset = offset, .rank = rank, .buffer = Buffer::kOutput};
}

// For so many bytes of the tensor.
inline Range range_sending(const Term& term, uint64_t bytes, unsigned widening) {
  return Range{
      .length = bytes << widening, .widening = widening, .from = term.place, .gates = {term.gate}};
}

// One end of a stream that is being planned: an outlet sends, and an inlet receives. It enters the
// schedule with its first byte, so an algorithm need not care whether it has anything to move.
struct Channel {
  HostId peer = 0;
  uint16_t ordinal = 0;
  int index = -1;
  const char* phase = nullptr;  // See Stream.

  uint8_t lane = 0;     // After Builder::plan_by_pairs(), or in a schedule that grows.
  uint64_t digest = 0;  // After the first: of the counts that the two ends must have alike.
};
struct Outlet : Channel {};
struct Inlet : Channel {};

// Gates and epochs can tell only so many apart.
Status check_count_of_streams(const Schedule& schedule, HostId self);

// Puts a Schedule together.
class Builder {
 public:
  Builder(HostId self, int slot_bytes, Stripes stripes)
      : self_(self), slot_bytes_(slot_bytes), stripes_(std::move(stripes)) {}

  // Adds one lane's streams to a schedule that is to grow, and has those of the lanes before it.
  // No other lane exists as far as this builder's user can tell.
  Builder(HostId self, int slot_bytes, Schedule so_far, int lane, int lanes)
      : self_(self),
        slot_bytes_(slot_bytes),
        schedule_(std::move(so_far)),
        own_lane_(static_cast<uint8_t>(lane)),
        ordinal_step_(static_cast<uint8_t>(lanes)) {}

  int slot_bytes() const { return slot_bytes_; }

  // The nth outlet from one host to another meets the nth inlet there from here.
  Outlet outlet_to(HostId peer) { return {next_channel(outlets_to_, peer)}; }
  Inlet inlet_from(HostId peer) { return {next_channel(inlets_from_, peer)}; }
  Inlet inlet_from(HostId peer, const char* phase) {
    Inlet inlet = inlet_from(peer);
    inlet.phase = phase;
    return inlet;
  }
  Inlet local_work() { return inlet_from(self_); }

  // These enter the schedule at once, with Stream::grows. The caller answers for their ordinals.
  Outlet growing_outlet_to(HostId peer, uint16_t ordinal, uint16_t precedence);
  Inlet growing_inlet_from(HostId peer, uint16_t ordinal, const char* phase);
  void let_grow(Inlet& inlet);

  int lanes() const { return stripes_.lanes; }
  const Stripes& stripes() const { return stripes_; }

  // In place of even stripes. Returns the lane of this one, which follows the last.
  int add_stripe_until(uint64_t end) {
    stripes_.ends.push_back(end);
    return stripes_.lane_of(end - 1);
  }

  // Stream::epoch, for the streams that begin from here on.
  void advance_to_epoch(size_t epoch) { epoch_ = std::max(epoch_, static_cast<uint8_t>(epoch)); }
  void set_sponsor(HostId sponsor) { schedule_.sponsor = sponsor; }
  void note_that_all_need_tokens_so_far() {
    schedule_.tokens_that_all_need = static_cast<int>(schedule_.incoming.size());
  }

  // For a plan whose sizes only the two ends of each stream know. It gives each a lane by itself,
  // and the stripes that this returns are not applied.
  Stripes plan_by_pairs() {
    schedule_.has_pair_counts = true;
    return std::exchange(stripes_, {});
  }

  // Whether any bytes have been planned to go there, or to come from there.
  bool sends_to(HostId peer) const { return has_stream_with(outgoing_index_, peer); }
  bool receives_from(HostId peer) const { return has_stream_with(incoming_index_, peer); }

  // Gates that open as each stream from another host to the first lane begins.
  std::vector<Gate> first_bytes_from_peers() const;

  // Range::turn, for what is sent from here on.
  void set_turn(int turn) {
    schedule_.has_turns = true;
    turn_ = static_cast<uint16_t>(turn);
  }
  void expect_incast() { schedule_.is_incast = true; }

  // `origin` says which bytes these are, as for Stream::append. Ranges that wait for one another
  // must agree on it, and other local work needs none.
  void add(Outlet& outlet, Range range, uint64_t origin) {
    range.turn = turn_;
    append(schedule_.outgoing, outgoing_index_, origins_.outgoing, outlet, range, origin);
    if (is_extending_ && range.length > 0) changed_.outgoing.push_back(outlet.index);
  }

  // Returns the gate that opens as the range is written.
  Gate add(Inlet& inlet, const Range& range, uint64_t origin = 0, Terms terms = {});

  // For so many bytes of the tensor. No two calls give the same memory.
  Place allocate_scratch(uint64_t bytes, unsigned widening = 0);

  // Where MemoryStorage expects them, and so before any other scratch.
  void allocate_guard_bytes(uint64_t elements);

  Result<Schedule> finish() &&;

  // For a schedule of one lane that is to grow. The builder is then good only for extend(), in
  // which `plan` may add streams that grow, add ranges to them, or cut one short, but must allocate
  // no scratch. Lanes take the indices that come after those of the `whole` schedule in turn.
  Result<Schedule> finish_for_now();
  void append_after(const Schedule& whole);
  ChangedStreams extend(Schedule& schedule, const std::function<void()>& plan);
  void cut_short(const Inlet& inlet, size_t ranges);
  const Schedule& schedule() const { return schedule_; }
  const ChangedStreams& changed() const { return changed_; }  // So far, and with repeats.

 private:
  using StreamIndex = std::map<std::pair<HostId, uint16_t>, int>;

  Channel next_channel(std::map<HostId, uint16_t>& counts, HostId peer) const {
    return {.peer = peer,
            .ordinal = static_cast<uint16_t>(counts[peer]++ * ordinal_step_ + own_lane_),
            .lane = own_lane_};
  }
  static bool has_stream_with(const StreamIndex& index, HostId peer) {
    const auto first = index.lower_bound({peer, 0});
    return first != index.end() && first->first.first == peer;
  }
  Result<Schedule> take_schedule();
  Stream stream_for(const Channel& channel) const;
  void enter(std::vector<Stream>& streams, StreamIndex& index, Channel& channel) const;
  Stream& enter_to_grow(std::vector<Stream>& streams, int& next_index, std::vector<int>& changed,
                        Channel& channel) const;
  uint64_t append(std::vector<Stream>& streams, StreamIndex& index, Origins::OfStreams& origins,
                  Channel& channel, const Range& range, uint64_t origin) const;

  HostId self_;
  int slot_bytes_;
  Stripes stripes_;
  Schedule schedule_;
  uint8_t own_lane_ = 0;
  uint8_t ordinal_step_ = 1;
  Origins origins_;  // Kept only if there are lanes to slice it among.
  std::map<HostId, uint16_t> outlets_to_;
  std::map<HostId, uint16_t> inlets_from_;
  StreamIndex outgoing_index_;
  StreamIndex incoming_index_;
  ChangedStreams changed_;  // In extend().
  int next_incoming_ = 0;   // Likewise.
  int next_outgoing_ = 0;
  bool is_extending_ = false;
  uint16_t turn_ = 0;
  uint8_t epoch_ = 0;
  bool has_guard_bits_ = false;
};

}  // namespace weft
