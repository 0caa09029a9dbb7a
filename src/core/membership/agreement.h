#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "core/base/time.h"
#include "core/membership/messages.h"
#include "core/membership/proposer.h"
#include "core/membership/terms.h"

namespace weft::membership {

// All that a member must remember across a restart of its daemon.
struct Vote {
  Ballot promised;
  Proposal accepted;
  bool decided = false;
  Absence absence;  // As the last prepare had it, until a proposal is accepted.

  auto operator<=>(const Vote&) const = default;
};

// One member's part in choosing a group's only successor, by single-decree Paxos among its hosts.
// No loss, delay, repeat, restart or clock can give two members different successors. One is
// decided once a majority has called go_on(), and one of those can exchange packets with the rest.
//
// After each call the driver saves vote(), if it has changed, before any message leaves. A host
// that has lost its saved vote must withdraw() before anything else.
class Agreement {
 public:
  explicit Agreement(const Terms& terms, Vote saved = {});

  // All of this host's ranks want to go on. Only the first call counts, and after a restart the
  // driver must repeat it with the same number.
  void go_on(uint64_t held, Instant now);

  // This host has lost a rank. It says so when asked, so that nobody waits for it.
  void withdraw();

  // Returns the answer to the sender, if one is due.
  std::optional<Message> receive(Member from, const Message& message, Instant now);

  // The next message that is no answer. Call it until there is none, as the link allows.
  std::optional<Outgoing> transmit();

  // When to call wake().
  Instant deadline() const { return deadline_; }
  void wake(Instant now);

  bool is_proposing() const { return proposer_.has_value(); }
  const Vote& vote() const { return vote_; }

  // Null until it is known here. It may list this very member as lost.
  const Successor* successor() const { return vote_.decided ? &vote_.accepted.successor : nullptr; }

  auto operator<=>(const Agreement&) const = default;

 private:
  enum class Ranks : uint8_t { kAwaited, kGoingOn, kLost };

  std::optional<Message> answer(const Message& question);
  void follow(const Message& question, Instant now);
  void wait_for_a_proposer(Instant now);
  void ask_self();
  bool may_propose() const { return ranks_ == Ranks::kGoingOn && !vote_.decided; }

  Terms terms_;
  Vote vote_;
  Ranks ranks_ = Ranks::kAwaited;
  uint64_t held_ = 0;
  std::optional<Proposer> proposer_;
  int64_t own_ballots_ = 0;
  Instant deadline_ = kNever;
};

}  // namespace weft::membership
