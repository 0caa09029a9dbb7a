#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "core/settings/timing.h"
#include "core/transport/request.h"

namespace weft {

// What decides a stream's share of its receiver's link.
struct Claim {
  enum Kind : uint8_t {
    kPlain,
    kMessage,  // Its operation is between two hosts.
    kWide,     // Its operation has many senders to each host, and all wait for the slowest.
  };

  Weight weight = kDefaultWeight;
  Kind kind = kPlain;

  static Claim of(const Request& request);
  auto operator<=>(const Claim&) const = default;
};

// The senders that want this host's incoming links, by weight.
//
// Windows alone would bring all senders to equal rates. So while heavier streams are arriving, each
// lighter one is told a share of the link to which it must pace itself.
//
// So are several messages beside a wide operation of their own weight. Each would otherwise count
// for as much as one of its senders, and one popular host would set the pace of all.
class Contenders {
 public:
  Contenders(const Timing& timing, int ports) : timing_(timing), ports_(ports) {}

  // A stream starts, or stops, having something to send here. `bulk` is how much its host sends in
  // that operation, as a part of what the busiest does.
  void add(Claim claim, HostId sender, float bulk = 1);
  void remove(Claim claim, HostId sender);

  void count_packets(Port port, Claim claim, int packets, Instant now);

  // How many hosts share the link as equals, for the windows of `sender`. Hosts that are paced
  // do not count. Nor do further streams, since those of one host share one window.
  int hosts(Weight weight, HostId sender, Instant now) const;

  // Among how many equals a stream of this bulk would get its due of room. Hosts of all weights
  // share it by their bulk, since that is how an operation's streams share its time, but none gets
  // less than an equal part.
  double equals_of(float bulk) const;

  // Whether data has lately come nearly back to back. If not, none of it has queued for this link.
  // It runs at `cable_share` of its nominal rate.
  bool is_busy(Port port, Instant now, double cable_share) const;

  // The fraction of the link that one such stream may use: 1 if it yields to none.
  float share(Claim claim, Instant now) const;

 private:
  struct Sending {
    int streams = 0;
    int messages = 0;  // Of those.
    int bulk = 0;      // The greatest that any has had, in parts of kWholeBulk.
  };
  struct Traffic {
    Instant period_began;
    int packets = 0;         // In this period...
    int packets_before = 0;  // ...and in the one before.
  };
  struct Level {
    std::unordered_map<HostId, Sending> streams_by_host;
    int hosts_with_more_than_messages = 0;
    int streams = 0;
    int messages = 0;  // Of those, like the next.
    int wide_streams = 0;
    Traffic all;
    Traffic wide;
    Instant wide_since;  // Of no use unless has_wide().
  };

  Duration period() const;
  static void count_stream(Level& level, Sending& host, Claim::Kind kind, int change);
  void count(Traffic& traffic, int packets, Instant now) const;
  bool is_idle(const Traffic& traffic, Instant now) const;
  float load(const Traffic& traffic, Instant now) const;
  bool has_wide(const Level& level, Instant now) const;
  bool paces_messages(const Level& level, Instant now) const;
  float part_for_messages(const Level& level, Instant now) const;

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
