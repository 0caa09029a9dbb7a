#include "lab/scenario/workload.h"

#include <algorithm>
#include <cmath>

#include "core/base/random.h"
#include "core/base/rounding.h"

namespace weft {
namespace {

// Each kind of draw has a stream of its own, so that adding skew does not move the ranks.
enum Draw : uint64_t { kPlacement, kLateness, kTransfers, kData, kParts };

uint64_t seed_for(uint64_t job_seed, Draw draw, int step) {
  return mix(mix(job_seed, draw), step);
}

double popularity_of(size_t rank, const Job& job) {
  return std::pow(static_cast<double>(rank + 1), -job.zipf);
}

std::vector<Transfer> draw_transfers(const Job& job, const std::vector<HostId>& ranks,
                                     Random random) {
  std::vector<double> weight_up_to(ranks.size());
  double total = 0;
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    weight_up_to[rank] = total += popularity_of(rank, job);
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
  if (job_.is_sharded()) {
    const int64_t element = size_of(job_.type);
    return divide_up(job_.size / element, int64_t{job_.ranks_per_group()}) * element;
  }
  const int64_t others = job_.hosts_per_group() - 1;
  return (job_.size + others - 1) / others;
}

// As tokens go to experts: by how popular each is, times a factor that differs from pair to pair.
std::vector<uint64_t> Workload::parts_sent(int step, int group, int rank) const {
  Random random(mix(mix(seed_for(seed_, kParts, step), group), rank));
  std::vector<double> weight_up_to(job_.hosts_per_group());
  double total = 0;
  for (int to = 0; to < std::ssize(weight_up_to); ++to) {
    weight_up_to[to] = total += to == rank ? 0 : popularity_of(to, job_) * (1 - random.unit());
  }
  std::vector<uint64_t> parts;
  uint64_t dealt = 0;
  for (const double weight : weight_up_to) {
    parts.push_back(std::llround(weight / total * static_cast<double>(job_.size)) - dealt);
    dealt += parts.back();
  }
  return parts;
}

uint64_t Workload::step_seed(int step, int group) const {
  return seed_for(seed_, kData, step) + mix(group);
}

}  // namespace weft
