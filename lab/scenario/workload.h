#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "lab/scenario/scenario.h"

namespace weft {

struct Transfer {
  HostId from = 0;
  HostId to = 0;
  int64_t bytes = 0;

  bool operator==(const Transfer&) const = default;
};

// What one job does, with everything drawn from the seed. The simulator and every process of a
// real run compute it independently and agree. Any step can be asked for in any order.
class Workload {
 public:
  Workload(const Scenario& scenario, int job_index);

  const Job& job() const { return job_; }

  // The job's hosts in rank order.
  const std::vector<HostId>& ranks() const { return ranks_; }

  // Those of one of its groups.
  std::span<const HostId> group(int index) const {
    return std::span(ranks_).subspan(static_cast<size_t>(index) * job_.hosts_per_group(),
                                     job_.hosts_per_group());
  }

  // How long after a step's release the host at `rank` enters it.
  Duration lateness(int step, int rank) const;

  // A step's time starts to run this long after its release.
  Duration largest_lateness(int step) const;

  // Every transfer of a step of a permutation, an incast or a `transfers` job. Empty for the
  // others.
  std::vector<Transfer> transfers(int step) const;

  // What a host of an all-to-all sends to each other one of its group: size / (hosts - 1), rounded
  // up. In a reduce-scatter or an all-gather, one rank's part: size / ranks, rounded up to
  // elements.
  int64_t part_bytes() const;

  // The bytes that one rank of a group sends to each in an uneven all-to-all. They add up to
  // `size`, and none are for itself.
  std::vector<uint64_t> parts_sent(int step, int group, int rank) const;

  // Differs for every scenario seed, job, step and group: for the step's data.
  uint64_t step_seed(int step, int group = 0) const;

 private:
  Job job_;
  uint64_t seed_;
  std::vector<HostId> ranks_;
};

}  // namespace weft
