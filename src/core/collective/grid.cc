#include "core/collective/grid.h"

#include <algorithm>

#include "core/base/rounding.h"
#include "core/collective/chooser.h"

namespace weft {
namespace {

// A larger leaf counts as several racks.
constexpr size_t kMostHostsInRack = kMostOperands / 4;

// Uplinks fail and are shared, so a byte on them costs this much even while they have room.
constexpr double kCostOfUplinks = 0.03;

// Each peer's streams cost about a packet's time to start, and this part of the tensor's to keep
// up.
constexpr double kCostOfPeer = 1e-4;

// More slices would gain under 1%, and wide rows pay most for each. A guest needs many, since it
// must receive while it sends.
constexpr int kBlocksInTensor = 512;
constexpr int kFewestSlicesWanted = 8;
constexpr int kMostSlicesWanted = 64;

// Scratch holds a few slices, and a schedule has a few ranges for each slice and peer.
constexpr uint64_t kLargestSlice = 16 << 20;
constexpr uint64_t kMostSlices = 2048;
constexpr uint64_t kFewestSlotsInBlock = 4;

// Wide partials of rows this long cost under 5% more bytes.
constexpr int kFewestOwnersIfWide = 11;

struct Rack {
  std::vector<int> owners;
  std::vector<int> guests;
};

std::vector<Rack> racks_of(const Roster& roster, std::span<const HostId> relieved) {
  std::vector<bool> is_guest(roster.members());
  for (const HostId host : relieved) is_guest[roster.member_at(host)] = true;
  std::vector<Rack> racks;
  for (const std::vector<int>& leaf : roster.by_leaf()) {
    const size_t size = divide_up(leaf.size(), divide_up(leaf.size(), kMostHostsInRack));
    for (size_t first = 0; first < leaf.size(); first += size) {
      Rack& rack = racks.emplace_back();
      rack.owners.reserve(size);
      for (const int member : std::span(leaf).subspan(first, std::min(size, leaf.size() - first))) {
        (is_guest[member] ? rack.guests : rack.owners).push_back(member);
      }
    }
  }
  return racks;
}

// A row in numbers, which is enough to compare grids.
struct Outline {
  std::span<const Rack> racks;
  int owners = 0;
  int own_guests = 0;  // In its racks.
  int guests = 0;      // That it serves.
  bool takes_pieces = true;
};

// Gives each row as many guests as it has owners, in proportion. Its own are preferred.
void share_out_guests(std::vector<Outline>& rows, int owners, int guests) {
  const auto share_of = [&](const Outline& row) {
    return static_cast<int>(divide_up(static_cast<uint64_t>(guests) * row.owners, owners));
  };
  int left = guests;
  for (Outline& row : rows) left -= row.guests = std::min(row.own_guests, share_of(row));
  for (Outline& row : rows) {
    const int more = std::min(left, share_of(row) - row.guests);
    row.guests += more;
    left -= more;
  }
  // A row that leaves the columns to the others saves as much as one guest costs it.
  if (2 * std::ranges::count(rows, 0, &Outline::guests) < std::ssize(rows)) return;
  for (Outline& row : rows) row.takes_pieces = row.guests == 0;
}

std::vector<Outline> outline(std::span<const Rack> racks, int least_owners, int owners,
                             int guests) {
  std::vector<Outline> rows(1);
  int owners_left = owners;
  size_t first = 0;
  for (size_t index = 0; index < racks.size(); ++index) {
    if (std::min(rows.back().owners, owners_left) >= least_owners) {
      rows.emplace_back();
      first = index;
    }
    const auto more = static_cast<int>(racks[index].owners.size());
    rows.back().racks = racks.subspan(first, index + 1 - first);
    rows.back().owners += more;
    rows.back().own_guests += static_cast<int>(racks[index].guests.size());
    owners_left -= more;
  }
  share_out_guests(rows, owners, guests);
  return rows;
}

// In tensors, each way, for the row's busiest rack. The whole row carries `across` to other rows.
double load_on_uplinks(const Outline& row, double across) {
  const double staying = row.own_guests > row.guests ? 1.0 * row.guests / row.own_guests : 1;
  double most = 0;
  for (const Rack& rack : row.racks) {
    const auto owners = static_cast<double>(rack.owners.size());
    const auto guests = static_cast<double>(rack.guests.size());
    const double owned = owners / row.owners;
    const double in_row = owners + staying * guests;
    const double inputs = owners + guests - in_row * owned;
    most = std::max(most, inputs + owned * (row.owners + row.guests - in_row + across));
  }
  return most;
}

uint64_t slices_for(uint64_t bytes, int widest, bool has_guests, const Costs& costs) {
  const uint64_t smallest =
      std::max(costs.latency_bytes / 2, kFewestSlotsInBlock * widest * costs.quiet.slot_bytes);
  const int for_speed =
      has_guests ? kMostSlicesWanted
                 : std::clamp(kBlocksInTensor / widest, kFewestSlicesWanted, kMostSlicesWanted);
  const uint64_t wanted = std::max<uint64_t>(for_speed, divide_up(bytes, kLargestSlice));
  return std::clamp<uint64_t>(std::min(wanted, bytes / smallest), 1, kMostSlices);
}

struct Candidate {
  Grid grid;
  double cost = 0;
  int operands = 0;  // The most that a host takes for a byte, at both levels together.
};

Candidate assess(const std::vector<Outline>& rows, bool crosses_spines, uint64_t bytes,
                 const Costs& costs) {
  const auto takers = static_cast<double>(std::ranges::count_if(rows, &Outline::takes_pieces));
  const double of_taker = 1 + (static_cast<double>(rows.size()) - 2) / takers;
  double on_cable = 0;
  double on_uplink = 0;
  int owners = 0;
  int guests = 0;
  int narrowest = rows.front().owners;
  int widest = 0;
  for (const Outline& row : rows) {
    const double across = row.takes_pieces ? of_taker : 1;
    on_cable = std::max(on_cable, 2 + (row.guests - 2 + across) / row.owners);
    if (crosses_spines) {
      on_uplink = std::max(on_uplink, load_on_uplinks(row, across) / costs.spines);
    }
    owners += row.owners;
    guests += row.guests;
    narrowest = std::min(narrowest, row.owners);
    widest = std::max(widest, row.owners + row.guests);
  }

  const auto tensor = static_cast<double>(bytes);
  const auto slices = static_cast<int>(slices_for(bytes, widest, guests > 0, costs));
  const double slices_idle = (guests > 0 ? 1 : 0) + of_taker / narrowest - of_taker / widest;
  const double latency = static_cast<double>(costs.latency_bytes) * (rows.size() > 1 ? 3 : 2);
  const Grid grid{.slices = slices,
                  .busy = tensor * std::max(on_cable, on_uplink),
                  .idle = slices_idle * tensor / slices + latency};
  const int peers = widest + owners / narrowest;
  return {grid,
          grid.busy + grid.idle + kCostOfUplinks * on_uplink * tensor +
              peers * (costs.quiet.slot_bytes + kCostOfPeer * tensor),
          widest + static_cast<int>(rows.size())};
}

}  // namespace

std::optional<Grid> Grid::best(const Roster& roster, std::span<const HostId> relieved,
                               uint64_t bytes, const Costs& costs, unsigned widening) {
  const auto guests = static_cast<int>(relieved.size());
  const int owners = roster.members() - guests;
  const std::vector<Rack> racks = racks_of(roster, relieved);
  const auto rank_of = [](const Candidate& each) {
    return std::pair(each.operands > kMostOperands, each.cost);
  };
  std::optional<Candidate> best;
  const int fewest = widening > 0 ? std::clamp(owners, 2, kFewestOwnersIfWide) : 2;
  for (int least = fewest; least <= owners; least += std::max(1, least / 4)) {
    Candidate next =
        assess(outline(racks, least, owners, guests), roster.by_leaf().size() > 1, bytes, costs);
    next.grid.least_owners = least;
    if (!best || rank_of(next) < rank_of(*best)) best = next;
  }
  return best ? std::optional(best->grid) : std::nullopt;
}

std::vector<Row> seat(const Roster& roster, std::span<const HostId> relieved, const Grid& grid) {
  const auto guests = static_cast<int>(relieved.size());
  const std::vector<Rack> racks = racks_of(roster, relieved);
  const std::vector<Outline> outlines =
      outline(racks, grid.least_owners, roster.members() - guests, guests);
  std::vector<Row> rows(outlines.size());
  const auto has_room = [&](size_t row) {
    return std::ssize(rows[row].members) < outlines[row].owners + outlines[row].guests;
  };

  std::vector<int> moving;
  for (size_t row = 0; row < rows.size(); ++row) {
    std::vector<int>& members = rows[row].members;
    rows[row].owners = outlines[row].owners;
    rows[row].takes_pieces = outlines[row].takes_pieces;
    for (const Rack& rack : outlines[row].racks) {
      members.insert(members.end(), rack.owners.begin(), rack.owners.end());
    }
    for (const Rack& rack : outlines[row].racks) {
      for (const int guest : rack.guests) (has_room(row) ? members : moving).push_back(guest);
    }
  }
  size_t row = 0;
  for (const int guest : moving) {
    while (!has_room(row)) ++row;
    rows[row].members.push_back(guest);
  }
  return rows;
}

}  // namespace weft
