#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "core/collective/collective.h"
#include "core/collective/team.h"

// The sizes of the ranks' parts in a collective, even or not.

namespace weft {

// Leaves room for scratch, and for streams twice as long, in the offset of a Place or a Gate.
inline constexpr uint64_t kMostBufferBytes = uint64_t{1} << 42;

// Where each rank's part lies in the whole tensor of an all-gather or a reduce-scatter.
class Parts {
 public:
  Parts(const Collective& collective, const Roster& roster);

  Extent of(int rank) const { return {start_of(rank), start_of(rank + 1) - start_of(rank)}; }
  uint64_t total_bytes() const { return start_of(roster_.ranks()); }
  uint64_t largest_bytes() const { return largest_bytes_; }

  // A block is the parts of one member's ranks. The result refers to this and to the team.
  Partition by_hosts(const Team& team) const;

 private:
  uint64_t start_of(int rank) const {
    return starts_.empty() ? rank * largest_bytes_ : starts_[rank];
  }

  const Roster& roster_;
  uint64_t largest_bytes_ = 0;
  std::vector<uint64_t> starts_;  // Only if the parts differ.
};

constexpr bool has_pair_counts(CollectiveKind kind) {
  using enum CollectiveKind;
  return kind == kUnevenAllToAll || kind == kUnevenGather || kind == kUnevenScatter;
}

// In such a collective, each of some ranks in a row has a part for each of some others.
struct Ranks {
  int first = 0;
  int size = 0;

  bool contains(int rank) const { return rank >= first && rank - size < first; }
};
Ranks senders_in(const Collective& collective, const Roster& roster);
Ranks receivers_in(const Collective& collective, const Roster& roster);

// A part's elements, as its sender has given them, and as its receiver has.
uint64_t count_sent(const Collective& collective, int sender, int receiver);
uint64_t count_received(const Collective& collective, int sender, int receiver);

// UINT64_MAX if it would overflow.
uint64_t sum_of(std::span<const uint64_t> counts);

// For validate(), once the kind, the element and the root are known to be valid.
Status validate_counts(const Collective& collective, const Roster& roster);

// Compares the counts of a host's own ranks. The ends of each stream compare the rest.
Status check_pairs_within(HostId host, const Collective& collective, const Roster& roster);

// All the lists of one rank's call, end to end. Unpacking fails if they have other lengths than the
// rest of the collective calls for, which may hold any bits.
std::vector<uint64_t> pack_counts(const Collective& collective);
bool unpack_counts(std::span<const std::byte> packed, const Roster& roster, int rank,
                   Collective& collective);

}  // namespace weft
