#include "core/membership/proposer.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace weft::membership {

using Kind = Message::Kind;

Proposer::Proposer(const Terms& terms, Ballot ballot)
    : terms_(terms), ballot_(ballot), voters_(terms.members), awaited_(terms.members) {}

template <typename Predicate>
bool Proposer::majority(Predicate counts) const {
  Tally tally;
  for (int member = 0; member < terms_.members; ++member) {
    if (counts(voters_[member])) tally.add(static_cast<Member>(member));
  }
  return tally.is_majority_of(terms_.members);
}

Message Proposer::question_for(Member member) const {
  const bool preparing = question_ == Kind::kPrepare;
  return {.kind = question_,
          .ballot = ballot_,
          .proposal = preparing ? Proposal{} : proposal_,
          .has_quorum = can_succeed_,
          .full_size = preparing && voters_[member].answer < Answer::kPromised};
}

std::optional<Outgoing> Proposer::transmit() {
  while (next_to_ask_ < terms_.members) {
    const auto member = static_cast<Member>(next_to_ask_++);
    if (member != terms_.self) return Outgoing{member, question_for(member)};
  }
  return std::nullopt;
}

void Proposer::receive(Member from, const Message& answer) {
  if (answer.ballot != ballot_ || question_ == Kind::kDecided) return;
  Voter& voter = voters_[from];
  const bool was_awaited = is_awaited(voter);
  voter.heard_in = ended_rounds_ + 1;
  if (answer.kind == Kind::kGone) voter.answer = Answer::kGone;

  if (question_ == Kind::kAccept) {
    if (answer.kind != Kind::kAccepted || voter.answer >= Answer::kAccepted) return;
    voter.answer = Answer::kAccepted;
    acceptances_.add(from);
    if (acceptances_.is_majority_of(terms_.members)) ask_all(Kind::kDecided);
    return;
  }

  if (answer.kind == Kind::kWait) voter.answer = std::max(voter.answer, Answer::kWait);
  if (answer.kind == Kind::kPromise) {
    voter.answer = std::max(voter.answer, Answer::kPromised);
    voter.held = answer.held;
    if (answer.proposal.ballot > proposal_.ballot) proposal_ = answer.proposal;
  }
  awaited_ += int{is_awaited(voter)} - int{was_awaited};
  if (was_awaited && awaited_ == 0) propose_if_ready();
}

void Proposer::announce(const Proposal& decided) {
  proposal_ = decided;
  ask_all(Kind::kDecided);
}

void Proposer::end_round() {
  if (next_to_ask_ < terms_.members) return;
  ++ended_rounds_;
  const auto answers = [&](const Voter& voter) {
    return voter.answer != Answer::kGone && voter.heard_in > 0 &&
           ended_rounds_ - voter.heard_in < kRecentRounds;
  };
  if (!majority(answers)) last_round_without_quorum_ = ended_rounds_;
  can_succeed_ = majority([&](const Voter& voter) { return answers(voter) && !is_late(voter); });
  ask_all(question_);
  if (question_ != Kind::kPrepare) return;
  awaited_ = std::ranges::count_if(voters_, [&](const Voter& voter) { return is_awaited(voter); });
  propose_if_ready();
}

// Rounds without a quorum do not count: the proposer may be the one that was cut off, and when that
// heals it must not leave out whoever answers just after the majority.
bool Proposer::is_silent(const Voter& voter) const {
  return ended_rounds_ - std::max(voter.heard_in, last_round_without_quorum_) >=
         terms_.silent_rounds;
}

bool Proposer::is_late(const Voter& voter) const {
  return voter.answer == Answer::kWait &&
         ended_rounds_ - last_round_without_quorum_ >= terms_.late_rounds;
}

bool Proposer::is_awaited(const Voter& voter) const {
  return voter.answer < Answer::kPromised && !is_silent(voter) && !is_late(voter);
}

void Proposer::propose_if_ready() {
  const auto promised = [](const Voter& voter) { return voter.answer == Answer::kPromised; };
  const auto stays = [&](const Voter& voter) { return promised(voter) && !is_silent(voter); };
  if (proposal_.exists()) {
    // It may have been decided, so it stands even if it names hosts that have died since.
    if (!majority(promised)) return;
  } else {
    if (awaited_ > 0 || !majority(stays)) return;
    Successor successor{.least_held = std::numeric_limits<uint64_t>::max()};
    for (int member = 0; member < terms_.members; ++member) {
      if (stays(voters_[member])) {
        successor.least_held = std::min(successor.least_held, voters_[member].held);
      } else {
        successor.lost.push_back(static_cast<Member>(member));
      }
    }
    proposal_.successor = std::move(successor);
  }
  proposal_.ballot = ballot_;
  ask_all(Kind::kAccept);
}

void Proposer::ask_all(Kind question) {
  question_ = question;
  next_to_ask_ = 0;
}

}  // namespace weft::membership
