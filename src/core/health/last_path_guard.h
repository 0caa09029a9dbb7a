#pragma once

#include <deque>
#include <map>

#include "core/base/sequence_set.h"
#include "core/health/fabric_map.h"
#include "core/settings/settings.h"
#include "core/settings/timing.h"

namespace weft {

// Keeps probes from filling a crawling link that data may have no way round. They pass the data
// there, and every host of a leaf sends its own, so each must take far less than its usual budget.
//
// The sign is a cable's probes coming back overdue and ever later, as they do from a growing queue
// and not from a link that merely delays them. Only that cable's probes are held.
class LastPathGuard {
 public:
  LastPathGuard(const Settings& settings, const Timing& timing, const FabricMap& map,
                const LinkTable& links)
      : settings_(settings), timing_(timing), map_(map), links_(links) {}

  // `up` is the cable that the probe tests.
  void probe_sent(const Packet& probe, Link up);
  void probe_returned(const Packet& probe, Instant arrived_at);

  // No probe of this cable should leave before then.
  Instant quiet_until(Link up) const {
    const auto found = cables_.find(up);
    return found != cables_.end() ? found->second.quiet_until : Instant::min();
  }

 private:
  // What the overdue probes of one cable have shown.
  struct Cable {
    Instant arrived_at;  // Of the latest.
    Duration away{};
    int rises = 0;  // In a row, until there are enough.
    Instant quiet_until = Instant::min();
  };

  // The probes that share a stream id.
  struct Series {
    uint64_t id;
    Link up;
    SequenceSet returned;

    bool note_return(uint64_t number);  // False for a copy.
  };

  bool has_no_way_round(Link up) const;

  const Settings& settings_;
  const Timing& timing_;
  const FabricMap& map_;
  const LinkTable& links_;

  // The latest. A monitor forgets its own when a probe is overdue.
  std::deque<Series> series_;
  std::map<Link, Cable> cables_;
};

}  // namespace weft
