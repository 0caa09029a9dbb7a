#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "core/collective/collective.h"
#include "core/transport/participants.h"

namespace weft {

// One local rank's incarnation, and the incarnations that it has seen of the other ranks.
struct RankRecord {
  int rank = 0;
  Incarnation incarnation = 0;
  std::span<uint64_t> peers;  // peer_words() of them, all zeros when the rank joins.
};

// A peer's word holds its incarnation, with the lowest bit given up to say that it knows ours.
inline constexpr uint64_t kKnowsUs = 1;

// A word for each host, since a collective is between hosts with all their ranks, and then one for
// each rank, since a send concerns only two.
inline size_t peer_words(const Roster& roster) {
  return roster.members() + roster.ranks();
}

// The Participants of one operation, kept in its ranks' memory. `ranks` are the local ones that
// take part, in rising order. `deliveries` has a word for each outgoing stream: zeros at the start,
// and left as they are to resume. Fails if one of the ranks remembers a predecessor of another.
// The result refers to `roster`.
Result<std::unique_ptr<Participants>> make_participants(const Collective& collective,
                                                        const Roster& roster,
                                                        std::span<const RankRecord> ranks,
                                                        std::span<uint64_t> deliveries);

// Has a rank remember everyone in the result of a roll call (opening.h). Fails if it remembers a
// predecessor of one of them.
Status read_roll(const Roster& roster, const RankRecord& reader, std::span<const std::byte> roll);

// What the roll call does for a group of several hosts. Once is enough, as for that.
bool recognize_one_another(const Roster& roster, std::span<const RankRecord> ranks);

// As read_roll() will recognize it, or 0 if the reader knows none.
Incarnation incarnation_known_to(const RankRecord& reader, const Roster& roster, int rank);

// Whether that rank has had a part in an operation with the reader, in this very group.
bool has_met(const RankRecord& reader, const Roster& roster, int rank);

// The same for all ranks that have read one roll, and 0 for one that has read none.
uint64_t digest_of_roll(const RankRecord& reader, const Roster& roster);

// read_roll() for a rank that remembers nobody yet, and has the roll from another group.
void copy_roll(const Roster& roster, const RankRecord& heir, std::span<const Incarnation> roll);

}  // namespace weft
