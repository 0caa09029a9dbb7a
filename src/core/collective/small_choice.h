#pragma once

#include <cstdint>
#include <tuple>

#include "core/collective/collective.h"

namespace weft {

// How to all-reduce a tensor that a link sends in less time than a packet takes to cross the
// fabric.
struct SmallPlan {
  Algorithm algorithm = Algorithm::kRecursiveDoubling;  // Or kCirculant, or kTwoLevel.

  // Recursive doubling is among leaders, each of which first sums this many hosts' tensors.
  int hosts_per_leader = 1;

  // Unless this is 0, each round is an exchange among up to so many hosts. With kTwoLevel, those
  // between racks come first, and the rest keep within each.
  int hosts_in_exchange = 0;

  auto as_tuple() const { return std::tie(algorithm, hosts_per_leader, hosts_in_exchange); }
  bool operator==(const SmallPlan&) const = default;
};

// What the choice goes by. Times are in the bytes that a link carries meanwhile.
struct SmallCosts {
  uint64_t latency = 0;  // Of one round.
  uint64_t packet = 0;   // Settings::packet_cost.
  int shared_cores = 0;
  int slot_bytes = 0;
  uint64_t latency_of_hardware = 0;  // A longer round may be spent in software. 0 if any may be.

  // Software may take as long over a packet as over a round, even if nobody has said so.
  bool are_packets_cheap() const { return packet == 0 && latency <= latency_of_hardware; }
};

// The plan that should end soonest. The hosts can form `rows` rows, which is 1 to rule out two
// levels.
SmallPlan choose_small_plan(const SmallCosts& costs, uint64_t bytes, int hosts, int rows);

// Exchanges take fewer rounds than the `usual` plan, and more packets.
SmallPlan exchanges_if_quicker(const SmallPlan& usual, const SmallCosts& costs, uint64_t bytes,
                               int hosts, int rows);

// Into how many parts so many hosts are cut for the last of their exchanges. Either each is one
// host, or none is.
int parts_in_exchange(int hosts, int hosts_in_exchange);

}  // namespace weft
