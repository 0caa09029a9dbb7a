#pragma once

#include <optional>
#include <vector>

#include "core/base/time.h"
#include "core/control/traffic.h"

namespace weft {

class LeaderTerm;

// The load of every link at one moment, as a share of its nominal rate: from the sending switch's
// counters or, where switches are not polled, from what the hosts have sent.
class LinkLoads {
 public:
  LinkLoads(const LeaderTerm& term, Instant now);

  Instant time() const { return time_; }

  // Nothing if there is no such cable, or whoever would know does not answer.
  std::optional<double> of(Link link) const;

 private:
  static constexpr uint16_t kUnknown = 0xffff;

  void set(Link link, double load);

  Instant time_;
  LinkNumbers numbers_;
  std::vector<uint16_t> thousandths_;
};

}  // namespace weft
