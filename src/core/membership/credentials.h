#pragma once

#include <algorithm>
#include <cstdint>

#include "core/collective/rank_records.h"
#include "core/collective/roster.h"

// What a host's messages in a vote show of who sends them: see Heading::roll.
//
// That is the digest of the roll, if its ranks have read one. Otherwise it is the name of one of
// them. A process that has joined under an old group id is so kept out by every host that knew its
// predecessor, and ranks that lose a host before they have met can still vote.
namespace weft::membership {

// Digests are odd.
inline bool is_name(uint64_t credential) {
  return credential != 0 && credential % 2 == 0;
}

// Half of it stands for the roster, and half for the rank.
inline uint64_t name_of(Incarnation rank, const Roster& roster) {
  return (roster.hash() | uint64_t{1} << 32) >> 32 << 32 | (rank & (UINT32_MAX - 1));
}

inline bool is_of_roster(uint64_t name, const Roster& roster) {
  return name >> 32 == name_of(0, roster) >> 32;
}

// False if `reader` knows all the ranks of that member, and none has this name in any group.
inline bool may_be_on(int member, uint64_t name, const RankRecord& reader, const Roster& roster) {
  return std::ranges::any_of(roster.ranks_of(member), [&](int rank) {
    const Incarnation known = incarnation_known_to(reader, roster, rank);
    return known == 0 || static_cast<uint32_t>(name_of(known, roster) ^ name) == 0;
  });
}

}  // namespace weft::membership
