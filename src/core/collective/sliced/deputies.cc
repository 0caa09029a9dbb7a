#include "core/collective/sliced/deputies.h"

#include <algorithm>

namespace weft {
namespace {

// A host that hands over everything adds a tensor to their loads together. Those in its row are
// peers already, and those in other rows are for when a whole rack is slow.
constexpr int kMostDeputiesInRow = 16;
constexpr int kMostDeputiesAbroad = 8;

// Each deputy needs streams with the whole row, so a long row has fewer.
constexpr int kMostPeersOfDeputies = 2048;

// 1, -1, 2, -2 and so on, round a circle, so that equal rows are each other's deputies.
int neighbour(int origin, int nearness, int circle) {
  const int shift = nearness % 2 == 1 ? (nearness + 1) / 2 : -nearness / 2;
  return (origin + shift + circle) % circle;
}

Seat seat_of(int member, const std::vector<Row>& rows) {
  for (int row = 0;; ++row) {
    const std::vector<int>& members = rows.at(row).members;
    const auto found = std::ranges::find(members, member);
    if (found != members.end()) return {row, static_cast<int>(found - members.begin())};
  }
}

// The rows are in the hosts' order, so the next seat is that of the host's sponsor (see Relief).
bool is_followed_by(Seat seat, Seat next, const std::vector<Row>& rows) {
  return seat.position + 1 == rows[seat.row].owners() &&
         next == Seat{(seat.row + 1) % static_cast<int>(rows.size()), 0};
}

}  // namespace

std::vector<Seat> workers_of(Seat home, const std::vector<Row>& rows) {
  const auto row_count = static_cast<int>(rows.size());
  const int length = rows[home.row].owners();
  std::vector<Seat> workers = {home};
  // In pairs, so that equal rows are each other's deputies.
  const int affordable = kMostPeersOfDeputies / length / 2 * 2;
  for (int nearness = 1; nearness <= std::min({length - 1, kMostDeputiesInRow, affordable});
       ++nearness) {
    workers.push_back({home.row, neighbour(home.position, nearness, length)});
  }
  for (int nearness = 1; nearness <= std::min({row_count - 1, kMostDeputiesAbroad, affordable});
       ++nearness) {
    const int row = neighbour(home.row, nearness, row_count);
    if (2 * rows[row].owners() < length) continue;  // Each of its hosts would serve too many.
    workers.push_back({row, home.position * rows[row].owners() / length});
  }
  return workers;
}

std::vector<Partner> partners_of(HostId own_host, const std::vector<Row>& rows,
                                 const Roster& roster) {
  const Seat self = seat_of(roster.member_at(own_host), rows);
  const std::vector<Seat> own_workers = workers_of(self, rows);
  std::vector<Partner> partners;
  for (int row = 0; row < std::ssize(rows); ++row) {
    const int apart = std::abs(row - self.row);
    if (std::min<int64_t>(apart, std::ssize(rows) - apart) > kMostDeputiesAbroad / 2) continue;
    for (Seat seat{row, 0}; seat.position < rows[row].owners(); ++seat.position) {
      std::vector<Seat> workers = workers_of(seat, rows);
      if (row != self.row && std::ranges::count(workers, self) == 0 &&
          std::ranges::count(own_workers, seat) == 0 && !is_followed_by(self, seat, rows) &&
          !is_followed_by(seat, self, rows)) {
        continue;
      }
      const HostId host = roster.hosts()[rows[row].members[seat.position]];
      partners.push_back({seat, host, std::move(workers)});
    }
  }
  return partners;
}

}  // namespace weft
