#include "core/collective/sliced/deputies.h"

#include <algorithm>

namespace weft {
namespace {

// A host that hands over everything adds a tensor to their loads together. Those in its row are
// peers already, and those in other rows are for when a whole rack is slow.
constexpr int kMostDeputiesInRow = 16;
constexpr int kMostDeputiesAbroad = 8;

// 1, -1, 2, -2 and so on, round a circle, so that equal rows are each other's deputies.
int neighbour(int origin, int nearness, int circle) {
  const int shift = nearness % 2 == 1 ? (nearness + 1) / 2 : -nearness / 2;
  return (origin + shift + circle) % circle;
}

}  // namespace

std::vector<Seat> workers_of(Seat home, const std::vector<Row>& rows) {
  const auto row_count = static_cast<int>(rows.size());
  const int length = rows[home.row].owners();
  std::vector<Seat> workers = {home};
  for (int nearness = 1; nearness < length && nearness <= kMostDeputiesInRow; ++nearness) {
    workers.push_back({home.row, neighbour(home.position, nearness, length)});
  }
  for (int nearness = 1; nearness < row_count && nearness <= kMostDeputiesAbroad; ++nearness) {
    const int row = neighbour(home.row, nearness, row_count);
    workers.push_back({row, home.position * rows[row].owners() / length});
  }
  return workers;
}

std::vector<Partner> partners_of(Seat self, const std::vector<Row>& rows, const Roster& roster) {
  const std::vector<Seat> own_workers = workers_of(self, rows);
  std::vector<Partner> partners;
  for (int row = 0; row < std::ssize(rows); ++row) {
    for (Seat seat{row, 0}; seat.position < rows[row].owners(); ++seat.position) {
      std::vector<Seat> workers = workers_of(seat, rows);
      if (row != self.row && std::ranges::count(workers, self) == 0 &&
          std::ranges::count(own_workers, seat) == 0) {
        continue;
      }
      const HostId host = roster.hosts()[rows[row].members[seat.position]];
      partners.push_back({seat, host, std::move(workers)});
    }
  }
  return partners;
}

}  // namespace weft
