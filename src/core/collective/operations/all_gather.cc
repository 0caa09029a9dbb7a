// All-gather. A host receives S bytes for each rank on another host, once for all its own ranks.
//
// On several racks, each host sends its block to its row and to its Relays, which pass it on to
// their rows. Otherwise a large one takes a ring in leaf order, in N - 1 steps, and a small one the
// circulant pattern, in ceil(log2 N).

#include <utility>
#include <vector>

#include "core/collective/counts.h"
#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"
#include "core/collective/relays.h"

namespace weft {
namespace {

// Parts that travel together: one rank's, or those of consecutive ranks that fit in one packet.
struct Bundle {
  Ranks ranks;
  Extent extent;
  uint64_t origin = 0;  // For all its parts, which so have one lane.
};
using Bundles = std::vector<std::vector<Bundle>>;  // By the member that has their first rank.

// `joins(rank)` says whether a rank may travel with the one before it.
template <typename Joins>
Bundles bundle(const Planning& planning, const Parts& parts, Joins joins) {
  Bundles bundles(planning.roster.members());
  Bundle* last = nullptr;
  for (int rank = 0; rank < planning.roster.ranks(); ++rank) {
    const Extent part = parts.of(rank);
    if (last != nullptr && joins(rank) &&
        std::cmp_less_equal(last->extent.length + part.length, planning.builder.slot_bytes())) {
      ++last->ranks.size;
      last->extent.length += part.length;
    } else {
      std::vector<Bundle>& own = bundles[planning.roster.member_of(rank)];
      last = part.length > 0 ? &own.emplace_back(Bundle{{rank, 1}, part}) : nullptr;
    }
  }
  return bundles;
}

class GatherByRacks {
 public:
  GatherByRacks(const Planning& planning, const Parts& parts, const Relays& relays)
      : roster_(planning.roster),
        builder_(planning.builder),
        parts_(parts),
        relays_(relays),
        self_(roster_.member_at(planning.self)),
        mates_(relays.mates_of(self_)),
        streams_(builder_, roster_),
        joined_(builder_.local_work()) {}

  void plan(const Bundles& bundles) {
    const int own_row = relays_.row_of(self_);
    for (const int member : relays_.members_of(own_row)) {
      for (const Bundle& each : bundles[member]) share_in_own_row(each, member == self_);
    }
    uint64_t relayed = 0;
    for (int row = own_row + relays_.rows() - 1; row > own_row; --row) {
      for (const int member : relays_.members_of(row)) {
        const int relay = relays_.relay_of(member, own_row);
        for (const Bundle& each : bundles[member]) {
          const Gate gate = receive(relay == self_ ? member : relay, each.extent, each);
          if (relay != self_) continue;
          builder_.set_turn(relays_.turn_after(relayed += each.extent.length));
          for (const int mate : mates_) pass_on(mate, each, gate);
        }
      }
    }
    builder_.expect_incast();
  }

 private:
  Gate receive(int member, Extent extent, const Bundle& bundle, Place from = Place()) {
    return builder_.add(
        streams_.from(member),
        Range{.length = extent.length, .from = from, .to = output_at(extent.offset)},
        bundle.origin);
  }

  void pass_on(int member, const Bundle& bundle, Gate gate) {
    const auto [offset, length] = bundle.extent;
    builder_.add(streams_.to(member),
                 Range{.length = length, .from = output_at(offset), .gates = {gate}},
                 bundle.origin);
  }

  void share_in_own_row(const Bundle& bundle, bool is_own) {
    Gate whole;
    builder_.set_turn(relays_.turn_after(0));
    for (int rank = bundle.ranks.first; bundle.ranks.contains(rank); ++rank) {
      const Extent part = parts_.of(rank);
      if (part.length == 0) continue;
      Place input;
      if (roster_.member_of(rank) == self_) {
        input = input_at(0, roster_.local_index_of(rank));
        for (const int mate : mates_) {
          builder_.add(streams_.to(mate), Range{.length = part.length, .from = input},
                       bundle.origin);
        }
      }
      whole = receive(roster_.member_of(rank), part, bundle, input);
      // A gate opens for a whole slot at once, so the last of these stands for the bundle.
      if (is_own && bundle.ranks.size > 1) {
        whole =
            builder_.add(joined_, Range{.length = part.length, .gates = {whole}}, bundle.origin);
      }
    }
    builder_.set_turn(0);  // Whole rows wait for these.
    for (int shift = 1; is_own && shift < relays_.rows(); ++shift) {
      pass_on(relays_.relay_of(self_, relays_.row_of(self_) + shift), bundle, whole);
    }
  }

  const Roster& roster_;
  Builder& builder_;
  const Parts& parts_;
  const Relays& relays_;
  int self_;  // As a member.
  std::vector<int> mates_;
  MemberStreams streams_;
  Inlet joined_;
};

void gather_on_one_level(const Planning& planning, const Parts& parts) {
  Dataflow flow(planning.builder, {});

  Inlet local = planning.builder.local_work();
  for (const int rank : planning.own_ranks()) {
    const Place input = input_at(0, planning.roster.local_index_of(rank));
    const Extent part = parts.of(rank);
    planning.builder.add(local,
                         Range{.length = part.length, .from = input, .to = output_at(part.offset)});
    flow.hold(part, input);
  }

  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const Partition blocks = parts.by_hosts(team);
  const int leaves = static_cast<int>(planning.roster.by_leaf().size());
  const bool use_ring = planning.chooser.choose([&](const Costs& costs) {
    return costs.ring_hides_latency(parts.total_bytes(), team.size(), leaves);
  });
  if (use_ring) {
    RingPattern(flow, team, blocks).all_gather();
  } else {
    circulant_all_gather(flow, team, blocks);
  }
}

}  // namespace

void plan_all_gather(const Planning& planning) {
  const Roster& roster = planning.roster;
  const Parts parts(planning.collective, roster);
  Bundles bundles;
  const auto blocks_in = [&](const Relays& relays) {
    bundles = bundle(planning, parts, [&](int rank) {
      return relays.row_of(roster.member_of(rank)) == relays.row_of(roster.member_of(rank - 1));
    });
    std::vector<uint64_t> blocks(roster.members());
    for (int member = 0; member < roster.members(); ++member) {
      for (Bundle& each : bundles[member]) {
        blocks[member] += each.extent.length;
        each.origin =
            relays.origin_of(each.extent.offset, member, bundles[member].front().extent.offset,
                             planning.builder.stripes());
      }
    }
    return blocks;
  };
  const std::optional<Relays> relays = planning.chooser.choose([&](const Costs& costs) {
    return Relays::choose(roster, {parts.total_bytes()}, blocks_in, costs);
  });
  if (!relays) return gather_on_one_level(planning, parts);
  GatherByRacks(planning, parts, *relays).plan(bundles);
}

}  // namespace weft
