#include "daemon/clients/plan_cache.h"

#include <algorithm>

namespace weft::clients {
namespace {

constexpr size_t kMostPlans = 32;
constexpr size_t kMostSize = 1 << 19;  // About 25 MB: an all-reduce of 3 GB on 16,384 hosts.

size_t size_of(const Schedule& schedule) {
  size_t size = 0;
  for (const auto* streams : {&schedule.incoming, &schedule.outgoing}) {
    for (const Stream& stream : *streams) {
      size += 1 + stream.ranges.size();
      for (const Terms& terms : stream.terms) size += terms.size();
    }
  }
  return size;
}

}  // namespace

std::shared_ptr<const PlanCache::Plan> PlanCache::find(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(plans_, [&](const auto& entry) {
    const Key& kept = entry.first;
    return kept.collective == key.collective && kept.finish == key.finish &&
           kept.relief == key.relief && kept.roster.lock() == key.roster.lock();
  });
  if (found == plans_.end()) return nullptr;
  plans_.splice(plans_.begin(), plans_, found);
  return found->second;
}

void PlanCache::offer(const Key& key, const Schedule& schedule, uint64_t fingerprint) {
  const size_t size = size_of(schedule) + key.collective.counts.size();
  // A send is as quick to plan as to copy, and counts between pairs change with every step.
  if (size > kMostSize || key.collective.kind == CollectiveKind::kSend ||
      schedule.has_pair_counts) {
    return;
  }
  auto plan = std::make_shared<const Plan>(Plan{schedule, fingerprint, size});
  decltype(plans_) dropped;  // Freed after the lock is, which the packet thread may be waiting for.
  const std::lock_guard lock(mutex_);
  plans_.emplace_front(key, std::move(plan));
  size_t count = 0;
  size_t total = 0;
  for (auto next = plans_.begin(); next != plans_.end();) {
    const auto entry = next++;
    total += entry->second->size;
    if (++count > kMostPlans || total > kMostSize || entry->first.roster.expired()) {
      dropped.splice(dropped.end(), plans_, entry);
    }
  }
}

}  // namespace weft::clients
