#include "core/membership/proposer.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

namespace weft::membership {
namespace {

using Kind = Message::Kind;

// Those that are gone count too, since they may have voted before they went.
template <typename Voter>
bool is_majority(const Tally& tally, const std::vector<Voter>& voters) {
  return tally.is_majority_of(static_cast<int>(voters.size()));
}

}  // namespace

Proposer::Proposer(const Terms& terms, Ballot ballot, Absence absence)
    : terms_(terms),
      ballot_(ballot),
      absence_(std::move(absence)),
      voters_(terms.members),
      awaited_(terms.members) {}

template <typename Predicate>
bool Proposer::majority(Predicate counts) const {
  Tally tally;
  for (int member = 0; member < terms_.members; ++member) {
    if (counts(voters_[member])) tally.add(static_cast<Member>(member));
  }
  return is_majority(tally, voters_);
}

Message Proposer::question_for(Member member) const {
  const bool preparing = question_ == Kind::kPrepare;
  return {.kind = question_,
          .ballot = ballot_,
          .proposal = preparing ? Proposal{} : proposal_,
          .newcomers = terms_.digest_of_newcomers(),
          .has_quorum = can_succeed_,
          .full_size = preparing && voters_[member].answer < Answer::kPromised,
          .absence = absence_};
}

std::optional<Outgoing> Proposer::transmit() {
  while (next_to_ask_ < terms_.members) {
    const auto member = static_cast<Member>(next_to_ask_++);
    const bool is_repeat = ended_rounds_ - voters_[member].heard_in > 1;
    if (member != terms_.self) return Outgoing{member, question_for(member), is_repeat};
  }
  return std::nullopt;
}

void Proposer::receive(Member from, const Message& answer) {
  if (answer.ballot != ballot_ || question_ == Kind::kDecided) return;
  Voter& voter = voters_[from];
  const bool was_awaited = is_awaited(voter);
  voter.heard_in = ended_rounds_ + 1;
  if (answer.kind == Kind::kGone) voter.answer = Answer::kGone;
  if (answer.kind == Kind::kWait) voter.answer = std::max(voter.answer, Answer::kWait);

  if (question_ == Kind::kAccept) {
    if (answer.kind != Kind::kAccepted || voter.answer >= Answer::kAccepted) return;
    voter.answer = Answer::kAccepted;
    acceptances_.add(from);
    if (is_majority(acceptances_, voters_)) ask_all(Kind::kDecided);
    return;
  }

  if (answer.kind == Kind::kPromise) {
    voter.answer = std::max(voter.answer, Answer::kPromised);
    voter.held = answer.held;
    voter.suspect = answer.suspect;
    voter.ranks_staying = answer.ranks_staying;
    voter.welcomes = answer.newcomers == terms_.digest_of_newcomers();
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
  const auto is_ready = [&](const Voter& voter) { return answers(voter) && stays(voter); };
  if (majority(is_ready)) count_absence();
  suspect_ = most_suspected();
  awaited_ = std::ranges::count_if(voters_, [&](const Voter& voter) { return is_awaited(voter); });
  propose_if_ready();
}

// Whoever goes missing later has a wait of its own, which is counted once this one has ended.
void Proposer::count_absence() {
  auto& [members, rounds, are_silent] = absence_;
  const auto is_unheard = [&](Member member) { return voters_[member].heard_in == 0; };
  const auto has_come = [&](int member) { return voters_[member].answer >= Answer::kPromised; };
  std::erase_if(members, has_come);
  are_silent = are_silent && std::ranges::all_of(members, is_unheard);
  const int64_t longest = std::max(are_silent ? 0 : terms_.late_rounds, terms_.silent_rounds);
  if (!members.empty() && rounds++ < longest) return;
  for (const Member member : std::exchange(members, {})) voters_[member].is_overdue = true;
  for (int member = 0; member < terms_.members; ++member) {
    if (!has_come(member)) members.push_back(static_cast<Member>(member));
  }
  rounds = members.empty() ? 0 : 1;
  are_silent = !members.empty() && std::ranges::all_of(members, is_unheard);
}

// Rounds without a quorum do not count: the proposer may be the one that was cut off, and when that
// heals it must not leave out whoever answers just after the majority.
bool Proposer::is_silent(const Voter& voter) const {
  const bool has_had_its_time = voter.heard_in == 0 && &voter - voters_.data() == suspect_;
  return ended_rounds_ - std::max(voter.heard_in, last_round_without_quorum_) >=
         std::min(terms_.silent_rounds, has_had_its_time ? terms_.suspect_rounds : INT64_MAX);
}

bool Proposer::is_late(const Voter& voter) const {
  return voter.answer == Answer::kWait &&
         ended_rounds_ - last_round_without_quorum_ >= terms_.late_rounds;
}

bool Proposer::is_awaited(const Voter& voter) const {
  return voter.answer < Answer::kPromised && !voter.is_overdue && !is_silent(voter) &&
         !is_late(voter);
}

bool Proposer::stays(const Voter& voter) const {
  return voter.answer == Answer::kPromised && !is_silent(voter);
}

// Of two that are named equally often the later one, since the first member breaks ties.
Member Proposer::most_suspected() const {
  std::map<Member, int> counts;
  std::pair<int, Member> most{0, kNobody};
  for (const Voter& voter : voters_) {
    if (voter.suspect >= terms_.members) continue;
    most = std::max(most, {++counts[voter.suspect], voter.suspect});
  }
  return most.second;
}

Successor Proposer::choose() const {
  Successor successor{.least_held = std::numeric_limits<uint64_t>::max()};
  bool all_welcome = true;
  for (int member = 0; member < terms_.members; ++member) {
    if (stays(voters_[member])) {
      successor.least_held = std::min(successor.least_held, voters_[member].held);
      all_welcome &= voters_[member].welcomes;
      if (const uint16_t ranks = voters_[member].ranks_staying; ranks > 0) {
        successor.trims.push_back({static_cast<Member>(member), ranks});
        all_welcome = false;
      }
    } else {
      successor.lost.push_back(static_cast<Member>(member));
    }
  }
  if (successor.keeps_all() && successor.least_held == terms_.parents_held) {
    const Member suspect = most_suspected();
    if (suspect != kNobody && leaves_majority({&suspect, 1}, terms_.members)) {
      successor.lost = {suspect};
    }
  }
  // Newcomers cannot vote before the roll call, so the others must be a majority without them. Each
  // lost host may be among them too.
  const auto lost = static_cast<int>(successor.lost.size());
  if (all_welcome && terms_.new_hosts + lost <= terms_.members - lost) {
    successor.newcomers = terms_.newcomers;
  }
  return successor;
}

void Proposer::propose_if_ready() {
  if (proposal_.exists()) {
    // It may have been decided, so it stands even if it names hosts that have died since.
    if (!majority([](const Voter& voter) { return voter.answer == Answer::kPromised; })) return;
  } else {
    if (awaited_ > 0 || !majority([&](const Voter& voter) { return stays(voter); })) return;
    proposal_.successor = choose();
  }
  proposal_.ballot = ballot_;
  ask_all(Kind::kAccept);
}

void Proposer::ask_all(Kind question) {
  if (question != Kind::kPrepare) absence_ = {};
  question_ = question;
  next_to_ask_ = 0;
}

}  // namespace weft::membership
