#include "core/transport/outcomes.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace weft {
namespace {

constexpr size_t kMostGroupsOfOwner = 8192;
constexpr size_t kMostGroups = 4 * kMostGroupsOfOwner;

// No user has this id. Its list holds the latest groups of all, which no total pushes out: the
// lists of users that have long gone would otherwise leave little to a newcomer.
constexpr std::pair<UserId, bool> kAllUsers{std::numeric_limits<UserId>::max(), false};

constexpr size_t kMostRunsPerGroup = 1 << 16;
constexpr size_t kMostIncarnationsPerGroup = 2048;  // Twice the ranks that a host can have.

constexpr size_t kBytesBesideRuns = 256;

// A group that has no more forgets them all.
constexpr size_t kLeastBytesToHalve = 2048;

}  // namespace

Outcomes::Group& Outcomes::touch(GroupId id, UserId user, bool has_succeeded) {
  Group& group = groups_[id];
  const Owner owner{user != kOperator ? user : group.owner.first,
                    has_succeeded || group.owner.second};
  if (owner != group.owner) unlist(id, std::exchange(group.owner, owner));
  if (kept_.contains(id)) return group;
  auto& latest = by_use_[kAllUsers];
  latest.renew(id);
  if (latest.size() > kMostGroupsOfOwner) latest.take(GroupId{latest.oldest()});
  auto& own = by_use_[owner];
  own.renew(id);
  if (own.size() > kMostGroupsOfOwner) {
    forget(own.oldest());
  } else if (groups_.size() > kMostGroups + kept_.size()) {
    const LruMap<GroupId, std::monostate>* largest = nullptr;
    for (const auto& [other, listed] : by_use_) {
      const bool is_larger = largest == nullptr || listed.size() > largest->size();
      if (is_larger && latest.find(listed.oldest()) == nullptr) largest = &listed;
    }
    if (largest != nullptr) forget(largest->oldest());
  }
  return group;
}

void Outcomes::unlist(GroupId id, Owner owner) {
  for (const Owner& each : {owner, kAllUsers}) {
    const auto listed = by_use_.find(each);
    if (listed == by_use_.end()) continue;
    listed->second.take(id);
    if (listed->second.size() == 0) by_use_.erase(listed);
  }
}

void Outcomes::keep(GroupId group, bool is_kept) {
  if (is_kept) {
    kept_.insert(group);
    if (groups_.contains(group)) unlist(group, groups_[group].owner);
  } else {
    kept_.erase(group);
    if (groups_.contains(group)) note_end(group, touch(group));
  }
}

void Outcomes::note_end(GroupId id, const Group& group) {
  size_t bytes = 0;
  for (const auto& [incarnation, successes] : group.succeeded) bytes += successes.sequences.bytes();
  if (bytes <= kLeastBytesToHalve) return;
  EndedGroups& ended = ended_[group.owner.first];
  for (; ended.bytes > kBytesOfEndedGroups; ended.whole.pop_front()) {
    cut_short(ended.whole.front().first);
    ended.bytes -= ended.whole.front().second;
  }
  ended.whole.emplace_back(id, bytes);
  ended.bytes += bytes;
}

void Outcomes::cut_short(GroupId id) {
  const auto group = groups_.find(id);
  if (group == groups_.end() || kept_.contains(id)) return;
  for (auto& [incarnation, own] : group->second.succeeded) {
    while (own.sequences.bytes() > kLeastBytesToHalve) own.sequences.forget_half();
    if (own.user == kOperator) continue;
    charge(id, incarnation, own, own.sequences.bytes() + kBytesBesideRuns);
  }
}

void Outcomes::record_success(GroupId group, Incarnation incarnation, Sequence first, Sequence last,
                              UserId user) {
  auto& by_incarnation = touch(group, user, /*has_succeeded=*/true).succeeded;
  if (by_incarnation.size() == kMostIncarnationsPerGroup && !by_incarnation.contains(incarnation)) {
    return;
  }
  Successes& own = by_incarnation[incarnation];
  own.sequences.add_and_forget_old(first, last, kMostRunsPerGroup);
  if (own.user == kOperator) own.user = user;  // An earlier daemon's log names no user.
  if (own.user == kOperator) return;
  charge(group, incarnation, own, own.sequences.bytes() + kBytesBesideRuns);
  keep_within_share(own.user);
}

void Outcomes::charge(GroupId group, Incarnation incarnation, Successes& successes, size_t bytes) {
  const size_t before = std::exchange(successes.bytes, bytes);
  if (bytes == before) return;
  Tenant& tenant = tenants_[successes.user];
  tenant.bytes = tenant.bytes - before + bytes;
  if (std::bit_width(bytes) == std::bit_width(before)) return;
  tenant.by_size.erase({std::bit_width(before), group, incarnation});
  if (bytes > 0) tenant.by_size.emplace(std::bit_width(bytes), group, incarnation);
  if (tenant.bytes == 0) tenants_.erase(successes.user);
}

void Outcomes::keep_within_share(UserId user) {
  while (tenants_.contains(user) && tenants_[user].bytes > bytes_of_tenant_) {
    const auto [size, group, incarnation] = *tenants_[user].by_size.rbegin();
    auto& by_incarnation = groups_.at(group).succeeded;
    Successes& largest = by_incarnation.at(incarnation);
    if (largest.bytes > kLeastBytesToHalve) {
      largest.sequences.forget_half();
      charge(group, incarnation, largest, largest.sequences.bytes() + kBytesBesideRuns);
    } else {
      charge(group, incarnation, largest, 0);
      by_incarnation.erase(incarnation);
    }
  }
}

void Outcomes::record_failure(GroupId group, const Error& error, UserId user) {
  Group& failed = touch(group, user);
  failed.failure = error;
  failed.user = user;
}

void Outcomes::forget(GroupId group) {
  const auto gone = groups_.extract(group);
  if (!gone) return;
  unlist(group, gone.mapped().owner);
  for (auto& [incarnation, successes] : gone.mapped().succeeded) {
    charge(group, incarnation, successes, 0);
  }
}

std::optional<Incarnation> Outcomes::succeeded_for(const OperationId& id) const {
  const auto group = groups_.find(id.group);
  if (group == groups_.end()) return std::nullopt;
  for (const auto& [incarnation, successes] : group->second.succeeded) {
    if (successes.sequences.contains(id.sequence)) return incarnation;
  }
  return std::nullopt;
}

bool Outcomes::has_success_after(const OperationId& id) const {
  const auto group = groups_.find(id.group);
  if (group == groups_.end()) return false;
  return std::ranges::any_of(group->second.succeeded, [&](const auto& each) {
    const auto& runs = each.second.sequences.runs();
    return !runs.empty() && runs.rbegin()->second > id.sequence;
  });
}

UserId Outcomes::user_of_failed(GroupId group) const {
  const auto found = groups_.find(group);
  return found != groups_.end() ? found->second.user : kOperator;
}

const Error* Outcomes::failure_of(GroupId group) const {
  const auto found = groups_.find(group);
  return found != groups_.end() && found->second.failure ? &*found->second.failure : nullptr;
}

}  // namespace weft
