#include "lab/scenario/workload.h"

#include <algorithm>
#include <cmath>

#include "core/base/random.h"

namespace weft {
namespace {

// Each kind of draw has a stream of its own, so that adding skew does not move the ranks.
enum Draw : uint64_t { kPlacement, kLateness, kTransfers, kData };

uint64_t seed_for(uint64_t job_seed, Draw draw, int step) {
  return mix(mix(job_seed, draw), step);
}

std::vector<Transfer> draw_transfers(const Job& job, const std::vector<HostId>& ranks,
                                     Random random) {
  std::vector<double> weight_up_to(ranks.size());
  double total = 0;
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    weight_up_to[rank] = total += std::pow(static_cast<double>(rank + 1), -job.zipf);
  }
  const double spread = static_cast<double>(job.size) / static_cast<double>(job.min_size);
  std::vector<Transfer> transfers(job.count);
  for (Transfer& transfer : transfers) {
    const auto last = weight_up_to.end() - 1;
    const size_t receiver =
        std::upper_bound(weight_up_to.begin(), last, random.unit() * total) - weight_up_to.begin();
    const size_t sender = (receiver + 1 + random.below(ranks.size() - 1)) % ranks.size();
    const int64_t bytes =
        std::llround(static_cast<double>(job.min_size) * std::pow(spread, random.unit()));
    transfer = {ranks[sender], ranks[receiver], std::clamp(bytes, job.min_size, job.size)};
  }
  return transfers;
}

}  // namespace

Workload::Workload(const Scenario& scenario, int job_index)
    : job_(scenario.jobs[job_index]), seed_(mix(scenario.seed, job_index)), ranks_(job_.hosts) {
  const Shape& shape = scenario.settings.shape;
  if (job_.placement == Placement::kStriped) {
    std::stable_sort(ranks_.begin(), ranks_.end(), [&](HostId first, HostId second) {
      return shape.position_of(first) < shape.position_of(second);
    });
  } else if (job_.placement == Placement::kRandom) {
    Random(seed_for(seed_, kPlacement, 0)).shuffle(ranks_);
  }
}

Duration Workload::lateness(int step, int rank) const {
  if (!job_.late.empty()) {
    return std::ranges::count(job_.late, ranks_[rank]) > 0 ? job_.skew : Duration();
  }
  return scaled(job_.skew, Random(mix(seed_for(seed_, kLateness, step), rank)).unit());
}

Duration Workload::largest_lateness(int step) const {
  Duration largest{};
  for (size_t rank = 0; rank < ranks_.size() && job_.skew > 0s; ++rank) {
    largest = std::max(largest, lateness(step, static_cast<int>(rank)));
  }
  return largest;
}

std::vector<Transfer> Workload::transfers(int step) const {
  if (job_.kind == JobKind::kTransfers) {
    return draw_transfers(job_, ranks_, Random(seed_for(seed_, kTransfers, step)));
  }
  std::vector<Transfer> transfers;
  for (int index = 0; index < job_.groups; ++index) {
    const std::span<const HostId> hosts = group(index);
    for (size_t rank = 0; rank < hosts.size(); ++rank) {
      if (job_.kind == JobKind::kPermutation) {
        transfers.push_back({hosts[rank], hosts[(rank + 1) % hosts.size()], job_.size});
      } else if (job_.kind == JobKind::kIncast && rank > 0) {
        transfers.push_back({hosts[rank], hosts[0], job_.size});
      }
    }
  }
  return transfers;
}

int64_t Workload::part_bytes() const {
  const int64_t others = job_.hosts_per_group() - 1;
  return (job_.size + others - 1) / others;
}

uint64_t Workload::step_seed(int step, int group) const {
  return seed_for(seed_, kData, step) + mix(group);
}

}  // namespace weft
