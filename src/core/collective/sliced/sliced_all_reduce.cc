#include "core/collective/sliced/sliced_all_reduce.h"

#include <algorithm>

#include "core/collective/sliced/decision_logs.h"
#include "core/collective/sliced/sliced_lane.h"
#include "core/wire/packet.h"

namespace weft {
namespace {

// With fewer in each lane, all is decided before anybody can have fallen behind.
constexpr uint64_t kFewestSlicesInLane = 6;

// A host is left with the few slices that it has decided ahead, so each lane should have many. But
// every other slice costs a record to each partner, which its blocks must outweigh.
constexpr uint64_t kSlicesWanted = 32;
constexpr uint64_t kFewestSlotsInBlock = 8;

// Scratch holds so many, or hosts could not get far enough ahead to be given work.
constexpr uint64_t kSlicesAhead = 8;

// As in a Grid. Each has a few ranges for every peer.
constexpr uint64_t kMostSlices = 2048;

// Tells this plan's Schedule::choices from those of any other on the same grid.
constexpr uint64_t kSlicedChoice = 0x511ced;

uint64_t longest_slice(const Grid& grid, Load load, const Costs& costs, const SlicingRules& rules) {
  if (rules.fewest_slices > 0) return divide_up(load.bytes, rules.fewest_slices);
  const uint64_t wanted =
      std::min(divide_up(load.bytes, kSlicesWanted), rules.most_bytes_ahead / kSlicesAhead);
  return std::max({wanted / load.lanes, divide_up(load.bytes, kMostSlices), costs.latency_bytes / 2,
                   kFewestSlotsInBlock * costs.quiet.slot_bytes * grid.rows.front().owners()});
}

// None if slices would gain nothing.
std::optional<Grid> choose_grid(const Planning& planning, const SlicingRules& rules, Load load) {
  const bool is_forced = rules.fewest_slices > 0;
  if (!is_forced && (planning.roster.members() == 2 || !usually_takes_two_levels(planning))) {
    return std::nullopt;
  }
  const HostRates rates(planning.roster.members(), kFullRate);
  Grid grid = planning.chooser.choose([&](const Costs& costs) {
    Grid best = Grid::best(planning.roster, rates, load, costs);
    best.slice_bytes = std::min(best.slice_bytes, round_up(longest_slice(best, load, costs, rules),
                                                           costs.quiet.slot_bytes));
    return best;
  });
  if (!is_forced && load.bytes / grid.slice_bytes < kFewestSlicesInLane * load.lanes) {
    return std::nullopt;
  }
  return grid;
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
  constexpr double kMostLoadOfUplinks = 0.8;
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

std::optional<Result<CallPlan>> plan_sliced(const Collective& collective, const Roster& roster,
                                            HostId self, const Settings& settings) {
  if (collective.count == 0 || roster.members() == 1) return std::nullopt;
  const Load load = load_of(collective, roster, settings);
  Chooser chooser(Costs::of(settings));
  Builder unused(self, settings.slot_bytes(), {});
  std::optional<Grid> grid =
      choose_grid({collective, roster, self, unused, load.bytes, chooser}, settings.slicing, load);
  if (!grid) return std::nullopt;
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
      .are_packets_dear = settings.packet_cost > 0s || settings.stall_allowance > 0s,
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
  const uint64_t longest = std::min(roster.members(), kMostOperands);
  const uint64_t shortest =
      std::clamp<uint64_t>(std::ranges::min(roster.by_leaf(), {}, &std::vector<int>::size).size(),
                           2, kShortestRowOfLargeLeaf);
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
