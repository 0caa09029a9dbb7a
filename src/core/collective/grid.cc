#include "core/collective/grid.h"

#include <algorithm>
#include <bit>

#include "core/base/rounding.h"

namespace weft {
namespace {

// More would save under 2%, and large slices bear hosts that answer later than they should.
constexpr int kMostSlices = 64;

// A host that wants more than its share of the uplinks gets it only gradually, and anew after every
// pause. So a ring that crosses thin uplinks takes up to this much longer.
constexpr double kMostCostOfPacing = 1.7;

// Applications set aside three tensors of scratch. Each guest takes two blocks of it, and the
// rounds across rows up to three.
bool fits_in_scratch(int rows, int width, int guests_in_a_row) {
  return 2 * guests_in_a_row + (rows > 1 ? 3 : 1) < 3 * width;
}

}  // namespace

std::optional<Grid> Grid::best(const Roster& roster, int relieved, uint64_t bytes,
                               uint64_t latency_bytes, int spines) {
  const auto tensor = static_cast<double>(bytes);
  const auto latency = static_cast<double>(latency_bytes);
  const int leaves = static_cast<int>(roster.by_leaf().size());
  const int left = roster.members() - relieved;
  const double hosts_per_uplink = leaves > 1 ? 1.0 * roster.members() / leaves / spines : 0;
  std::optional<Grid> best;
  for (int rows = 1; rows <= left / 2; ++rows) {
    const int width = left / rows;
    const auto guests = static_cast<int>(divide_up(roster.members() - rows * width, rows));
    if (!fits_in_scratch(rows, width, guests)) continue;

    // In tensors, each way. A row that does not keep to one leaf crosses the spines with its ring.
    const double across = 2 * (1 - 1.0 / rows) / width;
    const double on_cable = (2.0 * (width - 1) + guests) / width + across;
    const double ring_on_uplinks =
        rows % leaves == 0 ? 0 : on_cable * std::min(hosts_per_uplink, kMostCostOfPacing);
    const double on_uplinks = std::max(across * hosts_per_uplink, ring_on_uplinks);

    // A ring has half of the link for each of its two phases. So half of what the link carries in
    // one lap is the least that keeps it busy.
    const double lap = latency * (width + static_cast<double>(leaves) / rows) / 2;
    const double slice = std::min(tensor, std::max(lap / 2, tensor / kMostSlices));
    const int rounds_across = 2 * std::bit_width(static_cast<unsigned>(rows - 1));
    const Grid grid{.rows = rows,
                    .width = width,
                    .slice_bytes = static_cast<uint64_t>(slice),
                    .load = on_cable,
                    .busy = tensor * std::max(on_cable, on_uplinks),
                    .idle = slice + lap + rounds_across * latency};
    if (!best || grid.busy + grid.idle < best->busy + best->idle) best = grid;
  }
  return best;
}

Seating seat(const Roster& roster, const Relief& relief, const Grid& grid) {
  std::vector<std::vector<int>> summing = roster.by_leaf();
  std::vector<bool> is_guest(roster.members());
  for (const HostId host : relief.hosts) is_guest[roster.member_at(host)] = true;
  for (std::vector<int>& leaf : summing) {
    std::erase_if(leaf, [&](int member) { return is_guest[member]; });
  }
  const int seats = grid.rows * grid.width;
  const int guests = roster.members() - seats;
  for (auto spare = guests - std::ssize(relief.hosts); spare > 0; --spare) {
    std::vector<int>& fullest = *std::ranges::max_element(summing, {}, &std::vector<int>::size);
    is_guest[fullest.back()] = true;
    fullest.pop_back();
  }

  Seating seating{std::vector<std::vector<int>>(grid.rows),
                  std::vector<std::vector<int>>(grid.rows)};
  int seated = 0;
  int64_t guests_seated = 0;
  for (const std::vector<int>& leaf : roster.by_leaf()) {
    for (const int member : leaf) {
      (is_guest[member] ? seating.guests[guests_seated++ * grid.rows / guests]
                        : seating.rows[seated++ / grid.width])
          .push_back(member);
    }
  }
  return seating;
}

}  // namespace weft
