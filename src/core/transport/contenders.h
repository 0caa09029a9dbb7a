#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "core/settings/timing.h"
#include "core/transport/request.h"

namespace weft {

// The senders that want this host's incoming links, by weight.
//
// Windows alone would bring all senders to equal rates. So while heavier streams are arriving, each
// lighter one is told a share of the link to which it must pace itself.
class Contenders {
 public:
  Contenders(const Timing& timing, int ports) : timing_(timing), ports_(ports) {}

  // A stream starts, or stops, having something to send here. `bulk` is how much its host sends in
  // that operation, as a part of what the busiest does.
  void add(Weight weight, HostId sender, float bulk = 1);
  void remove(Weight weight, HostId sender);

  void join(uint64_t job, HostId sender, int streams);
  int among_jobs(uint64_t job, HostId sender, int plain) const;
  std::map<uint64_t, std::unordered_map<HostId, int>> jobs_;
  void count_packets(Port port, Weight weight, int packets, Instant now);

  // How many hosts share the link as equals, for the windows of `sender`. Lighter hosts are paced,
  // and do not count. Nor do further streams, since those of one host share one window.
  int hosts(Weight weight, HostId sender) const;

  // Among how many equals a stream of this bulk would get its due of room. Hosts of all weights
  // share it by their bulk, since that is how an operation's streams share its time, but none gets
  // less than an equal part.
  double equals_of(float bulk) const;

  // Whether data has lately come nearly back to back. If not, none of it has queued for this link.
  // It runs at `cable_share` of its nominal rate.
  bool is_busy(Port port, Instant now, double cable_share) const;

  // The fraction of the link that one stream of this weight may use: 1 if nothing is heavier.
  float share(Weight weight, Instant now) const;

 private:
  struct Sending {
    int streams = 0;
    int bulk = 0;  // The greatest that any has had, in parts of kWholeBulk.
  };
  struct Level {
    std::unordered_map<HostId, Sending> streams_by_host;
    int streams = 0;
    Instant period_began;
    int packets = 0;         // In this period...
    int packets_before = 0;  // ...and in the one before.
  };

  Duration period() const;
  float load(const Level& level, Instant now) const;

  const Timing& timing_;
  std::map<Weight, Level> levels_;
  int all_hosts_ = 0;  // A host counts once for each weight.
  int all_bulk_ = 0;

  struct Arrivals {
    Instant last_at;
    Duration mean_gap{};
  };
  std::vector<Arrivals> ports_;
};

}  // namespace weft
