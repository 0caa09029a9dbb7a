#include "lab/sim/late_lanes.h"

#include <algorithm>

namespace weft::sim {

void LateLanes::drive(Host& host, int lanes) {
  for (int number = 1; longest_lag_ > 0s && number < lanes; ++number) {
    Driver& driver = drivers_.emplace_back(*this);
    driver.lane = &host.defer_lane_commands(number, driver);
  }
}

// Most lags are short, so that lanes often overtake each other by far.
void LateLanes::Driver::wake() {
  const double part = lanes.random_.unit();
  obeys_at = std::min(obeys_at, lanes.now_ + scaled(lanes.longest_lag_, part * part * part));
}

Instant LateLanes::deadline() const {
  Instant first = kNever;
  for (const Driver& driver : drivers_) first = std::min(first, driver.obeys_at);
  return first;
}

void LateLanes::expire(Instant own_now) {
  for (Driver& driver : drivers_) {
    if (driver.obeys_at > now_) continue;
    driver.obeys_at = kNever;
    driver.lane->obey(own_now);
  }
}

bool LateLanes::has_slice_of(const OperationId& id) const {
  return std::ranges::any_of(drivers_,
                             [&](const Driver& each) { return each.lane->has_slice_of(id); });
}

}  // namespace weft::sim
