// The part of rank_records.h that the client library links too. It needs nothing of the transport.

#include <algorithm>
#include <atomic>

#include "core/base/random.h"
#include "core/collective/rank_records.h"

namespace weft {

Incarnation incarnation_known_to(const RankRecord& reader, const Roster& roster, int rank) {
  if (rank == reader.rank) return reader.incarnation;
  return std::atomic_ref(reader.peers[roster.members() + rank]) & ~kKnowsUs;
}

uint64_t digest_of_roll(const RankRecord& reader, const Roster& roster) {
  uint64_t digest = roster.hash();
  for (uint64_t& word : reader.peers.subspan(roster.members(), roster.ranks())) {
    const Incarnation known = std::atomic_ref(word) & ~kKnowsUs;
    if (known == 0) return 0;
    digest = mix(digest ^ known);
  }
  return digest | 1;
}

void copy_roll(const Roster& roster, const RankRecord& heir, std::span<const Incarnation> roll) {
  WEFT_CHECK(std::ssize(roll) == roster.ranks());
  std::ranges::transform(roll, heir.peers.begin() + roster.members(),
                         [](Incarnation each) { return each & ~kKnowsUs; });
}

}  // namespace weft
