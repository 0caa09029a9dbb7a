#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/membership/messages.h"
#include "core/membership/terms.h"

namespace weft::membership {

// Runs one ballot: gathers promises, chooses a successor, and counts who accepts it. It treats its
// own member like any other, but leaves it out of transmit().
class Proposer {
 public:
  Proposer(const Terms& terms, Ballot ballot, Absence absence);

  Ballot ballot() const { return ballot_; }

  // What the ballot now asks of a member, or tells it.
  Message question_for(Member member) const;

  // The next message of this round, if any is left.
  std::optional<Outgoing> transmit();

  void receive(Member from, const Message& answer);

  // Another ballot has been decided. Those who follow this one may have missed that too.
  void announce(const Proposal& decided);

  // Begins the next round, unless part of this one has yet to leave.
  void end_round();

  auto operator<=>(const Proposer&) const = default;

 private:
  enum class Answer : uint8_t { kNone, kWait, kPromised, kAccepted, kGone };

  struct Voter {
    Answer answer = Answer::kNone;  // The furthest so far, since answers can overtake each other.
    int64_t heard_in = 0;           // A round, or 0 for never.
    uint64_t held = 0;
    Member suspect = kNobody;
    uint16_t ranks_staying = 0;
    bool welcomes = false;    // It names the same newcomers as the proposer.
    bool is_overdue = false;  // Its absence has lasted as long as any wait.

    auto operator<=>(const Voter&) const = default;
  };

  bool is_silent(const Voter& voter) const;
  bool is_late(const Voter& voter) const;
  bool stays(const Voter& voter) const;
  bool is_awaited(const Voter& voter) const;
  Member most_suspected() const;
  Successor choose() const;
  void count_absence();
  void propose_if_ready();
  void ask_all(Message::Kind question);

  template <typename Predicate>
  bool majority(Predicate counts) const;

  Terms terms_;
  Ballot ballot_;
  Absence absence_;
  std::vector<Voter> voters_;
  Message::Kind question_ = Message::Kind::kPrepare;
  Proposal proposal_;  // While preparing, the latest that any promise has shown.
  Tally acceptances_;
  int64_t awaited_;  // Kept so that an answer costs no pass over all voters.
  int64_t ended_rounds_ = 0;
  int64_t last_round_without_quorum_ = 0;
  bool can_succeed_ = false;  // As of the last round's end.
  Member suspect_ = kNobody;  // Likewise.
  int next_to_ask_ = 0;
};

}  // namespace weft::membership
