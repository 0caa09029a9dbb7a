// An all-reduce in which some hosts carry the tensor only once each way, where all others carry it
// twice. They are guests: they sum nothing.
//
// The other hosts sit in a Grid, and each owns one block of every slice of the tensor. A row
// reduce-scatters a slice round a ring, each owner adds that block of its row's guests, the columns
// all-reduce, and each owner gives the result to the guests and sends it round the ring. Slices
// follow one another through these stages, so a guest receives one while it sends a later one.

#include <algorithm>
#include <vector>

#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

// A stream's bytes keep their order, so one ring can start a slice only when it has done a lap with
// the last. With several in turn, links stay busy where hosts answer later than they should.
constexpr int kRings = 8;

// The reduce-scatter keeps this far ahead of the gather. An owner then waits only for its guests,
// who come to the owners one after another, and so get their results back at an even pace.
constexpr int kSlicesAhead = 3;

// A guest sends only this much faster than the owners can sum. One that ran far ahead would get its
// blocks of a slice back all at once, and they would overflow its link's queue.
constexpr double kGuestsLead = 1.03;

size_t find_row(const std::vector<std::vector<int>>& rows, int member) {
  const auto has_it = [&](const std::vector<int>& row) { return std::ranges::count(row, member); };
  return std::ranges::find_if(rows, has_it) - rows.begin();
}

// Calls `plan_slice(number, flow, blocks)` for each slice.
template <typename PlanSlice>
void for_each_slice(const Planning& planning, const Grid& grid, PlanSlice plan_slice) {
  Builder& builder = planning.builder;
  const uint64_t slice_bytes = grid.slice_bytes;
  for (uint64_t start = 0; start < planning.bytes; start += slice_bytes) {
    const Extent slice{start, std::min(slice_bytes, planning.bytes - start)};
    // Whatever could hold up its sender lands in scratch, or one late block would stop a stream
    // with many slices behind it.
    Dataflow flow(builder, {.landing = LandingLimit(slice_bytes), .partials_in_output = true});
    flow.hold(slice, input_at(start));
    plan_slice(static_cast<int>(start / slice_bytes), flow,
               in_whole_slots(slice, grid.width, builder.slot_bytes()));
  }
}

void plan_guest(const Planning& planning, const Grid& grid, const std::vector<int>& row) {
  Builder& builder = planning.builder;
  for_each_slice(planning, grid, [&](int slice, Dataflow& flow, const Partition& blocks) {
    builder.count_channels_from(0);
    builder.set_turn(slice);
    for (int column = 0; column < grid.width; ++column) {
      const HostId owner = planning.roster.hosts()[row[column]];
      Outlet outlet = builder.outlet_to(owner);
      Inlet inlet = builder.inlet_from(owner);
      flow.send(outlet, blocks(column, 1));
      flow.receive_result(inlet, blocks(column, 1));
    }
  });
  builder.expect_incast();
  builder.set_pace(kGuestsLead / grid.load);
}

void plan_owner(const Planning& planning, const Grid& grid, const Seating& seating,
                size_t own_row) {
  Builder& builder = planning.builder;
  const Team row(planning.roster, seating.rows[own_row], planning.self);
  std::vector<int> owners;
  owners.reserve(grid.rows);
  for (const std::vector<int>& each : seating.rows) owners.push_back(each[row.own_position()]);
  const Team column(planning.roster, std::move(owners), planning.self);
  const std::vector<int>& guests = seating.guests[own_row];

  for_each_slice(planning, grid, [&](int slice, Dataflow& flow, const Partition& blocks) {
    const Extents own = blocks(row.own_position(), 1);
    const int ring = slice % kRings;
    builder.count_channels_from(2 * ring);
    builder.set_turn(1 + 2 * slice);
    RingPattern(flow, row, blocks).reduce_scatter(Outcome::kPartial);
    builder.count_channels_from(0);
    builder.set_turn(0);  // These are few bytes, and both rings wait for them.
    for (const int guest : guests) {
      Inlet inlet = builder.inlet_from(planning.roster.hosts()[guest]);
      flow.receive_and_reduce(inlet, own, Outcome::kPartial);
    }
    for (const Extent block : own) run_on_one_level(Algorithm::kCirculant, flow, column, block);
    for (const int guest : guests) {
      Outlet outlet = builder.outlet_to(planning.roster.hosts()[guest]);
      flow.send(outlet, own);
    }
    builder.count_channels_from(2 * ring + 1);
    builder.set_turn(2 + 2 * (slice + kSlicesAhead));
    RingPattern(flow, row, blocks).all_gather();
  });
}

}  // namespace

// Ranks that come back under an old group id are refused by the first receivers of those before
// them. Two plans might have none in common, and each end in success with one of the two inputs. So
// every plan has a stream to the host's sponsor (see Request), if only of a token.
void plan_stream_to_sponsor(const Planning& planning) {
  Builder& builder = planning.builder;
  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const HostId next = team.host(team.own_position() + 1);
  const HostId previous = team.host(team.own_position() - 1);
  if (!builder.sends_to(next)) {
    Outlet outlet{{next}};
    builder.add(outlet, Range{.length = kTokenBytes, .from = input_at(0, 0)}, 0);
  }
  if (!builder.receives_from(previous)) {
    Inlet inlet{{previous}};
    builder.add(inlet, Range{.length = kTokenBytes, .to = builder.allocate_scratch(kTokenBytes)});
  }
}

void plan_relieved_all_reduce(const Planning& planning, const Relief& relief, const Grid& grid) {
  const Seating seating = seat(planning.roster, relief, grid);
  const int member = planning.roster.member_at(planning.self);
  if (const size_t row = find_row(seating.rows, member); row < seating.rows.size()) {
    plan_owner(planning, grid, seating, row);
  } else {
    plan_guest(planning, grid, seating.rows[find_row(seating.guests, member)]);
  }
}

}  // namespace weft
