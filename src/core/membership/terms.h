#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "core/base/time.h"
#include "core/membership/messages.h"

namespace weft::membership {

// So many rounds without an answer can still be bad luck with lost packets.
inline constexpr int64_t kRecentRounds = 3;

// The group as one member sees it, and how long that member waits for the others.
//
// Waits are counted in rounds, in each of which a proposer asks every member once. So the time for
// which the proposer itself was frozen, or could not send, is held against nobody.
struct Terms {
  int members = 1;
  Member self = 0;
  Duration period{};          // Of a round: a round trip, and a full packet to every member.
  int64_t silent_rounds = 1;  // Until a member that does not answer is left out.
  int64_t late_rounds = 1;    // Until one that answers only "wait" is.

  int64_t rounds_in(Duration wait) const { return std::max(kRecentRounds, wait / period) + 1; }

  auto operator<=>(const Terms&) const = default;
};

// Counts distinct members. Any two majorities share one, because the first member breaks a tie.
// Members that are known to be gone stay in the total, since they may have voted before they went.
class Tally {
 public:
  void add(Member member) { weight_ += member == 0 ? 3 : 2; }
  bool is_majority_of(int members) const { return weight_ > members; }

  auto operator<=>(const Tally&) const = default;

 private:
  int weight_ = 0;
};

}  // namespace weft::membership
