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

  struct Spread {
    double median = 0;
    double busiest = 0;
  };
  std::optional<Spread> between_switches() const;

  // Whether those are estimates, because some host sent over more links than it could report.
  bool is_sampled() const { return is_sampled_; }

  // How many hosts that answer have yet to report the traffic that they add to those.
  int hosts_uncounted() const { return hosts_uncounted_; }

 private:
  static constexpr uint16_t kUnknown = 0xffff;

  void set(Link link, double load);

  Instant time_;
  LinkNumbers numbers_;
  std::vector<uint16_t> thousandths_;
  bool is_sampled_ = false;
  int hosts_uncounted_ = 0;
};

}  // namespace weft
