#include "core/membership/group_vote.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "core/membership/credentials.h"
#include "core/membership/succession.h"

namespace weft::membership {
namespace {

using Kind = Message::Kind;
using Verdict = Outcome::Verdict;

// Enough for the last of 65,535 members to take over, and to hear its first answers.
constexpr int64_t kRoundsToTakeOver = 24;

// A majority that comes and goes must not hold a call for ever.
constexpr int64_t kMostWaits = 8;

Terms idle_terms(const Roster& roster, Member self) {
  return {.members = roster.members(), .self = self, .period = 1s};
}

// Each new proposer waits anew for hosts that answer only "wait". Proposers that take turns so must
// not keep a call open for long.
constexpr int64_t kMostWaitsForLateRanks = 3;

template <typename Ranks>
bool has_recent_call(const Ranks& ranks, int64_t round) {
  return std::ranges::any_of(ranks, [round](const auto& each) {
    const auto& call = each.second.call;
    return call && round - call->made_in <=
                       kMostWaitsForLateRanks * (call->terms.late_rounds + kRoundsToTakeOver);
  });
}

auto progress_of(const Vote& vote) {
  return std::tie(vote.decided, vote.promised, vote.accepted.ballot);
}

}  // namespace

GroupVote::GroupVote(Group group, HostId self, Ring<Outcome>& outcomes)
    : group_(std::move(group)),
      self_(static_cast<Member>(group_.roster->member_at(self))),
      outcomes_(outcomes),
      agreement_(idle_terms(*group_.roster, self_)),
      silence_(group_.roster->members(), self_) {}

bool GroupVote::is_excluded() const {
  return successor() != nullptr ? !successor()->keeps(self_) : is_outdated_;
}

Incarnation GroupVote::incarnation_of(int rank) const {
  if (ranks_.empty()) return 0;
  return incarnation_known_to(ranks_.begin()->second.memory.record, *group_.roster, rank) &
         ~kKnowsUs;
}

bool GroupVote::has_met(int rank) const {
  return !ranks_.empty() &&
         weft::has_met(ranks_.begin()->second.memory.record, *group_.roster, rank);
}

bool GroupVote::has_lost(Incarnation rank) const {
  return std::ranges::any_of(departed_, [&](int each) { return incarnation_of(each) == rank; });
}

void GroupVote::keep_wait(int subject, const Wait& wait) {
  for (const auto& [number, rank] : ranks_) record_of(rank).keep_wait(subject, wait);
}

std::optional<Wait> GroupVote::wait_for(int subject, Instant now) const {
  for (const auto& [number, rank] : ranks_) {
    if (const auto wait = record_of(rank).wait_for(subject, now)) return wait;
  }
  return std::nullopt;
}

void GroupVote::attach(const LocalRank& rank) {
  Vote highest = agreement_.vote();
  // Another process has taken its place, so this may be a new job under the old id.
  if (departed_.erase(rank.record.rank) > 0 && ranks_.empty()) {
    highest = {};
    roll_ = 0;
    is_outdated_ = is_stranger_ = false;
    passed_barrier_.reset();
    deserters_.clear();
  }
  Rank& added = ranks_[rank.record.rank] = {rank};
  const VoteRecord record = record_of(added);
  added.has_joined_successor = record.has_joined_successor();
  if (!parent_) parent_ = record.parents();
  if (!generation_) generation_ = record.generation(group_.id);
  if (const auto own = record.load(); own && progress_of(own->vote) > progress_of(highest)) {
    highest = own->vote;
    roll_ = own->heading.roll;
  }
  is_voting_ = is_without_newcomers_ = false;
  saved_ = {};
  stand_by(highest);
}

void GroupVote::detach(int rank) {
  if (!ranks_.empty() && !has(rank) && rank >= first_newcomer() && can_stay_without_newcomers()) {
    has_lost_a_newcomer_ = true;
    return;
  }
  if (const auto gone = ranks_.extract(rank); gone && !gone.mapped().has_joined_successor) {
    deserters_.insert(rank);
  }
  departed_.insert(rank);
  agreement_.withdraw();
  settle();
}

void GroupVote::note_joined_successor(Incarnation rank) {
  for (auto& [number, each] : ranks_) {
    if (each.memory.record.incarnation != rank) continue;
    each.has_joined_successor = true;
    record_of(each).note_joined_successor();
  }
}

std::optional<int> GroupVote::take_deserter() {
  if (deserters_.empty() || successor() == nullptr || is_excluded()) return std::nullopt;
  return deserters_.extract(deserters_.begin()).value();
}

uint64_t GroupVote::roll_of(Rank& rank) const {
  if (rank.roll == 0) rank.roll = digest_of_roll(rank.memory.record, *group_.roster);
  return rank.roll;
}

uint64_t GroupVote::name_of(const Rank& rank) const {
  return membership::name_of(rank.memory.record.incarnation, *group_.roster);
}

bool GroupVote::disowns(HostId host, uint64_t credential) const {
  const int member = group_.roster->member_at(host);
  if (!is_name(credential) || member == Roster::kNoMember) return false;
  return std::ranges::any_of(ranks_, [&](const auto& each) {
    return !may_be_on(member, credential, each.second.memory.record, *group_.roster);
  });
}

// An answer has the credential of its question, unless the host that gives it has only a name.
bool GroupVote::is_fellow(Member from, uint64_t credential) {
  if (credential == roll_) return true;
  if (credential == 0 || roll_ == 0) return false;
  const auto any_rank = [this](const auto& holds) {
    return std::ranges::any_of(ranks_, [&](auto& each) { return holds(each.second); });
  };
  if (!is_name(credential)) {
    return is_name(roll_) &&
           !any_rank([&](Rank& rank) { return roll_of(rank) != 0 && rank.roll != credential; });
  }
  return any_rank([&](const Rank& rank) { return name_of(rank) == credential; }) ||
         (is_of_roster(credential, *group_.roster) &&
          !disowns(group_.roster->hosts()[from], credential));
}

// One of this host's ranks that has read no roll, and whose predecessor another has known, or a
// daemon has.
std::optional<int> GroupVote::find_impostor() {
  for (auto& [number, rank] : ranks_) {
    if (roll_of(rank) != 0) continue;
    if (record_of(rank).is_replacement()) return number;
    for (const auto& [other, reader] : ranks_) {
      const Incarnation known = incarnation_known_to(reader.memory.record, *group_.roster, number);
      if (known != 0 && (known | kKnowsUs) != (rank.memory.record.incarnation | kKnowsUs)) {
        return number;
      }
    }
  }
  return std::nullopt;
}

// A group on one host has no roll call, and needs none: this shows its ranks to one another.
bool GroupVote::can_vote() {
  if (is_voting_ || ranks_.empty() || !(has_all_ranks() || is_without_newcomers_)) {
    return is_voting_;
  }
  if (group_.roster->members() == 1) {
    std::vector<RankRecord> records;
    for (const auto& [number, rank] : ranks_) records.push_back(rank.memory.record);
    if (!recognize_one_another(*group_.roster, records)) return false;
  }
  std::set<uint64_t> rolls;
  for (auto& [number, rank] : ranks_) rolls.insert(roll_of(rank));
  const bool lacks_roll = rolls.erase(0) > 0;
  if (rolls.size() > 1 || find_impostor()) return false;
  roll_ = lacks_roll ? name_of(ranks_.begin()->second) : *rolls.begin();
  return is_voting_ = true;
}

int GroupVote::first_newcomer() const {
  const size_t newcomers = parent_ ? parent_->vote.accepted.successor.newcomers.size() : 0;
  return group_.roster->ranks() - static_cast<int>(newcomers);
}

bool GroupVote::can_stay_without_newcomers() const {
  const int first = group_.roster->ranks_of(self_).front();
  return !has_all_ranks() && !has_met(first) && first < first_newcomer();
}

// Since the first call, under any daemon. The other hosts' wait for this one runs on through a
// restart, so this one must too.
Duration GroupVote::count_wait_for_newcomers(Instant now) {
  if (!can_stay_without_newcomers()) return {};
  const Wait last = wait_for(VoteRecord::kNewcomers, now).value_or(Wait{.at = now});
  const Wait wait{last.lasted + (now - last.at) / 1ms * 1ms, now - (now - last.at) % 1ms};
  keep_wait(VoteRecord::kNewcomers, wait);
  return wait.lasted;
}

bool GroupVote::has_waited_for_newcomers() const {
  if (!can_stay_without_newcomers()) return false;
  return std::ranges::all_of(group_.roster->ranks_of(self_), [&](int number) {
    if (number >= first_newcomer()) return true;
    const auto rank = ranks_.find(number);
    return rank != ranks_.end() && rank->second.call &&
           (has_lost_a_newcomer_ ||
            rounds_ - rank->second.call->made_in >= rank->second.call->terms.newcomer_rounds);
  });
}

// To the others this looks like a restart of the daemon.
void GroupVote::stand_by(const Vote& vote) {
  agreement_ = Agreement(idle_terms(*group_.roster, self_), vote);
  if (!departed_.empty()) agreement_.withdraw();
}

void GroupVote::call(int rank, const Call& call, Terms terms, Instant now) {
  Rank& caller = ranks_.at(rank);
  if (const std::optional<int> impostor = find_impostor()) {
    is_stranger_ = true;
    departed_.insert(*impostor);
    agreement_.withdraw();
  }
  if (!caller.call) {
    // For its questions, should it be unable to vote.
    if (roll_ == 0) roll_ = roll_of(caller) != 0 ? caller.roll : name_of(caller);
    next_round_at_ = std::min(next_round_at_, now + terms.period);
    terms.newcomer_rounds -= count_wait_for_newcomers(now) / terms.period;
    // An admission has no number, and must not hide that of a later call.
    VoteRecord record = record_of(caller);
    const uint64_t held =
        call.newcomers.empty() ? record.fix_held(call.held) : record.held().value_or(call.held);
    caller.call = {held, std::move(terms), rounds_, call.on_round};
    go_on_if_all_have_called(now);
  }
  settle();
}

void GroupVote::go_on_if_all_have_called(Instant now) {
  if (!departed_.empty() || is_outdated_ || successor() != nullptr || !can_vote()) return;
  std::optional<OpenCall> joint;
  uint16_t callers = 0;
  for (const auto& [number, rank] : ranks_) {
    if (is_without_newcomers_ && number >= first_newcomer()) break;
    if (!rank.call) return;
    ++callers;
    if (!joint) joint = rank.call;
    joint->held = std::min(joint->held, rank.call->held);
    if (joint->terms.newcomers != rank.call->terms.newcomers) joint->terms.newcomers.clear();
  }
  if (!joint) return;
  if (is_without_newcomers_) joint->terms.ranks_staying = callers;
  if (parent_) joint->terms.parents_held = parent_->vote.accepted.successor.least_held;
  agreement_ = Agreement(joint->terms, agreement_.vote());
  agreement_.go_on(joint->held, now);
  // The proposer need not wait for its next round.
  if (const std::optional<Outgoing> question = std::exchange(put_off_, std::nullopt)) {
    if (const auto answer = agreement_.receive(question->to, question->message, now)) {
      late_answer_ = {question->to, *answer};
    }
  }
}

std::optional<Message> GroupVote::receive(Member from, uint64_t roll, const Message& message,
                                          Instant now) {
  const bool knows_answer = can_vote() || !departed_.empty() || successor() != nullptr;
  if (message.ranks_staying >= group_.roster->ranks_of(from).size()) return std::nullopt;
  silence_.note_heard(from);
  const bool is_verdict = message.kind == Kind::kDecided || message.kind == Kind::kOutdated;
  if (!knows_answer && !is_verdict) return message.reply(Kind::kWait);
  if (!is_fellow(from, roll)) {
    if (!is_name(roll) || roll_ == 0) return message.reply(Kind::kGone);
    // Strangers that had not met anybody could otherwise be a majority among themselves.
    if (message.is_question() || is_verdict) return message.refusal();
    return receive(from, roll_, {.kind = Kind::kGone, .ballot = message.ballot}, now);
  }
  is_outdated_ |= message.kind == Kind::kOutdated;
  is_stranger_ |= message.is_refusal();
  if (message.has_quorum && has_recent_call(ranks_, rounds_)) last_round_with_quorum_ = rounds_;
  std::optional<Message> answer = agreement_.receive(from, message, now);
  if (answer && answer->kind == Kind::kWait && message.ballot.number > 0) {
    put_off_ = {from, message};
  }
  settle();
  return answer;
}

// A decision is the same whichever member tells of it.
void GroupVote::hear_from_newcomer(HostId host, uint64_t roll, const Message& decided,
                                   Instant now) {
  const std::vector<Newcomer>& admitted = decided.proposal.successor.newcomers;
  if (roll != roll_ || std::ranges::count(admitted, host, &Newcomer::host) == 0) return;
  agreement_.receive(self_ == 0 ? 1 : 0, decided, now);
  settle();
}

std::optional<Outgoing> GroupVote::transmit() {
  if (late_answer_) return std::exchange(late_answer_, std::nullopt);
  if (to_check_) return Outgoing{*std::exchange(to_check_, std::nullopt), SilenceWatch::question()};
  std::optional<Outgoing> next = agreement_.transmit();
  if (next && next->message.has_quorum && has_recent_call(ranks_, rounds_)) {
    last_round_with_quorum_ = rounds_;
  }
  return next;
}

bool GroupVote::has_run_out(const OpenCall& call) const {
  const int64_t patience = call.terms.late_rounds + kRoundsToTakeOver;
  return rounds_ - std::max(call.made_in, last_round_with_quorum_) > patience ||
         rounds_ - call.made_in > kMostWaits * (patience + call.terms.silent_rounds);
}

void GroupVote::report_round(Instant now) {
  for (const auto& [number, rank] : ranks_) {
    if (!rank.call || !rank.call->on_round) continue;
    Round round{.has_quorum = last_round_with_quorum_ == rounds_ && rounds_ > 0,
                .passed_barrier = passed_barrier_};
    if (const auto silent = silence_.silent_for(rank.call->terms.rounds_in(kUntilUnreachable))) {
      round.unreachable = group_.roster->hosts()[*silent];
    }
    rank.call->on_round(round, now);
  }
}

void GroupVote::expire(Instant now) {
  if (now >= agreement_.deadline()) agreement_.wake(now);
  settle();
  if (now < next_round_at_) return;
  report_round(now);
  count_wait_for_newcomers(now);
  ++rounds_;
  const std::optional<Member> due = silence_.end_round(agreement_.vote().absence);
  if (!agreement_.is_proposing() && successor() == nullptr) to_check_ = due;
  if (!is_without_newcomers_ && has_waited_for_newcomers()) {
    is_without_newcomers_ = true;
    go_on_if_all_have_called(now);
    settle();
  }
  next_round_at_ = kNever;
  for (const auto& [number, rank] : ranks_) {
    if (!rank.call) continue;
    if (has_run_out(*rank.call)) {
      end(number, Verdict::kNoMajority,
          fmt::format("found no majority of the group's {} hosts whose ranks all want to go on; "
                      "call again when they are back",
                      group_.roster->members()));
      stand_by(agreement_.vote());
    } else {
      next_round_at_ = std::min(next_round_at_, now + rank.call->terms.period);
    }
  }
}

void GroupVote::settle() {
  const auto is_voter = [&](int rank) {
    return is_name(roll_) || (roll_ != 0 && roll_of(ranks_.at(rank)) == roll_);
  };
  if (agreement_.vote() != saved_) {
    // These change only while a majority is ready to go on.
    if (agreement_.vote().absence.rounds > saved_.absence.rounds ||
        agreement_.vote().accepted != saved_.accepted) {
      last_round_with_quorum_ = rounds_;
    }
    saved_ = agreement_.vote();
    for (const auto& [number, rank] : ranks_) {
      if (is_voter(number)) record_of(rank).save({heading(), saved_});
    }
  }
  if (successor() == nullptr && departed_.empty() && !is_outdated_) return;
  for (const auto& [number, rank] : ranks_) {
    if (!rank.call) continue;
    if (successor() == nullptr && is_stranger_) {
      end(number, Verdict::kExcluded,
          "has a rank that joined with an old group id, or with another list of hosts: give all "
          "ranks the same, and draw a new id for every group");
    } else if (successor() == nullptr && !is_outdated_) {
      end(number, Verdict::kExcluded,
          fmt::format("has lost rank {}, and a host stays only with all its ranks; rejoin as a "
                      "newcomer",
                      *departed_.begin()));
    } else if (is_excluded() || !is_voter(number) ||
               !keeps_rank(*successor(), *group_.roster, number)) {
      end(number, Verdict::kExcluded,
          "was silent or late, and the group has gone on without it; rejoin as a newcomer");
    } else {
      end(number, Verdict::kStays);
    }
  }
}

void GroupVote::end(int rank, Verdict verdict, const std::string& reason) {
  ranks_.at(rank).call.reset();
  const std::string host = host_name(group_.roster->hosts()[self_]);
  outcomes_.push({group_.id, rank, verdict, reason.empty() ? "" : host + " " + reason,
                  is_stranger_ && successor() == nullptr});
}

}  // namespace weft::membership
