#include "lab/sim/voters.h"

#include <fmt/core.h>

#include "core/membership/succession.h"

namespace weft::sim {
namespace {

Incarnation incarnation_of(const Roster& roster, int rank) {
  return mix(roster.host_of(rank), roster.local_index_of(rank));
}

membership::Group name_of(const VotingGroup& group) {
  return {group.vote->id.group, group.successor, group.vote->roster};
}

}  // namespace

std::shared_ptr<VotingGroup> VotingGroup::make(Task vote, bool has_parent) {
  auto group = std::make_shared<VotingGroup>();
  group->successor = mix(vote.id.group, 1);
  group->vote = std::make_shared<const Task>(std::move(vote));
  const Roster& roster = *group->vote->roster;
  group->peers.resize(peer_words(roster));
  if (has_parent) return group;
  std::vector<Incarnation> roll(roster.ranks());
  for (int rank = 0; rank < roster.ranks(); ++rank) roll[rank] = incarnation_of(roster, rank);
  const Status read = read_roll(roster, {0, roll[0], group->peers}, std::as_bytes(std::span(roll)));
  WEFT_CHECK(read.ok());
  return group;
}

membership::LocalRank Voters::Member::rank(int number) {
  return {{number, incarnation_of(*group->vote->roster, number), group->peers}, votes.at(number)};
}

void Voters::join(std::shared_ptr<VotingGroup> group) {
  const Roster& roster = *group->vote->roster;
  Member& member = groups_[group->vote->id.group];
  for (const int rank : roster.ranks_of(roster.member_at(self_))) {
    member.votes[rank].resize(membership::VoteRecord::words_for(roster));
  }
  member.group = std::move(group);
}

void Voters::move_on(GroupId parent, std::shared_ptr<VotingGroup> successor) {
  if (!are_in(parent)) return;
  const Task& next = *successor->vote;
  join(std::move(successor));
  Member& old = groups_.at(parent);
  Member& heir = groups_.at(next.id.group);
  auto former = old.votes.begin();
  for (const auto& [rank, votes] : heir.votes) {
    const Status inherited = membership::inherit(
        *old.group->vote->roster, old.rank((former++)->first), *next.roster, heir.rank(rank));
    WEFT_CHECK(inherited.ok());
  }
  leave(parent);
}

void Voters::leave(GroupId group) {
  groups_.at(group).has_left = true;
}

void Voters::shrink(GroupId group, uint64_t held) {
  if (are_in(group)) groups_.at(group).held = held;
}

void Voters::submit_to(Host& host, Instant now) {
  for (auto& [id, member] : groups_) {
    if (member.has_left) continue;
    if (!std::exchange(member.is_attached, true)) {
      for (const auto& [rank, votes] : member.votes) {
        host.membership().attach(name_of(*member.group), member.rank(rank));
      }
    }
    if (!member.held || std::exchange(member.has_called, true)) continue;
    for (const auto& [rank, votes] : member.votes) {
      const Status called = host.membership().call(
          id, rank, {*member.held, member.group->vote->timeout}, clock_.read(now));
      WEFT_CHECK(called.ok());
    }
  }
  // Last, since ranks that leave a parent before they join its successor fail that.
  std::erase_if(groups_, [&](const auto& entry) {
    const Member& member = entry.second;
    if (!member.has_left) return false;
    for (const auto& [rank, votes] : member.votes) {
      host.membership().detach(name_of(*member.group), rank, clock_.read(now));
    }
    return true;
  });
}

void Voters::take_outcomes(Host& host, Instant now) {
  while (const std::optional<membership::Outcome> outcome = host.membership().take_outcome()) {
    if (!are_in(outcome->group)) continue;
    Member& member = groups_.at(outcome->group);
    if (!std::exchange(member.held, std::nullopt)) continue;
    if (outcome->verdict != membership::Outcome::Verdict::kStays) {
      drop_out(member, {ErrorCode::kTimedOut, outcome->reason, self_}, now);
      submit_to(host, now);
      continue;
    }
    const std::shared_ptr<const Task>& vote = member.group->vote;
    const membership::VoteRecord record(member.votes.at(outcome->rank), *vote->roster);
    endings_.push_back({.task = vote, .host = self_, .time = now, .successor = record.decision()});
  }
}

void Voters::hear_of_failure(GroupId group, Instant now) {
  if (are_in(group)) endings_.push_back({groups_.at(group).group->vote, self_, now});
}

void Voters::drop_out(Member& member, Error error, Instant now) {
  if (std::exchange(member.has_left, true)) return;
  endings_.push_back({member.group->vote, self_, now, std::move(error)});
}

void Voters::daemon_died() {
  for (auto& [id, member] : groups_) member.is_attached = member.has_called = false;
}

void Voters::lose_memory(Instant now) {
  for (auto& [id, member] : std::exchange(groups_, {})) {
    drop_out(member, {ErrorCode::kPeerLost, fmt::format("host{} lost power", self_), self_}, now);
  }
}

Instant Voters::give_up(Instant away_since, Instant now) {
  Instant next = kNever;
  for (auto& [id, member] : groups_) {
    if (const Instant limit = away_since + member.group->vote->timeout; limit > now) {
      next = std::min(next, limit);
    } else {
      const std::string message = fmt::format("the daemon of host{} is not running", self_);
      drop_out(member, {ErrorCode::kUnavailable, message, self_}, now);
    }
  }
  return next;
}

}  // namespace weft::sim
