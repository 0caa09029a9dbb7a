#include "daemon/clients/group_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "client_protocol/group_key.h"

namespace weft::clients {
namespace {

// A group with no rank present is kept for a while, for a rank that is late to hear how it ended.
constexpr size_t kMostIdleGroups = 128;

Error already_used(int64_t rank, const Daemon& daemon) {
  return {ErrorCode::kInvalid,
          fmt::format("rank {} has already joined with this group id on {}: give each rank its own "
                      "number, and draw a new id for every group",
                      rank, daemon.name())};
}

Error other_roster(const Daemon& daemon) {
  return {ErrorCode::kMismatch,
          fmt::format("this group id was used on {} with another size or list of hosts: give all "
                      "ranks the same, and draw a new id for every group",
                      daemon.name())};
}

}  // namespace

GroupTable::GroupTable(const Daemon& daemon, RecordTable& records,
                       std::unique_ptr<PresenceWatch> presences, Instant now)
    : daemon_(daemon),
      memberships_(records, std::move(presences), now),
      failures_(daemon.host, records, memberships_),
      votes_(daemon, now) {
  failures_.read_table(now);
  daemon_.host.on_failure([this](GroupId id) { note_failure(id); });
  daemon_.host.set_rank_service(this);
  daemon_.host.membership().on_search(std::bind_front(&GroupTable::look_for, this));
}

GroupTable::~GroupTable() {
  daemon_.host.on_failure(nullptr);
  daemon_.host.set_rank_service(nullptr);
  daemon_.host.membership().on_search(nullptr);
}

Result<LocalGroup*> GroupTable::join(const User& user, const Owner& owner, const Join& join,
                                     std::span<const HostId> hosts, Instant now) {
  Result<Roster> roster = Roster::make(hosts, daemon_.settings.shape, round_trip_in(join.key));
  if (!roster) return roster.error();
  if (join.rank < 0 || join.rank >= roster->ranks() || hosts[join.rank] != daemon_.self) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("rank {} is connected to {}, but the list of hosts does not put it "
                             "there: list each rank's weft_host(), in the order of ranks",
                             join.rank, daemon_.name())};
  }
  const GroupId id = user.group_id(join.key);
  UserState& own = users_.try_emplace(user.id(), daemon_).first->second;
  if (const auto known = groups_.find(id); known == groups_.end()) {
    forget_idle_groups(own);
  } else if (known->second.user != user.id() ||
             known->second.group->roster().hash() != roster->hash()) {
    return other_roster(daemon_);
  }
  const auto rank = static_cast<int>(join.rank);
  const auto admission =
      memberships_.join({id, rank}, roster->hash(), user.id(), owner, join.incarnation);
  if (admission == MembershipTable::Admission::kOtherRoster) return other_roster(daemon_);
  if (admission == MembershipTable::Admission::kUsedBefore) return already_used(rank, daemon_);
  failures_.restore(id, now);

  Entry& entry = groups_[id];
  if (entry.group == nullptr) {
    entry.group = std::make_unique<LocalGroup>(daemon_, memberships_, own.planner, own.helpers, id,
                                               user.group_id(key_of_successor(join.key)),
                                               user.share_id(), std::move(*roster));
    entry.user = user.id();
    daemon_.host.keep_outcomes(id, true);
  }
  entry.group->admit(rank);
  own.vacant.erase(std::exchange(entry.last_join, ++joins_));
  return entry.group.get();
}

void GroupTable::depart(const GroupRank& rank, UserId user, Departure how, Instant now) {
  const auto entry = groups_.find(rank.group);
  LocalGroup* const group = entry != groups_.end() ? entry->second.group.get() : nullptr;
  // A successor under the old id is refused by its peers, who say why.
  if (how == Departure::kUnseen && group != nullptr && group->has(rank.rank)) return;
  memberships_.note_gone(rank, user);
  failures_.drop_if_unneeded(rank.group);
  if (group == nullptr) return;
  group->depart(rank.rank, how, now);
  votes_.detach(*group, rank.rank, now);
  if (!group->has_ranks()) {
    users_.at(entry->second.user).vacant[entry->second.last_join] = rank.group;
  }
}

void GroupTable::note_departure_elsewhere(const GroupRank& rank) {
  const auto entry = groups_.find(rank.group);
  if (entry != groups_.end()) entry->second.group->note_departure_elsewhere(rank.rank);
}

bool GroupTable::wake(const OperationId& id) {
  const auto entry = groups_.find(id.group);
  if (entry == groups_.end() || !entry->second.group->is_dormant(id.sequence)) return false;
  woken_.push_back(id);
  return true;
}

std::optional<int> GroupTable::late_rank_in(const OperationId& id) const {
  const auto entry = groups_.find(id.group);
  return entry != groups_.end() ? entry->second.group->late_rank_in(id.sequence) : std::nullopt;
}

void GroupTable::note_late_rank(const OperationId& id, int rank, Instant now) {
  const auto entry = groups_.find(id.group);
  if (entry != groups_.end()) entry->second.group->note_late_rank(id.sequence, rank, now);
}

std::optional<RankService::WaitForRoom> GroupTable::wait_for_room(const OperationId& id,
                                                                  Instant now) {
  const auto entry = groups_.find(id.group);
  return entry != groups_.end() ? entry->second.group->wait_for_room(id, now) : std::nullopt;
}

std::optional<OperationId> GroupTable::dependency_of(const OperationId& id) const {
  const auto entry = groups_.find(id.group);
  if (entry == groups_.end()) return std::nullopt;
  const auto awaited = entry->second.group->dependency_of(id.sequence);
  return awaited ? std::optional(OperationId{id.group, awaited->sequence}) : std::nullopt;
}

void GroupTable::forget_idle_groups(UserState& own) {
  size_t idle = 0;
  for (auto each = own.vacant.begin(); each != own.vacant.end();) {
    const GroupId id = each->second;
    if (groups_.at(id).group->has_operations() || ++idle <= kMostIdleGroups) {
      ++each;
      continue;
    }
    each = own.vacant.erase(each);
    timers_.cancel(id, groups_.at(id).group->share());
    groups_.erase(id);
    busy_.erase(id);
    daemon_.host.keep_outcomes(id, false);
  }
}

std::optional<HostId> GroupTable::caller_of(const User& user, const GroupKey& key) const {
  const GroupId id = user.group_id(key);
  const auto entry = groups_.find(id);
  if (entry == groups_.end()) return daemon_.host.early_opens().caller_of(id);
  // The rank that has made the group here may be the listener, so the caller need not be local.
  const Roster& roster = entry->second.group->roster();
  for (int rank = 0; rank < roster.ranks(); ++rank) {
    if (roster.host_of(rank) != daemon_.self) return roster.host_of(rank);
  }
  return daemon_.self;
}

Instant GroupTable::add(LocalGroup& group, const Submit& submit, Finish finish, Part part,
                        Instant now) {
  busy_.insert(group.id());
  return look_by(group, group.add(submit, finish, std::move(part), now));
}

Instant GroupTable::look_by(LocalGroup& group, Instant at) {
  group.look_again_by(at);
  return timers_.look_by(group.id(), group.share(), at);
}

Instant GroupTable::review_timeouts(LocalGroup& group, Instant now) {
  group.note_mixed_timeouts();
  return look_by(group, now);
}

void GroupTable::restore(const User& user, const PastSuccesses& past, Instant now) {
  daemon_.host.restore_successes(user.group_id(past.key), past.incarnation, past.first_sequence,
                                 past.last_sequence, user.share_id());
  if (const auto entry = groups_.find(user.group_id(past.key)); entry != groups_.end()) {
    entry->second.group->restore(past, now);
  }
}

Instant GroupTable::complete(const Completion& completion, Instant now) {
  const auto entry = groups_.find(completion.id.group);
  if (entry == groups_.end()) return kNever;
  LocalGroup& group = *entry->second.group;
  const Instant again = group.complete(completion, now);
  if (!group.has_operations()) busy_.erase(group.id());
  return look_by(group, again);
}

void GroupTable::note_failure(GroupId id) {
  newly_failed_.push_back(id);
  votes_.note_failure(id);
  const Outcomes& outcomes = daemon_.host.outcomes();
  failures_.keep(id, *outcomes.failure_of(id), outcomes.user_of_failed(id));
}

bool GroupTable::look_for(const GroupRank& rank, Incarnation incarnation, bool was_here) {
  using enum Whereabouts::Kind;
  const auto [kind, user] = memberships_.look_for(rank, incarnation);
  if (kind == kHereOrLate) return true;
  if (kind == kUnknown && !was_here) return false;
  const auto entry = groups_.find(rank.group);
  found_gone_[rank] = entry != groups_.end() ? entry->second.user : user;
  return true;
}

void GroupTable::note_abort(GroupId id, HostId from, Instant now) {
  if (from != daemon_.self) return failures_.note_heard(id, from);
  if (const auto entry = groups_.find(id); entry != groups_.end()) {
    const LocalGroup& group = *entry->second.group;
    adopt_failure(id, group.roster().hosts(), *daemon_.host.outcomes().failure_of(id),
                  group.share(), now);
  }
}

void GroupTable::adopt_failure(GroupId id, std::vector<HostId> hosts, const Error& error,
                               UserId share, Instant now) {
  std::erase_if(hosts, [this](HostId host) {
    return host == daemon_.self || host >= daemon_.settings.shape.hosts();
  });
  failures_.remind(id, hosts, error, share, now);
}

Instant GroupTable::take_completions(Instant now) {
  for (const auto& [rank, user] : std::exchange(found_gone_, {})) {
    const bool is_here = !groups_.contains(rank.group) ||
                         std::ranges::count(ranks_on(rank.group, daemon_.self), rank.rank) > 0;
    if (is_here) depart(rank, user, Departure::kUnseen, now);
  }
  Instant due = kNever;
  for (const OperationId& id : std::exchange(woken_, {})) {
    const auto entry = groups_.find(id.group);
    if (entry == groups_.end()) continue;
    LocalGroup& group = *entry->second.group;
    due = std::min(due, look_by(group, group.wake(id.sequence, now)));
  }
  while (const std::optional<Completion> completion = daemon_.host.take_completion()) {
    due = std::min(due, complete(*completion, now));
  }
  for (const GroupId id : std::exchange(newly_failed_, {})) {
    const auto entry = groups_.find(id);
    if (entry != groups_.end()) entry->second.group->hear_of_failure(now);
  }
  votes_.hand_out_outcomes(now);
  if (votes_.has_standing_calls_due()) due = now;
  return std::min(due, failures_.deadline());
}

Instant GroupTable::expire(Instant now, const OnVanished& on_vanished) {
  const std::vector<MembershipTable::Record> gone = memberships_.look_for_gone(now);
  std::set<GroupId> vanished;
  for (const MembershipTable::Record& rank : gone) {
    if (rank.has_gone == 0) vanished.insert(rank.group);
  }
  if (on_vanished && !vanished.empty()) on_vanished(vanished);
  for (const MembershipTable::Record& rank : gone) {
    depart(rank.name(), rank.user, Departure::kUnseen, now);
  }
  failures_.expire(now);
  votes_.make_standing_calls(now);
  const Instant next_look = timers_.expire(now, [&](GroupId id) {
    LocalGroup& group = *groups_.at(id).group;
    const GroupTimers::Look look = group.expire(now);
    if (!group.has_operations()) busy_.erase(id);
    return look;
  });
  return std::min({next_look, memberships_.deadline(), failures_.deadline()});
}

std::vector<Gathering> GroupTable::gatherings(Instant now) const {
  std::vector<Gathering> gatherings;
  for (const GroupId id : busy_) groups_.at(id).group->list_gatherings(gatherings, now);
  return gatherings;
}

std::string GroupTable::job_of(GroupId group) const {
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? std::string() : entry->second.group->job();
}

std::vector<int> GroupTable::ranks_on(GroupId group, HostId host) const {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return {};
  const Roster& roster = entry->second.group->roster();
  const int member = roster.member_at(host);
  if (member == Roster::kNoMember) return {};
  const std::span<const int> ranks = roster.ranks_of(member);
  return {ranks.begin(), ranks.end()};
}

}  // namespace weft::clients
