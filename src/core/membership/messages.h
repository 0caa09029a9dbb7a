#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/transport/participants.h"

namespace weft::membership {

// A host of a group, numbered as in its Roster.
using Member = uint16_t;
inline constexpr Member kNobody = UINT16_MAX;

// A rank that joins a group's successor, and must do so with this incarnation.
struct Newcomer {
  HostId host = 0;
  Incarnation incarnation = 0;

  auto operator<=>(const Newcomer&) const = default;
};

// A member that stays without its newcomers, since one of them has never joined.
struct Trim {
  Member member = 0;
  uint16_t ranks_staying = 0;  // Its first so many.

  auto operator<=>(const Trim&) const = default;
};

// What the members of a group agree on.
struct Successor {
  std::vector<Member> lost;  // Rising. All others stay, in their old order.
  uint64_t least_held = 0;   // The least of the numbers that those who stay gave.
  std::vector<Newcomer> newcomers;
  std::vector<Trim> trims;  // Rising. Never beside newcomers.

  bool keeps(int member) const { return !std::ranges::binary_search(lost, member); }
  bool keeps_all() const { return lost.empty() && trims.empty(); }
  auto operator<=>(const Successor&) const = default;
};

// One member's attempt to get a successor decided. The default is below every real ballot.
struct Ballot {
  uint32_t number = 0;
  Member proposer = 0;

  // Of two that begin at once the earlier member's wins, as it would have if it had begun in turn.
  std::strong_ordering operator<=>(const Ballot& other) const {
    return number != other.number ? number <=> other.number : other.proposer <=> proposer;
  }
  bool operator==(const Ballot&) const = default;
};

struct Proposal {
  Ballot ballot;
  Successor successor;

  bool exists() const { return ballot.number > 0; }
  auto operator<=>(const Proposal&) const = default;
};

// Members that a majority, which was ready to go on, has been waiting for. Every member keeps it,
// so that no new proposer and no brief loss of the majority starts that wait again.
struct Absence {
  std::vector<Member> members;  // Rising.
  uint32_t rounds = 0;
  bool is_silent = false;  // None of them has answered in all that time.

  bool exists() const { return rounds > 0; }
  bool is_among(int group) const { return members.empty() || members.back() < group; }
  auto operator<=>(const Absence&) const = default;
};

struct Message {
  enum class Kind : uint8_t {
    kPrepare,   // Asks for a promise to take part in no lower ballot.
    kPromise,   // Gives it, with `held` and the last `proposal` that the member accepted.
    kWait,      // The member's ranks have yet to call, or it has promised a higher ballot.
    kGone,      // The member has lost a rank, and will never vote again.
    kAccept,    // Asks to accept `proposal`.
    kAccepted,  // Has done so.
    kDecided,   // A majority has accepted `proposal`.
    kOutdated,  // The group's successor has one of its own, so whoever still asks is out.

    // These are no part of a vote.
    kSearch,   // Has a host look for `rank`, whose incarnation is `held`.
    kUnknown,  // It has never heard of that rank.
    kPing,
    kPong,
    kKnown,       // To a search: the rank is there, or is late, or has been found gone.
    kAskOutcome,  // Of the group's collective number `held`.
    kSucceeded,   // It has, on the sender.
  };

  Kind kind = Kind::kPrepare;
  Ballot ballot;
  Proposal proposal;
  uint64_t held = 0;         // In a question, the asker's VoteRecord::generation().
  Member suspect = kNobody;  // In a promise: as in the sender's Terms. See refusal() too.
  uint64_t newcomers = 0;    // In a question too: the digest of those in its Terms.

  // The proposer has lately heard from a majority that may yet vote, so nobody need take over.
  bool has_quorum = false;

  // To be padded to a full packet. A host that gets only small packets through cannot take part in
  // a collective, and must not be kept because it can vote.
  bool full_size = false;

  Absence absence;  // In a prepare, which has no proposal.

  uint16_t ranks_staying = 0;  // In a promise: as in the sender's Terms.
  int rank = 0;

  bool is_check() const { return kind >= Kind::kSearch; }
  bool is_question() const { return kind == Kind::kPrepare || kind == Kind::kAccept; }

  // An answer that is no vote, if any answer is due.
  std::optional<Message> reply(Kind answer) const {
    return is_question() ? std::optional(Message{.kind = answer, .ballot = ballot}) : std::nullopt;
  }

  // For an asker that has no part in this group, under whatever number.
  std::optional<Message> refusal() const {
    std::optional<Message> answer = reply(Kind::kOutdated);
    if (answer) answer->suspect = 0;
    return answer;
  }
  bool is_refusal() const { return kind == Kind::kOutdated && suspect != kNobody; }

  auto operator<=>(const Message&) const = default;
};

struct Outgoing {
  Member to = 0;
  Message message;
  bool is_repeat = false;  // The member has left the last few rounds unanswered.
};

}  // namespace weft::membership
