#pragma once

#include <cstdint>
#include <map>

#include "core/transport/schedule.h"

namespace weft {

inline Place input_at(uint64_t offset, uint64_t rank = Place::kEveryRank) {
  return Place{.offset = offset, .rank = rank, .buffer = Buffer::kInput};
}

inline Place output_at(uint64_t offset, uint64_t rank = Place::kEveryRank) {
  return Place{.offset = offset, .rank = rank, .buffer = Buffer::kOutput};
}

// One end of a stream that is being planned: an outlet sends, and an inlet receives. It enters the
// schedule with its first byte, so an algorithm need not care whether it has anything to move.
struct Channel {
  HostId peer = 0;
  uint16_t ordinal = 0;
  int index = -1;
};
struct Outlet : Channel {};
struct Inlet : Channel {};

// Puts a Schedule together.
class Builder {
 public:
  Builder(HostId self, int slot_bytes) : self_(self), slot_bytes_(slot_bytes) {}

  int slot_bytes() const { return slot_bytes_; }

  // The nth outlet from one host to another meets the nth inlet there from here.
  Outlet outlet_to(HostId peer) { return {{peer, outlets_to_[peer]++}}; }
  Inlet inlet_from(HostId peer) { return {{peer, inlets_from_[peer]++}}; }
  Inlet local_work() { return inlet_from(self_); }

  // `origin` says which bytes these are, as for Stream::append. Local work needs none.
  void add(Outlet& outlet, const Range& range, uint64_t origin) {
    append(schedule_.outgoing, outlet, range, origin);
  }

  // Returns the gate that opens as the range is written.
  Gate add(Inlet& inlet, const Range& range, uint64_t origin = 0);

  // Scratch is never used twice, so nothing in it can be overwritten too soon.
  Place allocate_scratch(uint64_t bytes);

  Schedule finish() &&;

 private:
  uint64_t append(std::vector<Stream>& streams, Channel& channel, const Range& range,
                  uint64_t origin) const;

  HostId self_;
  int slot_bytes_;
  Schedule schedule_;
  std::map<HostId, uint16_t> outlets_to_;
  std::map<HostId, uint16_t> inlets_from_;
};

}  // namespace weft
