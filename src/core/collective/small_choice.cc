#include "core/collective/small_choice.h"

#include <algorithm>
#include <bit>

#include "core/base/rounding.h"

namespace weft {
namespace {

// A leader keeps two copies of each follower's tensor, which must fit in the least workspace that
// the library lends.
constexpr int kMostHostsPerLeader = 8;
constexpr uint64_t kMostBytesThroughLeaders = 8 << 10;

struct Estimate {
  uint64_t chain = 0;    // The longest chain of rounds, if every host had a core.
  uint64_t packets = 0;  // Of data, from all hosts.

  Estimate operator+(Estimate other) const {
    return {chain + other.chain, packets + other.packets};
  }
};

uint64_t rounds_for(int hosts) {
  return std::bit_width(static_cast<unsigned>(hosts - 1));
}

class Estimator {
 public:
  Estimator(const SmallCosts& costs, uint64_t bytes)
      : costs_(costs), bytes_(bytes), slots_(divide_up(bytes, costs.slot_bytes)) {}

  // Where cores are shared, every packet holds up all hosts, and not only those at its ends.
  uint64_t time_of(Estimate estimate) const {
    if (costs_.shared_cores == 0) return estimate.chain;
    return estimate.chain + estimate.packets * costs_.packet / costs_.shared_cores;
  }

  // Each of `hosts` doubles a block of its own, as do `columns` such teams side by side.
  Estimate doubling(int hosts, int columns = 1) const {
    const auto participants = static_cast<int>(std::bit_floor(static_cast<unsigned>(hosts)));
    const uint64_t rounds = rounds_for(participants);
    const uint64_t pairs = hosts - participants;
    const uint64_t block = std::min(bytes_, divide_up(slots_, columns) * costs_.slot_bytes);
    return {(rounds + (pairs > 0 ? 2 : 0)) * (costs_.latency + sending(block)),
            (rounds * participants + 2 * pairs) * slots_};
  }

  // To the leaders and back.
  Estimate following(int hosts, int leaders, int hosts_per_leader) const {
    return {2 * (costs_.latency + (hosts_per_leader - 1) * sending(bytes_)),
            2 * slots_ * (hosts - leaders)};
  }

  // A reduce-scatter and an all-gather within each row. Every round takes at least a packet.
  Estimate scattering(int hosts, int rows) const {
    const uint64_t rounds = rounds_for(divide_up(hosts, rows));
    const uint64_t one_packet = sending(std::min<uint64_t>(bytes_, costs_.slot_bytes));
    return {2 * (rounds * costs_.latency + std::max(sending(bytes_), rounds * one_packet)),
            2 * slots_ * (hosts - rows)};
  }

 private:
  // The processor and the link work side by side, so the slower sets the pace.
  uint64_t sending(uint64_t bytes) const {
    return std::max(bytes, divide_up(bytes, costs_.slot_bytes) * costs_.packet);
  }

  SmallCosts costs_;
  uint64_t bytes_;
  uint64_t slots_;
};

}  // namespace

SmallPlan choose_small_plan(const SmallCosts& costs, uint64_t bytes, int hosts, int rows) {
  const Estimator estimator(costs, bytes);
  SmallPlan best;
  uint64_t least = estimator.time_of(estimator.doubling(hosts));
  const auto consider = [&](SmallPlan plan, Estimate estimate) {
    if (estimator.time_of(estimate) >= least) return;
    least = estimator.time_of(estimate);
    best = plan;
  };

  for (int size = 2; size <= kMostHostsPerLeader && bytes <= kMostBytesThroughLeaders; ++size) {
    const int leaders = divide_up(hosts, size);
    consider({.hosts_per_leader = size},
             estimator.following(hosts, leaders, size) + estimator.doubling(leaders));
  }
  consider({Algorithm::kCirculant}, estimator.scattering(hosts, 1));
  if (rows > 1) {
    consider({Algorithm::kTwoLevel},
             estimator.scattering(hosts, rows) + estimator.doubling(rows, hosts / rows));
  }
  return best;
}

}  // namespace weft
