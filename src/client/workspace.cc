#include "client/workspace.h"

#include <algorithm>
#include <bit>

#include "core/collective/collector.h"
#include "core/collective/rank_work.h"
#include "core/collective/sliced/sliced_all_reduce.h"
#include "core/collective/summation.h"
#include "core/wire/packet.h"

namespace weft::clients {
namespace {

// What this host's ranks get of a reduce-scatter. It may have far more of them than the others.
uint64_t own_parts(const Collective& collective, const Roster& roster, BufferSizes sizes,
                   const Welcome& fabric) {
  if (collective.kind == CollectiveKind::kReduce) return sizes.input_bytes;
  uint64_t bytes = 0;
  for (const int rank : roster.ranks_of(roster.member_at(static_cast<HostId>(fabric.host)))) {
    bytes += buffer_sizes(collective, roster, rank).output_bytes;
  }
  return bytes;
}

bool has_owners_only(const Collective& collective) {
  return collective.kind == CollectiveKind::kReduceScatter ||
         collective.kind == CollectiveKind::kReduce;
}

uint64_t scratch_for_rounds(const Collective& collective, const Roster& roster, BufferSizes sizes,
                            const Welcome& fabric) {
  // Recursive doubling exchanges the whole tensor in each round. Unless it is asked for by name, it
  // is chosen only for one that takes a round trip or two to send.
  const auto measured = static_cast<uint64_t>(fabric.link_rate.bytes_in(roster.round_trip()));
  uint64_t in_each_round =
      std::min(sizes.input_bytes, 2 * std::max(fabric.round_trip_bytes, measured));
  uint64_t widened = std::min({sizes.input_bytes, kMostBytesWidened,
                               in_each_round + roster.members() * fabric.slot_bytes_in_all_lanes});
  if (has_owners_only(collective)) {
    // Any round may carry nearly all of an uneven tensor.
    const uint64_t most = collective.counts.empty() ? own_parts(collective, roster, sizes, fabric)
                                                    : sizes.input_bytes;
    in_each_round += std::min(most, roster.members() * fabric.round_trip_bytes);
  } else if (!chooses_by_size(collective.algorithm)) {
    widened = sizes.input_bytes;
    if (collective.algorithm == Algorithm::kRecursiveDoubling) in_each_round = sizes.input_bytes;
  }
  const uint64_t rounds = std::bit_width(static_cast<unsigned>(roster.members()));
  const unsigned widening = widening_for_rounds(collective);
  const uint64_t whole = sizes.input_bytes
                         << least_widening(collective.element, collective.reduction);
  return 3 * std::max(whole, widened << widening) + (2 * rounds * in_each_round << widening);
}

// Operands that come straight to their owner take a tensor at each level, but at least a slot each.
uint64_t scratch_for_owners(const Collective& collective, const Roster& roster, BufferSizes sizes,
                            const Welcome& fabric) {
  const uint64_t slots = fabric.slot_bytes_in_all_lanes;
  uint64_t least = std::min(roster.members(), kMostOperands) * slots;
  if (has_owners_only(collective)) {
    const uint64_t own = own_parts(collective, roster, sizes, fabric);
    least = roster.members() * std::min(slots, own);
    if (!collective.counts.empty()) {
      const uint64_t in_slots = own + Roster::kMostRanksPerHost * slots;
      least += std::min(roster.members() * own, Collector::scratch_for(in_slots, roster.members()));
    }
  }
  return (3 * sizes.input_bytes + least)
         << least_widening(collective.element, collective.reduction);
}

}  // namespace

uint64_t workspace_bytes(const Collective& collective, const Roster& roster, BufferSizes sizes,
                         const Welcome& fabric) {
  constexpr uint64_t kBytesPerMember = 256;
  constexpr uint64_t kSlack = 256 << 10;
  using enum CollectiveKind;
  const CollectiveKind kind = collective.kind;
  const bool may_change_plan = kind == kAllReduce || kind == kBarrier || kind == kRollCall;
  const uint64_t words =
      may_change_plan ? 2 * most_streams_with_relief(roster.members(), kMostLanes) : 0;
  const uint64_t for_helpers =
      RoomForHelpers::of(collective, roster, static_cast<HostId>(fabric.host)).bytes();
  const uint64_t fixed =
      kSlack + for_helpers + std::max(kBytesPerMember * roster.members(), words * sizeof(uint64_t));
  if (!reduces(collective.kind) && collective.kind != CollectiveKind::kRollCall) return fixed;
  const uint64_t if_sliced =
      kind == kAllReduce && chooses_by_size(collective.algorithm)
          ? most_workspace_if_sliced(collective, roster, fabric.slot_bytes_in_all_lanes)
          : 0;
  return fixed + std::max({scratch_for_rounds(collective, roster, sizes, fabric),
                           scratch_for_owners(collective, roster, sizes, fabric), if_sliced});
}

}  // namespace weft::clients
