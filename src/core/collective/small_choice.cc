#include "core/collective/small_choice.h"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "core/base/rounding.h"

namespace weft {
namespace {

// A leader keeps two copies of each follower's tensor, which must fit in the least workspace that
// the library lends.
constexpr int kMostHostsPerLeader = 8;
constexpr uint64_t kMostBytesThroughLeaders = 8 << 10;

// An operation with over 32 streams gets no tickets, and uneven parts give some hosts a few more.
constexpr uint64_t kMostPeersInExchanges = 28;
constexpr int kMostHostsInExchange = 16;

// Every peer's operand lands in scratch, as does its sum. The library lends this much, and room for
// recursive doubling or for a slot from every host, whichever is more.
constexpr uint64_t kSpareScratch = 192 << 10;

// Where no cost of a packet is given, so many peers are taken to cost as much as a round.
constexpr uint64_t kPeersInRound = 16;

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

// What the busiest host does in a team's exchanges.
struct Rounds {
  uint64_t rounds = 0;
  uint64_t peers = 0;

  Rounds operator+(Rounds other) const { return {rounds + other.rounds, peers + other.peers}; }
};

Rounds exchanges_among(int hosts, int hosts_in_exchange) {
  if (hosts == 1) return {};
  const int parts = parts_in_exchange(hosts, hosts_in_exchange);
  return Rounds{1, parts - 1U} + exchanges_among(divide_up(hosts, parts), hosts_in_exchange);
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

  Estimate of(const SmallPlan& plan, int hosts, int rows) const {
    if (plan.algorithm == Algorithm::kCirculant) return scattering(hosts, 1);
    if (plan.algorithm == Algorithm::kTwoLevel) {
      return scattering(hosts, rows) + doubling(rows, hosts / rows);
    }
    if (plan.hosts_per_leader == 1) return doubling(hosts);
    const int leaders = divide_up(hosts, plan.hosts_per_leader);
    return following(hosts, leaders, plan.hosts_per_leader) + doubling(leaders);
  }

  Estimate exchanging(int hosts, Rounds each) const {
    const uint64_t least = costs_.packet > 0 ? 0 : costs_.latency / kPeersInRound;
    return {each.rounds * costs_.latency + each.peers * std::max(sending(bytes_), least),
            each.peers * hosts * slots_};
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
  std::vector<SmallPlan> plans = {{}};
  for (int size = 2; size <= kMostHostsPerLeader && bytes <= kMostBytesThroughLeaders; ++size) {
    plans.push_back({.hosts_per_leader = size});
  }
  plans.push_back({Algorithm::kCirculant});
  if (rows > 1) plans.push_back({Algorithm::kTwoLevel});
  return std::ranges::min(plans, {}, [&](const SmallPlan& plan) {
    return estimator.time_of(estimator.of(plan, hosts, rows));
  });
}

SmallPlan exchanges_if_quicker(const SmallPlan& usual, const SmallCosts& costs, uint64_t bytes,
                               int hosts, int rows) {
  // Hosts that share cores wait for them in every exchange, which the estimates leave out.
  if (hosts < 3 || costs.shared_cores > 0 || costs.latency > costs.latency_of_hardware) {
    return usual;
  }
  const Estimator estimator(costs, bytes);
  const uint64_t spare =
      kSpareScratch + static_cast<uint64_t>(std::min(hosts, kMostOperands)) * costs.slot_bytes;
  SmallPlan best = usual;
  uint64_t least = estimator.time_of(estimator.of(usual, hosts, rows));
  const auto consider = [&](SmallPlan plan, Rounds each, uint64_t time_saved) {
    const uint64_t copies = 2 * each.peers;
    const bool fits = copies <= 2 * rounds_for(hosts + 1) || copies * bytes <= spare;
    const uint64_t time = estimator.time_of(estimator.exchanging(hosts, each)) - time_saved;
    if (!fits || each.peers > kMostPeersInExchanges || time >= least) return;
    least = time;
    best = plan;
  };
  // Operands that would queue at their host for long are spaced out by its senders' windows.
  const uint64_t most =
      std::min<uint64_t>(kMostHostsInExchange, 1 + costs.latency / (2 * bytes + 1));
  for (int size = 3; std::cmp_less_equal(size, most); ++size) {
    consider({.hosts_in_exchange = size}, exchanges_among(hosts, size), 0);
    if (rows == 1) continue;
    // Its last acknowledgements keep within a rack.
    consider({.algorithm = Algorithm::kTwoLevel, .hosts_in_exchange = size},
             exchanges_among(rows, size) + exchanges_among(hosts / rows, size), costs.latency / 2);
  }
  return best;
}

// The fewest parts that need no more rounds than the most would.
int parts_in_exchange(int hosts, int hosts_in_exchange) {
  const auto rounds_with = [hosts](int parts) {
    int rounds = 0;
    for (int left = hosts; left > 1; left = divide_up(left, parts)) ++rounds;
    return rounds;
  };
  if (hosts <= hosts_in_exchange) return hosts;
  int parts = 2;
  while (rounds_with(parts) > rounds_with(hosts_in_exchange)) ++parts;
  // Parts of equal size have tickets for all their streams.
  for (int even = parts; even <= hosts_in_exchange; ++even) {
    if (hosts % even == 0) return even;
  }
  return std::min(parts, hosts / 2);
}

}  // namespace weft
