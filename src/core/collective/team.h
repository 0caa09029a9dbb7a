#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "core/collective/roster.h"

namespace weft {

// A stretch of a tensor, in bytes.
struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t end() const { return offset + length; }
};
using Extents = std::vector<Extent>;

// Hosts that run one algorithm together, seated in a circle.
class Team {
 public:
  Team(const Roster& roster, std::vector<int> members, HostId self);

  static Team in_rank_order(const Roster& roster, HostId self);

  // Neighbours share a leaf wherever they can.
  static Team in_leaf_order(const Roster& roster, HostId self);

  int size() const { return static_cast<int>(members_.size()); }
  int own_seat() const { return own_seat_; }
  int seat_of(int member) const;

  // Any number names a seat: they go round.
  int wrap(int seat) const { return (seat % size() + size()) % size(); }
  int member(int seat) const { return members_[wrap(seat)]; }
  HostId host(int seat) const { return roster_.hosts()[member(seat)]; }

 private:
  const Roster& roster_;
  std::vector<int> members_;
  int own_seat_;
};

// Deals a tensor out in blocks, one for each seat of a team. Returns the `count` blocks from
// `first` on, going round.
using Partition = std::function<Extents(int first, int count)>;

// Where block `block` of `blocks` starts. Blocks are whole slots, so that packets are full and the
// two ends of a stream may cut it differently; those of a short tensor may therefore be empty.
uint64_t block_start(Extent whole, int block, int blocks, int slot_bytes);

Partition in_whole_slots(Extent whole, int blocks, int slot_bytes);

// The tensor has a part for each rank, and a block is the parts of one member's ranks.
Partition by_ranks(const Roster& roster, const Team& team, uint64_t part_bytes);

}  // namespace weft
