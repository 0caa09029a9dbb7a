#pragma once

#include <cstdint>
#include <map>

#include "core/base/time.h"
#include "core/settings/settings.h"
#include "lab/scenario/record.h"

namespace weft {

// What the meters of one node, or of many, have seen. Faults are named by their ids.
struct LinkMeasures {
  std::map<int, uint64_t> packets_hit;
  std::map<int, uint64_t> data_packets_hit;
  std::map<int, Instant> last_packet;
  Duration longest_overload{};
  double peak_load = 0;

  void merge(const LinkMeasures& other);

  // For ids that are indices into `record.faults`, and a scenario whose clock started at `origin`.
  void add_to(Record& record, const Settings& settings, Instant origin) const;
};

}  // namespace weft
