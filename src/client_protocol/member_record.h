#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "core/membership/call.h"
#include "core/membership/vote_record.h"

namespace weft::clients {

// By the library, for a group that makes steps. If that fails, the daemon votes with this at once:
// the rank may be computing, or in another group where it waits for one that waits for the vote.
struct StandingCall {
  std::atomic<uint64_t> held;
  std::atomic<uint32_t> timeout_ms;              // 0 while there is none.
  std::atomic<uint32_t> unreachable_timeout_ms;  // Or 0. It holds for the rank's own calls too.
  std::atomic<uint64_t> is_made;                 // By the daemon, before it reads `held`.
};

// What a rank's memory holds about one of its groups. It so outlives a daemon, and dies with the
// rank. All zeros at first. The daemon believes nothing in it that could harm any other group.
struct MemberRecord {
  static size_t bytes_for(const Roster& roster) {
    const size_t words = peer_words(roster) + membership::VoteRecord::words_for(roster);
    return words * sizeof(uint64_t) + sizeof(StandingCall);
  }

  // `memory` has that many bytes, and is aligned for words.
  static MemberRecord in(std::byte* memory, const Roster& roster, int rank, Incarnation own) {
    const std::span peers(reinterpret_cast<uint64_t*>(memory), peer_words(roster));
    const std::span votes(peers.data() + peers.size(), membership::VoteRecord::words_for(roster));
    return {{{rank, own, peers}, votes},
            reinterpret_cast<StandingCall*>(votes.data() + votes.size())};
  }

  membership::LocalRank voter;
  StandingCall* standing_call = nullptr;
};

}  // namespace weft::clients
