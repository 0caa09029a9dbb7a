#pragma once

#include <compare>
#include <cstdint>
#include <vector>

namespace weft::membership {

// A host of a group, numbered as in its Roster.
using Member = uint16_t;

// What the members of a failed group agree on.
struct Successor {
  std::vector<Member> lost;  // Rising. All others stay, in their old order.
  uint64_t least_held = 0;   // The least of the numbers that those who stay gave.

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

struct Message {
  enum class Kind : uint8_t {
    kPrepare,   // Asks for a promise to take part in no lower ballot.
    kPromise,   // Gives it, with `held` and the last `proposal` that the member accepted.
    kWait,      // The member's ranks have yet to call, or it has promised a higher ballot.
    kGone,      // The member has lost a rank, and will never vote again.
    kAccept,    // Asks to accept `proposal`.
    kAccepted,  // Has done so.
    kDecided,   // A majority has accepted `proposal`.
  };

  Kind kind = Kind::kPrepare;
  Ballot ballot;
  Proposal proposal;
  uint64_t held = 0;

  // The proposer has lately heard from a majority that may yet vote, so nobody need take over.
  bool has_quorum = false;

  // To be padded to a full packet. A host that gets only small packets through cannot take part in
  // a collective, and must not be kept because it can vote.
  bool full_size = false;

  auto operator<=>(const Message&) const = default;
};

struct Outgoing {
  Member to = 0;
  Message message;
};

}  // namespace weft::membership
