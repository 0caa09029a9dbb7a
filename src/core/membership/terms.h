#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/random.h"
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

  // The member that the group's failure blames here. That is a guess, so it only shortens the wait
  // for the one that is named most often.
  Member suspect = kNobody;
  int64_t suspect_rounds = INT64_MAX;

  // Of the vote that made this group. If the job has come no further since, and all still answer,
  // then two hosts may have lost only each other, and that suspect is left out.
  std::optional<uint64_t> parents_held;

  // Until this member goes on without newcomers that it lacks. If it has, so many ranks are left.
  int64_t newcomer_rounds = INT64_MAX;
  uint16_t ranks_staying = 0;

  int new_hosts = 0;  // Those of the newcomers that are no members.
  std::vector<Newcomer> newcomers;

  uint64_t digest_of_newcomers() const {
    uint64_t digest = 0;
    for (const auto& [host, incarnation] : newcomers) digest = mix(mix(digest, host), incarnation);
    return digest;
  }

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

// Of any set of members and the rest, exactly one is a majority.
inline bool leaves_majority(std::span<const Member> lost, int members) {
  Tally tally;
  for (const Member member : lost) tally.add(member);
  return !tally.is_majority_of(members);
}

}  // namespace weft::membership
