#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "core/collective/builder.h"
#include "core/collective/chooser.h"
#include "core/collective/team.h"

namespace weft {

// What a reduction leads to.
enum class Outcome : uint8_t { kPartial, kResult };

// Follows one host's view of a tensor while an algorithm is planned: where the newest value of each
// byte will be, and behind which gate. Algorithms say only which extents go to whom; the places,
// the gates and the rules that make every range safe to redo are all here.
//
// An extent that is not made of whole slots must be named alike every time, by every host.
class Dataflow {
 public:
  struct Options {
    // Rounds of at most this size land in scratch and are reduced from there. That costs a
    // copy, but their sender need not first hear that this host is ready for them.
    LandingLimit landing;

    // Lets the first partial reduction of a byte wait where its result will go. The result cannot
    // come until everyone who needed that partial has saved it, so it is never needed again.
    bool partials_in_output = false;

    // Of all that is not yet the result. Partials that are widened never wait in the output.
    unsigned widening = 0;
  };

  Dataflow(Builder& builder, Options options) : builder_(builder), options_(options) {}

  Builder& builder() { return builder_; }

  void hold(Extent extent, Place place, Gate gate = {});

  void send(Outlet& outlet, const Extents& extents);
  void receive_result(Inlet& inlet, const Extents& extents);
  void receive_and_reduce(Inlet& inlet, const Extents& extents, Outcome outcome);

  // Of the partials that are received from here on, and of their sums (guard_bits.h). Those must be
  // reduced as they arrive, with the input, and wait in the output.
  void set_guard_bits(unsigned received, unsigned kept) {
    arriving_.guard_bits = received;
    guard_bits_kept_ = kept;
  }

  // For hosts that each reduce what the others send, and must get the same bits: the operands keep
  // one order, in which `before_own` of the inlets' come before this host's. No host learns what
  // another has saved, so call set_aside() before sending.
  void receive_and_reduce_alike(std::span<Inlet> inlets, size_t before_own, Extent extent,
                                Outcome outcome);

  // Moves any partial out of the output.
  void set_aside(Extent extent);

  // What is held is the whole reduction: copies it to where it belongs, and returns its gate.
  Gate deliver(Inlet& local, Extent extent, Place to);

 private:
  struct Piece {
    Extent extent;
    Place place;
    Gate gate;

    Piece part(uint64_t start, uint64_t end) const;
  };

  std::vector<Piece> pieces_of(Extent extent) const;
  Range partial_range(Extent extent) const;
  Place scratch_for(Extent extent);
  void cut_at(uint64_t offset);
  Piece land(Inlet& inlet, Extent extent);
  Inlet& local_work_for(const Inlet& inlet);
  Place place_for(const Piece& own, Outcome outcome);
  void reduce(Inlet& inlet, const Piece& first, const Piece& second, Place to);

  Builder& builder_;
  Options options_;
  Place arriving_;
  unsigned guard_bits_kept_ = 0;
  std::map<uint64_t, Piece> pieces_;                         // By offset. They never overlap.
  std::map<std::pair<HostId, uint16_t>, Inlet> local_work_;  // By the inlet that feeds it.
};

}  // namespace weft
