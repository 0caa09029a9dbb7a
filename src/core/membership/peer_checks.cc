// The membership service's questions that are no part of a vote.

#include <fmt/core.h>

#include "core/membership/service.h"
#include "core/transport/transport.h"

namespace weft::membership {
namespace {

using Kind = Message::Kind;

constexpr Duration kBetweenSearches = 200ms;

// A stalled operation searches once a second. After a longer gap, the rank may have been back.
constexpr Duration kLongestGapInSearches = 3500ms;

constexpr Duration kBetweenRepeatedSearches = 500ms;

// Pings are full packets in the control class, which no user's clients may fill.
constexpr Duration kPingPeriod = 40ms;
constexpr size_t kMostPingsInPeriod = 8;

bool may_be_newcomer(const GroupVote& parent, Incarnation sought, HostId self) {
  const Roster& roster = *parent.group().roster;
  return parent.has_ranks() && !parent.is_excluded() &&
         std::ranges::none_of(roster.ranks_of(roster.member_at(self)),
                              [&](int rank) { return parent.incarnation_of(rank) == sought; });
}

bool is_recent(std::optional<Instant> need, Instant now) {
  return need && now <= *need + kLongestGapInSearches;
}

void forget_wait(GroupVote& vote, int rank, std::optional<Wait>& wait) {
  if (std::exchange(wait, std::nullopt)) vote.keep_wait(rank, {});
}

}  // namespace

Service::Search* Service::begin_search(GroupId group, int rank, Instant now) {
  const auto found = groups_.find(group);
  if (found == groups_.end() || found->second.vote.incarnation_of(rank) == 0) return nullptr;
  const auto [place, is_new] = found->second.searches.try_emplace(rank);
  Search& search = place->second;
  if (is_new) search.unknown = found->second.vote.wait_for(rank, now);
  if (now >= search.next_at) {
    search.next_at = now + kBetweenSearches;
    searches_due_.push_back({group, rank});
  }
  return &search;
}

void Service::search_for(GroupId group, int rank, Duration unreachable_timeout, Instant now) {
  // Its own host misses a rank that has once joined, unless that host has forgotten all.
  const auto found = groups_.find(group);
  if (found == groups_.end()) return;
  if (unreachable_timeout == Duration::max() && found->second.vote.has_met(rank)) return;
  if (Search* const search = begin_search(group, rank, now)) {
    search->patience = unreachable_timeout;
    if (now > std::exchange(search->needed_at, now).value_or(now) + kLongestGapInSearches) {
      forget_wait(found->second.vote, rank, search->unknown);
    }
  }
}

void Service::search_in_passing(GroupId group, int rank, Instant now) {
  begin_search(group, rank, now);
}

// A group may fail before any operation has missed a rank that went without joining it. Its host
// would then say nothing in the vote, or "wait".
void Service::search_for_unjoined(const GroupVote& vote, int member, Instant now) {
  for (const int rank : vote.group().roster->ranks_of(member)) {
    if (!vote.has(rank) && !vote.has_met(rank)) begin_search(vote.group().id, rank, now);
  }
}

// A wait runs from one answer to the next. So a rank that is unknown is sought until it is back,
// also while nobody asks, or its next absence would count from this one. Searches that an operation
// has just needed are left to it, since their answers can fail the group.
void Service::repeat_searches(Entry& entry, Instant now) {
  entry.repeat_searches_at = kNever;
  if (!entry.vote.has_ranks()) return;
  for (const auto& [rank, search] : entry.searches) {
    if (!search.unknown) continue;
    entry.repeat_searches_at = now + kBetweenRepeatedSearches;
    if (!is_recent(search.needed_at, now)) begin_search(entry.vote.group().id, rank, now);
  }
}

Duration Service::unknown_for(GroupId group, int rank) const {
  const auto found = groups_.find(group);
  if (found == groups_.end() || !found->second.searches.contains(rank)) return {};
  return found->second.searches.at(rank).unknown.value_or(Wait()).lasted;
}

void Service::watch_barrier(GroupId group, Sequence barrier) {
  if (const auto found = groups_.find(group); found != groups_.end()) {
    found->second.barrier = barrier;
  }
}

void Service::keep_wait(GroupId group, int subject, const Wait& wait) {
  if (const auto found = groups_.find(group); found != groups_.end()) {
    found->second.vote.keep_wait(subject, wait);
  }
}

std::optional<Wait> Service::wait_for(GroupId group, int subject, Instant now) const {
  const auto found = groups_.find(group);
  return found != groups_.end() ? found->second.vote.wait_for(subject, now) : std::nullopt;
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
    } else {
      note_answer({id, rank}, host, is_unknown(id, question), now);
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
    return false;
  }
  return !look_for_rank_({group, search.rank}, search.held, was_here);
}

// A rank that is paused while its daemon loses its files looks the same. So this counts only as
// being unreachable. The time between two such answers counts too, whichever daemon was down then.
void Service::note_answer(const GroupRank& rank, HostId from, bool is_unknown, Instant now) {
  const auto entry = groups_.find(rank.group);
  if (entry == groups_.end() || !entry->second.searches.contains(rank.rank)) return;
  GroupVote& vote = entry->second.vote;
  if (vote.group().roster->host_of(rank.rank) != from) return;
  Search& search = entry->second.searches.at(rank.rank);
  if (!is_unknown) return forget_wait(vote, rank.rank, search.unknown);
  const Wait last = search.unknown.value_or(Wait{.at = now});
  search.unknown = {last.lasted + (now - last.at), now};
  vote.keep_wait(rank.rank, *search.unknown);
  if (entry->second.repeat_searches_at == kNever) {
    entry->second.repeat_searches_at = now + kBetweenRepeatedSearches;
    schedule(entry->second);
  }
  if (is_recent(search.needed_at, now) && search.unknown->lasted >= search.patience) {
    give_up(vote.group(), rank.rank, search.unknown->lasted, now);
  }
}

void Service::give_up(const Group& group, int rank, Duration waited, Instant now) {
  const HostId host = group.roster->host_of(rank);
  const std::string reason =
      fmt::format("{} has restarted, and rank {} has not come back to it in {:.3g} s",
                  host_name(host), rank, to_seconds(waited));
  transport_.abort(group.id, group.roster->hosts(), {ErrorCode::kPeerLost, reason, host}, now,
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
  const GroupId group = piece.heading.group;
  std::optional<Message> answer;
  if (message.kind == Kind::kPing) {
    answer = {.kind = Kind::kPong, .full_size = true};
  } else if (message.kind == Kind::kPong && pongs_.contains(from)) {
    ++pongs_[from];
  } else if (message.kind == Kind::kSearch) {
    answer = {.kind = is_unknown(group, message) ? Kind::kUnknown : Kind::kKnown,
              .rank = message.rank};
  } else if (message.kind == Kind::kUnknown || message.kind == Kind::kKnown) {
    note_answer({group, message.rank}, from, message.kind == Kind::kUnknown, now);
  } else if (message.kind == Kind::kAskOutcome &&
             transport_.outcomes().succeeded_for({group, message.held})) {
    answer = {.kind = Kind::kSucceeded, .held = message.held};
  } else if (message.kind == Kind::kSucceeded && groups_.contains(group)) {
    Entry& entry = groups_.at(group);
    if (entry.barrier == message.held) entry.vote.note_passed_barrier(message.held);
  }
  if (answer) send(piece.heading, *answer, from, kOperator, /*checks_path=*/false, now);
}

}  // namespace weft::membership
