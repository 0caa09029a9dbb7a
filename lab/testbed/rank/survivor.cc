#include "lab/testbed/rank/survivor.h"

#include <algorithm>
#include <numeric>

#include "core/base/random.h"

namespace weft::testbed {
namespace {

// The job's own timeout may be far less than its processes take to start.
constexpr double kSecondsToMeet = 30;

}  // namespace

Survivor::Survivor(const Rank& rank) : rank_(rank), remaining_(rank.count()) {
  std::iota(remaining_.begin(), remaining_.end(), 0);
}

Status Survivor::meet_the_others() const {
  const weft_call barrier{.kind = WEFT_BARRIER, .timeout_seconds = kSecondsToMeet};
  return status_of(weft_start(rank_.group, &barrier, nullptr));
}

Status Survivor::step(const weft_call& call) {
  std::vector<weft_fate> fates(remaining_.size());
  if (status_) status_ = status_of(weft_step(rank_.group, &call, 1, nullptr, fates.data()));
  if (!status_) return status_;
  absent_ = lost_;
  std::vector<int> stayed;
  for (size_t index = 0; index < fates.size(); ++index) {
    (fates[index] == WEFT_STAYED ? stayed : lost_).push_back(remaining_[index]);
    if (fates[index] == WEFT_LOST) absent_.push_back(remaining_[index]);
  }
  remaining_ = std::move(stayed);
  std::ranges::sort(absent_);
  return {};
}

void Survivor::describe_step(Ended& ended) const {
  const auto hosts = rank_.workload.group(rank_.group_index());
  for (const int rank : lost_) ended.add_lost_hosts(hosts[rank / rank_.job().ranks_per_host]);
  for (const int rank : absent_) ended.set_contributors(mix(ended.contributors(), rank + 1));
}

bool Survivor::stands_in_for(int rank) const {
  return remaining_.front() == rank_.number() && std::ranges::count(lost_, rank) > 0;
}

}  // namespace weft::testbed
