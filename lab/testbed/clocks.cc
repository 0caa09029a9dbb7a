#include "lab/testbed/clocks.h"

#include <algorithm>
#include <utility>

namespace weft::testbed {

void ScenarioClock::run_from(Instant time) {
  const Duration reading = stretches_.empty() ? 0s : stretches_.back().last;
  stretches_.push_back({time - reading, reading, Duration::max()});
}

void ScenarioClock::stop_at(Duration reading) {
  stretches_.back().last = std::max(reading, stretches_.back().first);
}

Duration ScenarioClock::reading_at(Instant time) const {
  if (stretches_.empty()) return 0s;
  auto stretch = std::partition_point(
      stretches_.begin() + 1, stretches_.end(),
      [time](const Stretch& later) { return later.origin + later.first <= time; });
  --stretch;
  return std::min(time - stretch->origin, stretch->last);
}

void RemoteClock::add_sample(Instant asked, Instant theirs, Instant answered) {
  const Duration error = (answered - asked) / 2;
  const Measurement sample{theirs, theirs - (asked + error), error};
  if (std::exchange(is_measuring_anew_, false)) measurements_.push_back(sample);
  if (error < measurements_.back().error) measurements_.back() = sample;
}

Instant RemoteClock::to_ours(Instant theirs) const {
  const auto after = std::partition_point(
      measurements_.begin(), measurements_.end(),
      [theirs](const Measurement& measurement) { return measurement.theirs <= theirs; });
  if (after == measurements_.end()) return theirs - offset();
  if (after == measurements_.begin()) return theirs - after->offset;
  const Measurement& before = *(after - 1);
  const double way = ratio(theirs - before.theirs, after->theirs - before.theirs);
  return theirs - before.offset - scaled(after->offset - before.offset, way);
}

Duration RemoteClock::largest_error() const {
  Duration largest{};
  for (const Measurement& measurement : measurements_) {
    largest = std::max(largest, measurement.error);
  }
  return largest;
}

}  // namespace weft::testbed
