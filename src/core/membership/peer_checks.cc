// The membership service's questions that are no part of a vote.

#include <fmt/core.h>

#include "core/membership/service.h"

namespace weft::membership {
namespace {

using Kind = Message::Kind;

constexpr Duration kBetweenSearches = 200ms;

// A stalled operation searches once a second. After a longer gap, the rank may have been back.
constexpr Duration kLongestGapInAnswers = 3500ms;

// Pings are full packets in the control class, which no user's clients may fill.
constexpr Duration kPingPeriod = 40ms;
constexpr size_t kMostPingsInPeriod = 8;

bool may_be_newcomer(const GroupVote& parent, Incarnation sought, HostId self) {
  const Roster& roster = *parent.group().roster;
  return parent.has_ranks() && !parent.is_excluded() &&
         std::ranges::none_of(roster.ranks_of(roster.member_at(self)),
                              [&](int rank) { return parent.incarnation_of(rank) == sought; });
}

}  // namespace

void Service::search_for(GroupId group, int rank, Duration unreachable_timeout, Instant now) {
  const auto found = groups_.find(group);
  if (found == groups_.end() || found->second.vote.incarnation_of(rank) == 0) return;
  // Its own host misses a rank that has once joined, unless that host has forgotten all.
  if (unreachable_timeout == Duration::max() && found->second.vote.has_met(rank)) return;
  Search& search = found->second.searches[rank];
  search.patience = unreachable_timeout;
  if (now < search.next_at) return;
  search.next_at = now + kBetweenSearches;
  searches_due_.push_back({group, rank});
}

void Service::send_searches(Instant now) {
  for (const auto& [id, rank] : std::exchange(searches_due_, {})) {
    const auto found = groups_.find(id);
    if (found == groups_.end()) continue;
    const GroupVote& vote = found->second.vote;
    const Message question{.kind = Kind::kSearch, .held = vote.incarnation_of(rank), .rank = rank};
    const HostId host = vote.group().roster->host_of(rank);
    if (host != self_) {
      send({id}, question, host, vote.group().user, /*checks_path=*/false, now);
    } else if (is_unknown(id, question)) {
      note_unknown({id, rank}, host, now);
    }
  }
}

bool Service::is_unknown(GroupId group, const Message& search) {
  if (!look_for_rank_ || search.rank < 0) return false;
  const auto parent = parent_of_.find(group);
  const bool was_here =
      parent != parent_of_.end() && groups_.at(parent->second).vote.has_lost(search.held);
  // If a newcomer were found gone before this host's old ranks have joined, they would count as
  // lost with it.
  if (parent != parent_of_.end() && !groups_.contains(group) &&
      may_be_newcomer(groups_.at(parent->second).vote, search.held, self_)) {
    return true;
  }
  return !look_for_rank_({group, search.rank}, search.held, was_here);
}

// A rank that is paused while its daemon loses its files looks the same. So this counts only as
// being unreachable.
void Service::note_unknown(const GroupRank& rank, HostId from, Instant now) {
  const auto entry = groups_.find(rank.group);
  if (entry == groups_.end() || !entry->second.searches.contains(rank.rank)) return;
  const Group& group = entry->second.vote.group();
  if (group.roster->host_of(rank.rank) != from || !entry->second.vote.has_met(rank.rank)) return;
  Search& search = entry->second.searches.at(rank.rank);
  if (now - kLongestGapInAnswers > std::exchange(search.last_unknown, now)) {
    search.first_unknown = now;
  }
  if (now - search.first_unknown < search.patience) return;
  const std::string reason =
      fmt::format("{} has restarted, and rank {} has not come back to it in {:.3g} s",
                  host_name(from), rank.rank, to_seconds(now - search.first_unknown));
  transport_.abort(group.id, group.roster->hosts(), {ErrorCode::kPeerLost, reason, from}, now,
                   group.user);
}

uint32_t Service::ping(HostId host, UserId user, Instant now) {
  if (now >= pings_renewed_at_) {
    pings_renewed_at_ = now + kPingPeriod;
    pinged_.clear();
  }
  std::set<HostId>& pinged = pinged_[user];
  if (pinged.size() < kMostPingsInPeriod && pinged.insert(host).second) {
    send({}, {.kind = Kind::kPing, .full_size = true}, host, user, /*checks_path=*/false, now);
  }
  return pongs_[host];
}

void Service::receive_check(const Piece& piece, HostId from, Instant now) {
  const Message& message = piece.message;
  std::optional<Message> answer;
  if (message.kind == Kind::kPing) {
    answer = {.kind = Kind::kPong, .full_size = true};
  } else if (message.kind == Kind::kPong && pongs_.contains(from)) {
    ++pongs_[from];
  } else if (message.kind == Kind::kSearch && is_unknown(piece.heading.group, message)) {
    answer = {.kind = Kind::kUnknown, .rank = message.rank};
  } else if (message.kind == Kind::kUnknown) {
    note_unknown({piece.heading.group, message.rank}, from, now);
  }
  if (answer) send(piece.heading, *answer, from, kOperator, /*checks_path=*/false, now);
}

}  // namespace weft::membership
