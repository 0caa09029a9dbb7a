#include "core/transport/outcomes.h"

namespace weft {
namespace {

constexpr size_t kMostGroups = 8192;
constexpr size_t kMostRunsPerGroup = 1 << 16;
constexpr size_t kMostIncarnationsPerGroup = 2048;  // Twice the ranks that a host can have.

}  // namespace

Outcomes::Group& Outcomes::touch(GroupId id) {
  if (!kept_.contains(id)) by_use_.renew(id);
  if (by_use_.size() > kMostGroups) forget(by_use_.oldest());
  return groups_[id];
}

void Outcomes::keep(GroupId group, bool is_kept) {
  if (is_kept) {
    kept_.insert(group);
    by_use_.take(group);
  } else {
    kept_.erase(group);
    if (groups_.contains(group)) touch(group);
  }
}

void Outcomes::record_success(GroupId group, Incarnation incarnation, Sequence first,
                              Sequence last) {
  auto& by_incarnation = touch(group).succeeded;
  if (by_incarnation.size() == kMostIncarnationsPerGroup && !by_incarnation.contains(incarnation)) {
    return;
  }
  by_incarnation[incarnation].add_and_forget_old(first, last, kMostRunsPerGroup);
}

void Outcomes::record_failure(GroupId group, const Error& error, UserId user) {
  Group& failed = touch(group);
  failed.failure = error;
  failed.user = user;
}

void Outcomes::forget(GroupId group) {
  by_use_.take(group);
  groups_.erase(group);
}

std::optional<Incarnation> Outcomes::succeeded_for(const OperationId& id) const {
  const auto group = groups_.find(id.group);
  if (group == groups_.end()) return std::nullopt;
  for (const auto& [incarnation, sequences] : group->second.succeeded) {
    if (sequences.contains(id.sequence)) return incarnation;
  }
  return std::nullopt;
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
