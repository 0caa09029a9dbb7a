#pragma once

#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "core/transport/contenders.h"
#include "core/transport/delay_meter.h"
#include "core/transport/pacer.h"
#include "core/transport/request.h"
#include "core/transport/round_trip_meter.h"
#include "core/transport/shared_windows.h"
#include "core/transport/slowness_meter.h"
#include "core/transport/standing_queue.h"
#include "core/transport/window.h"

namespace weft {

// What a host knows of the way to one other host through one plane. All of its streams there share
// it.
struct Destination {
  HostId host;
  int plane;
  bool crosses_spines;
  Window window;
  DelayMeter delays;
  StandingQueue queue;
  int contenders = 1;  // The hosts that are sending there, as it last said.
  bool is_crowded =
      false;  // Several are, and its link is full: a queue on the way may be that link's.
  double fair_share = 1;  // PathRoom::share, when the latest packet was sent.

  // The part of all planes by which data can go there.
  float part_of_planes = 1;

  // What its acknowledgements last said of its processor.
  int receive_window = INT_MAX;
  Duration receive_wait{};
  bool has_overflowed = false;

  // It has paths, and none is spare. Otherwise the senders in one of its queues do not all see the
  // same ones, and those that held back would only be making room for the rest.
  bool uses_every_path = false;

  PathId delivered_by = kNoPath;      // The path of the latest data to arrive.
  bool crawls_though_failed = false;  // That data had queued, on a path already labelled failed.

  // With several planes: one that has stopped delivering carries only scouts, until one arrives.
  int lost_in_a_row = 0;
  Instant losing_since{};
  Instant silent_since = kNever;
  Instant scouted_at = Instant::min();

  int packets_unasked = 0;  // In flight behind the last that asked for an acknowledgement.
  int packets_until_reference = 0;
  Instant reference_sent_at = Instant::min();
  Instant searched_at = Instant::min();          // The latest round of a PathSearch.
  Instant waited_for_scout_at = Instant::min();  // For long enough to allow for a delay.
  Instant lost_open_at = Instant::min();  // When an open or its answer was last seen to be lost.

  // How much of its link one stream may use. Less than all while it yields: see Contenders.
  std::map<Claim, float> shares;
};

// A host's windows, which each plane has for itself. A packet counts against its destination's, and
// against one more for all that leave the leaf. The second learns from the delays that cannot be
// the last hop's. So an incast slows only the packets that are part of it, and an all-to-all, whose
// streams end before they have heard anything, still finds out that the uplinks are full.
class Congestion {
 public:
  // A side lane is given the first lane's `shared`.
  Congestion(const Settings& settings, Timing& timing, std::shared_ptr<SharedWindows> shared);
  const std::shared_ptr<SharedWindows>& shared_windows() const { return shared_; }

  void set_census(const Census& census);

  // The result lives as long as this does.
  Destination& destination(HostId host, int plane, bool crosses_spines);

  // When a packet may next be sent: kNever until an acknowledgement makes room.
  Instant opens_at(const Destination& to, Duration longest_pause) const {
    const int in_flight = to.window.in_flight();
    if (to.queue.holds_back(in_flight) || in_flight >= to.receive_window) return kNever;
    const Instant own = to.window.opens_at(longest_pause);
    if (!to.crosses_spines) return own;
    return std::max(own, uplinks_[to.plane].window.opens_at(longest_pause));
  }

  bool is_full(const Destination& to) const { return opens_at(to, Duration()) == kNever; }

  // In packets, once opens_at() has come.
  struct Room {
    int window;       // The smallest of those that apply.
    int at_last_hop;  // How many more the destination's own windows allow...
    int on_the_way;   // ...and those of the fabric.
  };
  Room room(const Destination& to) const;

  void packet_sent(Destination& to, Random& random, Instant now) {
    to.window.packet_sent(random, now);
    const bool may_hold = to.uses_every_path && settings_.tuning.pause_gain > 0;
    const int may_hold_back = may_hold ? to.window.in_flight() : 0;
    if (const Duration queue = to.queue.take_if_due(timing_, may_hold_back, now); queue > 0s) {
      const Duration pause = scaled(queue, settings_.tuning.pause_gain);
      to.window.pause_until(now + std::min(pause, timing_.longest_pause));
    }
    if (to.crosses_spines) uplinks_[to.plane].window.packet_sent(random, now);
  }

  void add_in_flight(Destination& to, int packets) {
    to.window.add_in_flight(packets);
    if (to.crosses_spines) uplinks_[to.plane].window.add_in_flight(packets);
  }

  // A stream starts where no packets are in flight, so what was known of delays there is old.
  void start_measuring(Destination& to) const;
  void learn_delay(Destination& to, Duration delay, int packets, Instant now);
  void learn_delivered(const Destination& to, int packets, Instant now);
  // `error` is how far a reference's delay was from what earlier ones had led to expect.
  void learn_noise(Duration error);
  void learn_round_trip(const Destination& to, Duration sample);
  void learn_answer(HostId from, Duration delay, Instant now);
  Duration shortest_round_trip() const { return round_trip_.shortest(); }

  // A short stream may end before it has measured any delay, but its packets meet the same uplinks
  // as those of the others.
  Duration expected_delay(const Destination& to) const {
    return std::max(to.delays.mean_delay(),
                    to.crosses_spines ? uplinks_[to.plane].delay : Duration());
  }

  // Whether the queues on the way to it are long enough for a buffer to have overflowed.
  bool is_congested(const Destination& to) const;
  void learn_drop(Destination& to, int packets);

  Pacer& pacer(int plane) { return uplinks_[plane].pacer; }
  int in_fabric(int plane) const { return uplinks_[plane].window.in_flight(); }
  const WindowLaw& law() const { return law_; }

 private:
  int most_on_uplinks(const Census& census) const;
  Window make_window(int key, float scale, int most_contenders);

  const Settings& settings_;
  Timing& timing_;
  RoundTripMeter round_trip_;
  std::optional<SlownessMeter> slowness_;  // Only where switches hash.
  WindowLaw law_;
  std::shared_ptr<SharedWindows> shared_;  // Null if this lane has the link to itself.

  struct Uplinks {
    Window window;
    Pacer pacer;
    Duration delay{};  // The recent mean of what the window has learnt.
  };
  std::vector<Uplinks> uplinks_;                       // By plane.
  std::unordered_map<int, Destination> destinations_;  // By host and plane.
};

}  // namespace weft
