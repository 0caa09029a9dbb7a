#include "daemon/clients/vote_requests.h"

#include "core/base/invalid.h"

namespace weft::clients {
namespace {

using Verdict = membership::Outcome::Verdict;

uint64_t owner_of_vote(const GroupRank& rank) {
  return mix(rank.group) | 1;
}

Status status_of(const membership::Outcome& outcome) {
  if (outcome.verdict == Verdict::kStays) return {};
  if (outcome.is_stranger) return Error{ErrorCode::kMismatch, outcome.reason};
  const bool is_excluded = outcome.verdict == Verdict::kExcluded;
  return Error{is_excluded ? ErrorCode::kExcluded : ErrorCode::kTimedOut, outcome.reason};
}

}  // namespace

VoteRequests::VoteRequests(const Daemon& daemon, Instant now)
    : daemon_(daemon), past_voters_(daemon.host.files().disk(), now) {}

void VoteRequests::attach(const LocalGroup& group, const MemberRecord& record, Instant now) {
  daemon_.host.membership().attach(group.for_votes(), record.voter);
  voters_[{group.id(), record.voter.record.rank}] = {record.standing_call};
  if (daemon_.host.outcomes().failure_of(group.id()) != nullptr) note_failure(group.id());
  // These went before this daemon knew the group.
  if (!group.has_lost_ranks()) return;
  for (const int rank : group.roster().ranks_of(group.roster().member_at(daemon_.self))) {
    if (!group.has(rank) && group.has_gone(rank)) detach(group, rank, now);
  }
}

void VoteRequests::detach(const LocalGroup& group, int rank, Instant now) {
  daemon_.host.membership().detach(group.for_votes(), rank, now);
  const auto voter = voters_.extract({group.id(), rank});
  if (voter && voter.mapped().request) {
    voter.mapped().request->reply.conclude(
        Error{ErrorCode::kAborted, "the rank has left its group in the middle of a vote"});
  }
}

void VoteRequests::ask(const GroupRank& rank, membership::Call call, Reply reply, Instant now) {
  const auto voter = voters_.find(rank);
  if (voter == voters_.end() || voter->second.request) {
    return reply.conclude(invalid("rank {} cannot vote, or waits for a vote already", rank.rank));
  }
  voter->second.request = std::make_unique<Request>(Request{std::move(call), std::move(reply)});
  Request& request = *voter->second.request;
  const auto kept = request.reply.slot().last_progress(owner_of_vote(rank), now);
  request.progress = kept.value_or(LastProgress{now});
  request.has_restarted_again = kept && !request.progress.note_restart(now);
  request.reply.slot().set_last_progress(owner_of_vote(rank), request.progress);
  if (const auto barrier = request.call.barrier) {
    daemon_.host.membership().watch_barrier(rank.group, *barrier);
  }
  pass_on(rank, voter->second, now);
  end_if_interrupted(rank);
}

void VoteRequests::pass_on(const GroupRank& rank, Voter& voter, Instant now) {
  if (voter.has_open_call) return;
  const Status made = make_call(rank, voter, voter.request->call, now);
  voter.request->is_passed_on = made.ok();
  if (!made) std::exchange(voter.request, {})->reply.conclude(made);
}

Status VoteRequests::make_call(const GroupRank& rank, Voter& voter, membership::Call call,
                               Instant now) {
  if (const Duration limit = voter.standing_call->unreachable_timeout_ms.load() * 1ms; limit > 0s) {
    call.unreachable_timeout = limit;
  }
  call.counts_steps = voter.standing_call->timeout_ms != 0;
  call.on_round = std::bind_front(&VoteRequests::note_round, this, rank);
  voter.open_timeout = call.timeout;
  Status made = daemon_.host.membership().call(rank.group, rank.rank, std::move(call), now);
  voter.has_open_call = made.ok();
  if (made) past_voters_.add(rank);
  return made;
}

// The service counts a call's timeout from when this daemon made it, and an earlier call that is
// still open keeps its own.
void VoteRequests::note_round(const GroupRank& rank, const membership::Round& round, Instant now) {
  const auto voter = voters_.find(rank);
  if (voter == voters_.end() || !voter->second.request) return;
  Request& request = *voter->second.request;
  // The call stays open, as a standing one would.
  if (round.passed_barrier && round.passed_barrier == request.call.barrier) {
    request.reply.slot().found = AskForVote::kBarrierPassed;
    return std::exchange(voter->second.request, {})->reply.conclude({});
  }
  if (round.has_quorum) {
    request.progress.follow({now});
    request.has_restarted_again = false;
    request.reply.slot().set_last_progress(owner_of_vote(rank), request.progress);
  }
  if (std::exchange(request.named, round.unreachable) != round.unreachable && round.unreachable) {
    request.reply.account().memory->table().post_notice(
        "the vote on who is left waits for a host that is unreachable: " +
        describe(Suspect{*round.unreachable, Symptom::kSilent}));
  }
  if ((request.has_restarted_again || request.call.timeout < voter->second.open_timeout) &&
      now >= request.progress.counted_from() + request.call.timeout) {
    const Error error{
        ErrorCode::kTimedOut,
        fmt::format(
            "{} found no majority for {:.3g} s{}; call again when the others are back",
            daemon_.name(), to_seconds(now - request.progress.at),
            request.has_restarted_again ? " (" + keeps_restarting(daemon_.self) + ")" : "")};
    std::exchange(voter->second.request, {})->reply.conclude(error);
  }
}

void VoteRequests::end_if_interrupted(const GroupRank& rank) {
  const auto voter = voters_.find(rank);
  if (voter == voters_.end()) return;
  std::unique_ptr<Request>& request = voter->second.request;
  if (request && request->reply.slot().found == AskForVote::kInterrupted) {
    std::exchange(request, {})->reply.conclude(AskForVote::interruption());
  }
}

void VoteRequests::note_failure(GroupId group) {
  for (auto each = voters_.lower_bound({group, 0});
       each != voters_.end() && each->first.group == group; ++each) {
    newly_failed_.push_back(each->first);
  }
}

void VoteRequests::make_standing_calls(Instant now) {
  for (const GroupRank& rank : std::exchange(newly_failed_, {})) {
    const auto found = voters_.find(rank);
    if (found == voters_.end() || found->second.has_open_call) continue;
    Voter& voter = found->second;
    const Duration timeout = voter.standing_call->timeout_ms.load() * 1ms;
    // A rank that is stuck must not be kept in the group by its daemon.
    const Error* const failure = daemon_.host.outcomes().failure_of(rank.group);
    if (timeout == 0s || (failure != nullptr && failure->culprit == daemon_.self)) continue;
    voter.standing_call->is_made = 1;
    const membership::Call call{.held = voter.standing_call->held, .timeout = timeout};
    std::ignore = make_call(rank, voter, call, now);
  }
}

void VoteRequests::hand_out_outcomes(Instant now) {
  past_voters_.advance(now);
  while (const auto outcome = daemon_.host.membership().take_outcome()) {
    const auto found = voters_.find({outcome->group, outcome->rank});
    if (found == voters_.end()) continue;
    Voter& voter = found->second;
    voter.has_open_call = false;
    if (!voter.request) continue;
    if (outcome->verdict == Verdict::kNoMajority && !voter.request->is_passed_on) {
      pass_on(found->first, voter, now);  // It has yet to have its own timeout.
    } else {
      std::exchange(voter.request, {})->reply.conclude(status_of(*outcome));
    }
  }
}

}  // namespace weft::clients
