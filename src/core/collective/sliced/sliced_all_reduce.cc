#include "core/collective/sliced/sliced_all_reduce.h"

#include <algorithm>

#include "core/collective/sliced/decision_logs.h"
#include "core/collective/sliced/sliced_lane.h"
#include "core/wire/packet.h"

namespace weft {
namespace {

// In a smaller rack, least_load_if_sliced() is little less than a host's usual load. And in a row
// that joins several, the records cross the spines.
constexpr size_t kSmallestRack = 8;

// If a cable slows in mid-call, a relief keeps the work of a fixed plan, but not of this one. In a
// smaller rack the deputies do not make up for that.
constexpr size_t kSmallestRackWithRelief = 16;

// The hosts of a shorter row would need much scratch as deputies.
constexpr int kShortestRow = 6;

// This plan has state, and so is made anew for every call, in a time that grows with the group.
constexpr uint64_t kFewestBytesForEachHost = 16 << 10;

// With fewer in each lane, all is decided before anybody can have fallen behind.
constexpr uint64_t kFewestSlicesInLane = 6;

// A host is left with the few slices that it has decided ahead, so each lane should have many. But
// every other slice costs a record to each partner, which its blocks must outweigh.
constexpr uint64_t kSlicesWanted = 32;
constexpr uint64_t kFewestSlotsInBlock = 8;

// The end of each block costs an acknowledgement, and amid losses a few tail probes.
constexpr uint64_t kDearSlicesWanted = 16;

// Scratch holds so many, or hosts could not get far enough ahead to be given work.
constexpr uint64_t kSlicesAhead = 8;

// As in a Grid. Each has a few ranges for every peer.
constexpr uint64_t kMostSlices = 2048;

// Tells this plan's Schedule::choices from those of any other on the same grid.
constexpr uint64_t kSlicedChoice = 0x511ced;

uint64_t longest_slice(const Grid& grid, Load load, const Costs& costs, const Settings& settings) {
  const SlicingRules& rules = settings.slicing;
  if (rules.fewest_slices > 0) return divide_up(load.bytes, rules.fewest_slices);
  const uint64_t wanted = std::min(
      divide_up(load.bytes, settings.are_packets_dear() ? kDearSlicesWanted : kSlicesWanted),
      rules.most_bytes_ahead / kSlicesAhead);
  return std::max({wanted / load.lanes, divide_up(load.bytes, kMostSlices), costs.latency_bytes / 2,
                   kFewestSlotsInBlock * costs.quiet.slot_bytes * grid.rows.front().owners()});
}

bool has_large_racks(const Roster& roster, Algorithm algorithm) {
  const size_t least = algorithm == Algorithm::kAuto ? kSmallestRackWithRelief : kSmallestRack;
  int64_t in_large = 0;
  for (const std::vector<int>& rack : roster.by_leaf()) {
    if (rack.size() >= least) in_large += std::ssize(rack);
  }
  return 2 * in_large > roster.members();
}

// None if slices would gain nothing.
std::optional<Grid> choose_grid(const Collective& collective, const Roster& roster,
                                const Settings& settings, Chooser& chooser) {
  const SlicingRules& rules = settings.slicing;
  const bool is_forced = rules.fewest_slices > 0;
  if (collective.kind != CollectiveKind::kAllReduce || !chooses_by_size(collective.algorithm) ||
      collective.count == 0 || roster.members() == 1 ||
      !(is_forced || has_large_racks(roster, collective.algorithm))) {
    return std::nullopt;
  }
  const Load load = load_of(collective, roster, settings);
  if (!is_forced && load.bytes < kFewestBytesForEachHost * roster.members()) return std::nullopt;
  const HostId anybody = roster.hosts().front();
  Builder unused(anybody, settings.slot_bytes(), {});
  if (!is_forced &&
      !usually_takes_two_levels({collective, roster, anybody, unused, load.bytes, chooser})) {
    return std::nullopt;
  }
  const HostRates rates(roster.members(), kFullRate);
  Grid grid = chooser.choose([&](const Costs& costs) {
    Grid best = Grid::best(roster, rates, load, costs);
    best.slice_bytes =
        std::min(best.slice_bytes,
                 round_up(longest_slice(best, load, costs, settings), costs.quiet.slot_bytes));
    return best;
  });
  const bool pays = std::ranges::min(grid.rows, {}, &Row::owners).owners() >= kShortestRow &&
                    load.bytes / grid.slice_bytes >= kFewestSlicesInLane * load.lanes;
  return pays || is_forced ? std::optional(std::move(grid)) : std::nullopt;
}

// If nothing is handed over.
double part_between_racks(const SlicedCall& call, const Shape& shape) {
  const auto is_mate_abroad = [&](const Partner& partner) {
    return partner.seat.row == call.seat().row &&
           shape.rack_of(partner.host) != shape.rack_of(call.self);
  };
  const double column = 1 - 1.0 / static_cast<double>(call.grid.rows.size());
  return (static_cast<double>(std::ranges::count_if(call.partners, is_mate_abroad)) + column) /
         (call.grid.rows[call.seat().row].owners() - 1 + column);
}

// If a rack's hosts hand the part p of their duties to other rows, each has 2 - p tensors on its
// ports, and adds p to the 2 / m of its column on the uplinks. Those must stay the less busy.
std::optional<double> room_abroad(const SlicedCall& call, const Settings& settings) {
  constexpr double kMostLoadOfUplinks = 1;
  const int length = call.length_of_row(call.seat());
  const auto in_rack = std::ranges::count_if(call.partners, [&](const Partner& partner) {
    return partner.seat.row == call.seat().row &&
           settings.shape.rack_of(partner.host) == settings.shape.rack_of(call.self);
  });
  if (2 * in_rack <= length) return std::nullopt;
  const double uplinks = kMostLoadOfUplinks * settings.spines_to_reckon_with();
  const double hosts = settings.shape.hosts_per_leaf;
  return std::clamp(2 * (uplinks - hosts / length) / (uplinks + hosts), 0.0, 1.0);
}

}  // namespace

bool is_sliced(const Collective& collective, const Roster& roster, const Settings& settings) {
  Chooser chooser(Costs::of(settings));
  return choose_grid(collective, roster, settings, chooser).has_value();
}

std::optional<Result<CallPlan>> plan_sliced(const Collective& collective, const Roster& roster,
                                            HostId self, const Settings& settings) {
  Chooser chooser(Costs::of(settings));
  std::optional<Grid> grid = choose_grid(collective, roster, settings, chooser);
  if (!grid) return std::nullopt;
  const Load load = load_of(collective, roster, settings);
  chooser.note(kSlicedChoice);
  chooser.note(settings.slot_bytes());
  chooser.note(load.lanes);
  chooser.note(roster.hash_of_leaves());

  const auto slices = static_cast<int>(divide_up(load.bytes, grid->slice_bytes));
  const double latency = static_cast<double>(Costs::of(settings).latency_bytes) / load.lanes;
  std::vector<Partner> partners = partners_of(self, grid->rows, roster);
  const auto own = std::ranges::find(partners, self, &Partner::host) - partners.begin();
  const auto call = std::make_shared<SlicedCall>(SlicedCall{
      .collective = collective,
      .roster = roster,
      .self = self,
      .bytes = load.bytes,
      .slot_bytes = settings.slot_bytes(),
      .lanes = std::min(load.lanes, slices),
      .slices = slices,
      .slices_in_latency = std::min(1.0, latency / static_cast<double>(grid->slice_bytes)),
      .are_packets_dear = settings.are_packets_dear(),
      .rules = settings.slicing,
      .chooser = chooser,
      .grid = std::move(*grid),
      .partners = std::move(partners),
      .own = static_cast<int>(own)});
  call->room_abroad = room_abroad(*call, settings);
  Result<CallPlan> plan = plan_lanes(call);
  if (!plan) return plan;
  plan->schedule.choices = chooser.digest();
  plan->schedule.part_between_racks = part_between_racks(*call, settings.shape);
  return plan;
}

// A row has at least the hosts of one leaf, and is taken to have at most all.
uint64_t most_workspace_if_sliced(const Collective& collective, const Roster& roster,
                                  uint64_t slot_bytes_in_all_lanes) {
  constexpr uint64_t kShortestRowOfLargeLeaf = 128;
  const uint64_t bytes = collective.count * size_of(collective.element);
  if (bytes < kShortestRow * slot_bytes_in_all_lanes ||
      !has_large_racks(roster, collective.algorithm)) {
    return 0;
  }
  const uint64_t longest = std::min(roster.members(), kMostOperands);
  const uint64_t shortest =
      std::clamp<uint64_t>(std::ranges::min(roster.by_leaf(), {}, &std::vector<int>::size).size(),
                           kShortestRow, kShortestRowOfLargeLeaf);
  const uint64_t crews = std::min(kMostHomesServed * longest, kMostOperandsOfDeputy);

  // For its own blocks, for those of others and for its column; and then partials that wait.
  const uint64_t rings = std::min(16 * bytes, 3 * SlicingRules().most_bytes_ahead) +
                         (crews + 2 * longest) * slot_bytes_in_all_lanes;
  const uint64_t partials = 16 * bytes / shortest + kMostHomesServed * slot_bytes_in_all_lanes;
  const uint64_t slices = std::min(kMostSlices, bytes * kMostLanes / slot_bytes_in_all_lanes + 1);
  const uint64_t records = (longest + kMostHomesServed) *
                           (DecisionLogs::bytes_for(static_cast<int>(slices) + 2 * kMostLanes) +
                            kMostLanes * kMostHomesServed * sizeof(uint64_t));
  const uint64_t words = 2 * kMostLanes * (4 * crews + 2 * roster.members());
  return ((rings + partials) << widening_for_rows(collective)) + records + words * sizeof(uint64_t);
}

}  // namespace weft
