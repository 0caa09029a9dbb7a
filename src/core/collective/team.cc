#include "core/collective/team.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/rounding.h"

namespace weft {

Team::Team(const Roster& roster, std::vector<int> members, HostId self)
    : roster_(roster),
      members_(std::move(members)),
      own_position_(position_of(roster.member_at(self))) {}

Team Team::in_rank_order(const Roster& roster, HostId self) {
  std::vector<int> members(roster.members());
  std::iota(members.begin(), members.end(), 0);
  return {roster, std::move(members), self};
}

Team Team::in_leaf_order(const Roster& roster, HostId self) {
  std::vector<int> members;
  for (const std::vector<int>& leaf : roster.by_leaf()) {
    members.insert(members.end(), leaf.begin(), leaf.end());
  }
  return {roster, std::move(members), self};
}

Team Team::of_leaf(const Roster& roster, HostId self) {
  const size_t width = roster.by_leaf().front().size();
  return {roster, roster.by_leaf()[in_leaf_order(roster, self).own_position() / width], self};
}

Team Team::of_column(const Roster& roster, HostId self) {
  const int place = of_leaf(roster, self).own_position();
  std::vector<int> members;
  for (const std::vector<int>& leaf : roster.by_leaf()) members.push_back(leaf[place]);
  return {roster, std::move(members), self};
}

Team Team::one_in(int step) const {
  std::vector<int> members;
  for (int position = 0; position < size(); position += step) members.push_back(member(position));
  return {roster_, std::move(members), host(own_position_)};
}

int Team::position_of(int member) const {
  const auto found = std::ranges::find(members_, member);
  WEFT_CHECK(found != members_.end());
  return static_cast<int>(found - members_.begin());
}

uint64_t block_start(Extent whole, int block, int blocks, int slot_bytes) {
  const uint64_t slots = divide_up(whole.length, slot_bytes);
  return whole.offset + std::min(whole.length, slots * block / blocks * slot_bytes);
}

Partition in_whole_slots(Extent whole, int blocks, int slot_bytes) {
  return [=](int first, int count) {
    Extents extents;
    first = (first % blocks + blocks) % blocks;
    while (count > 0) {
      const int before_the_end = std::min(count, blocks - first);
      const uint64_t start = block_start(whole, first, blocks, slot_bytes);
      const uint64_t end = block_start(whole, first + before_the_end, blocks, slot_bytes);
      if (end > start) extents.push_back({start, end - start});
      first = 0;
      count -= before_the_end;
    }
    return extents;
  };
}

}  // namespace weft
