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

// Hosts that run one algorithm together, each with a position in a circle.
class Team {
 public:
  Team(const Roster& roster, std::vector<int> members, HostId self);

  static Team in_rank_order(const Roster& roster, HostId self);

  // Neighbours share a leaf wherever they can.
  static Team in_leaf_order(const Roster& roster, HostId self);

  // Where all leaves have as many hosts: those of this host's leaf, and those that have its place
  // in each.
  static Team of_leaf(const Roster& roster, HostId self);
  static Team of_column(const Roster& roster, HostId self);

  // Positions 0, `step`, 2 `step` and so on. This host's must be among them.
  Team one_in(int step) const;

  int size() const { return static_cast<int>(members_.size()); }
  int own_position() const { return own_position_; }
  int position_of(int member) const;

  // Positions wrap around, so any number is valid.
  int wrap(int position) const { return (position % size() + size()) % size(); }
  int member(int position) const { return members_[wrap(position)]; }
  HostId host(int position) const { return roster_.hosts()[member(position)]; }

 private:
  const Roster& roster_;
  std::vector<int> members_;
  int own_position_;
};

// Divides a tensor into blocks, one for each position of a team. Returns `count` blocks from
// `first` on, wrapping around.
using Partition = std::function<Extents(int first, int count)>;

// Where block `block` of `blocks` starts. Blocks are whole slots, so that packets are full and the
// two ends of a stream may cut it differently; those of a short tensor may therefore be empty.
uint64_t block_start(Extent whole, int block, int blocks, int slot_bytes);

Partition in_whole_slots(Extent whole, int blocks, int slot_bytes);

}  // namespace weft
