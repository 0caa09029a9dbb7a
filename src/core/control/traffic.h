#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/settings/settings.h"
#include "core/wire/burst.h"

// Where switches give the controller no counters, the load of their links is worked out from what
// hosts have sent. A packet's address names every link that it will cross.

namespace weft {

namespace pb {
class Telemetry;
}

// Numbers each direction of each link that a fabric of this shape could have. Those between
// switches come first.
class LinkNumbers {
 public:
  explicit LinkNumbers(const Shape& shape) : shape_(shape) {}

  size_t between_switches() const { return size_t{2} * shape_.all_leaves() * shape_.spines; }
  size_t size() const { return between_switches() + size_t{2} * shape_.hosts() * shape_.planes; }
  std::optional<size_t> of(Link link) const;

 private:
  Shape shape_;
};

using TrafficCounts = std::vector<std::pair<uint32_t, uint64_t>>;  // Links' numbers, and bytes.

// Leaves no more than `most` links. A busy one stays exact. The bytes of the others are pooled and
// given to some of them, so that each gets its own on average.
void sample_traffic(TrafficCounts& counts, size_t most, uint64_t seed);

// In a host: the bytes that it has sent towards each link between switches.
//
// A report has those since the one before, and those of that one too if it was lost. If they went
// over more links than a report may name, it has a sample.
class TrafficMeter {
 public:
  // Counts nothing, and costs nothing, if the controller can ask the switches.
  explicit TrafficMeter(const Settings& settings)
      : numbers_(settings.shape),
        bytes_(settings.polls_switches ? 0 : numbers_.between_switches()) {}

  // May be called from any thread that sends.
  void count(const Burst& burst) {
    if (!bytes_.empty()) count_on_each_link(burst);
  }
  void report(pb::Telemetry& telemetry);

 private:
  void count_on_each_link(const Burst& burst);

  LinkNumbers numbers_;
  std::vector<std::atomic<uint64_t>> bytes_;  // Since the last report.

  struct Mark {
    uint64_t number = 0;
    double uptime_seconds = 0;
  };
  Mark last_;
  Mark before_last_;        // What that one counted from.
  TrafficCounts reported_;  // In that one.
};

}  // namespace weft
