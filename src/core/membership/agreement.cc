#include "core/membership/agreement.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/check.h"
#include "core/base/random.h"

namespace weft::membership {

using Kind = Message::Kind;

Agreement::Agreement(const Terms& terms, Vote saved) : terms_(terms), vote_(std::move(saved)) {
  WEFT_CHECK(terms.self < terms.members && terms.period > 0s && terms.silent_rounds > 0);
}

void Agreement::go_on(uint64_t held, Instant now) {
  if (ranks_ != Ranks::kAwaited) return;
  ranks_ = Ranks::kGoingOn;
  held_ = held;
  const Member first = terms_.suspect == 0 && terms_.self > 0 ? 1 : 0;
  const bool follows = vote_.promised.number > 0 && vote_.promised.proposer != terms_.self;
  if (terms_.self == first && !follows) {
    wake(now);
  } else {
    wait_for_a_proposer(now);
  }
}

void Agreement::withdraw() {
  ranks_ = Ranks::kLost;
  if (!vote_.decided) proposer_.reset();  // Otherwise it may have others yet to tell.
  deadline_ = kNever;
}

std::optional<Message> Agreement::receive(Member from, const Message& message, Instant now) {
  if (from >= terms_.members || from == terms_.self) return std::nullopt;
  switch (message.kind) {
    case Kind::kPrepare:
    case Kind::kAccept:
      follow(message, now);
      return answer(message);
    case Kind::kDecided:
      if (proposer_ && !vote_.decided) proposer_->announce(message.proposal);
      return answer(message);
    case Kind::kOutdated:
      withdraw();
      break;
    case Kind::kSearch:
    case Kind::kUnknown:
    case Kind::kPing:
    case Kind::kPong:
    case Kind::kKnown:
    case Kind::kAskOutcome:
    case Kind::kSucceeded:
      break;
    case Kind::kPromise:
    case Kind::kWait:
    case Kind::kGone:
    case Kind::kAccepted:
      if (proposer_) {
        proposer_->receive(from, message);
        ask_self();
      }
  }
  return std::nullopt;
}

std::optional<Outgoing> Agreement::transmit() {
  return proposer_ ? proposer_->transmit() : std::nullopt;
}

void Agreement::wake(Instant now) {
  if (!may_propose()) return;
  deadline_ = now + terms_.period;
  if (proposer_) {
    proposer_->end_round();
  } else {
    // The member's own promise is saved, so no restart uses a ballot twice.
    proposer_.emplace(terms_, Ballot{vote_.promised.number + 1, terms_.self}, vote_.absence);
    ++own_ballots_;
  }
  ask_self();
}

// A ballot that is too low gets no refusal. A proposer that cannot hear its rival would answer one
// with a higher ballot, and the two would take turns for ever. It is told to wait, or it would
// leave this member out if the rival has died.
std::optional<Message> Agreement::answer(const Message& question) {
  if (question.kind == Kind::kDecided) {
    if (!vote_.decided) vote_ = {vote_.promised, question.proposal, true};
    deadline_ = kNever;
    return std::nullopt;
  }
  if (vote_.decided) return Message{.kind = Kind::kDecided, .proposal = vote_.accepted};
  if (ranks_ == Ranks::kLost) return question.reply(Kind::kGone);
  if (question.ballot < vote_.promised) {
    if (question.kind == Kind::kAccept) return std::nullopt;
    return Message{.kind = Kind::kWait, .ballot = question.ballot, .full_size = question.full_size};
  }

  vote_.promised = question.ballot;
  if (question.kind == Kind::kAccept) {
    // A rank that has not called may have given up its join. It can then join again, with no
    // memory of what its host accepted.
    if (ranks_ == Ranks::kAwaited) return question.reply(Kind::kWait);
    vote_ = {question.ballot, question.proposal};
    return Message{.kind = Kind::kAccepted, .ballot = question.ballot};
  }
  if (!vote_.accepted.exists() && question.absence.is_among(terms_.members)) {
    vote_.absence = question.absence;
  }
  if (ranks_ == Ranks::kAwaited) return question.reply(Kind::kWait);
  return Message{.kind = Kind::kPromise,
                 .ballot = question.ballot,
                 .proposal = vote_.accepted,
                 .held = held_,
                 .suspect = terms_.suspect,
                 .newcomers = terms_.digest_of_newcomers(),
                 .full_size = question.full_size,
                 .ranks_staying = terms_.ranks_staying};
}

// A proposer that can send but not hear has no quorum, and so holds the others back only once.
void Agreement::follow(const Message& question, Instant now) {
  if (vote_.decided || question.ballot < vote_.promised) return;
  proposer_.reset();
  if (question.ballot > vote_.promised || question.has_quorum) wait_for_a_proposer(now);
}

// Each period doubles the number of members that may take over, so a dead rack at the head of the
// group costs a few periods. Each ballot of its own lengthens a member's wait, so rivals without a
// majority leave later members a turn, and a period that is too short for the network is outgrown.
// The wait is drawn, or rivals that cannot all hear each other could interrupt each other in step.
void Agreement::wait_for_a_proposer(Instant now) {
  if (!may_propose()) return;
  const uint64_t draw = mix(vote_.promised.number, terms_.self);
  const auto backoff = static_cast<int64_t>(1 + draw % std::max<int64_t>(own_ballots_, 1));
  deadline_ = now + (kRecentRounds + std::bit_width(terms_.self)) * backoff * terms_.period;
}

// The member's own answer can complete a phase, which puts the next question.
void Agreement::ask_self() {
  for (std::optional<Kind> asked;;) {
    const Message question = proposer_->question_for(terms_.self);
    if (std::exchange(asked, question.kind) == question.kind) return;
    if (const auto own = answer(question)) proposer_->receive(terms_.self, *own);
  }
}

}  // namespace weft::membership
