#pragma once

#include "core/base/time.h"
#include "core/settings/lateness.h"
#include "core/settings/settings.h"
#include "core/topology/link_state.h"
#include "core/topology/path_set.h"

namespace weft {

// Every interval of the protocol, in one place. The figures in brackets are for 400 Gb/s hardware
// and for processes at 250 Mb/s.
struct Timing {
  explicit Timing(const Settings& settings) : Timing(settings, 1) {}

  // For one of a host's lanes, which sees a link that has only its share of the rate. So their
  // pacers and allowances add up to those of one host. `whole_link` is told of each round trip and
  // census that this is, and must outlive it.
  static Timing for_lane(const Settings& settings, Timing& whole_link);

  // How many lanes have such a share, and the timing of all of them together.
  int lanes() const { return lanes_; }
  const Timing& whole_link() const { return lanes_ > 1 ? *whole_link_ : *this; }

  // Works out again the intervals that follow from the round trip, which at first is only a guess.
  void set_round_trip(Duration measured, Duration deviation);

  // The same for a network that is so many times slower than configured. See SlownessMeter.
  void set_slowness(double slowness);

  // The same for how long packets wait for this host's own processor. Answers and probes wait too,
  // and must not be taken for lost meanwhile.
  void set_receive_wait(Duration wait);

  // As in LatenessEstimate. A queue soon drains, but what is short of processor time will be late
  // again.
  void note_wait(Duration wait, Instant now);
  void note_answer(uint64_t source, Duration delay, Instant now);

  // Whether this host or the network is, which then loses packets with no link at fault. A search
  // that is made on suspicion would only make that worse.
  bool is_overloaded() const { return lateness() > 0s; }
  Duration lateness() const { return lateness_.value(); }

  // Whether this host now reads packets more slowly than its link delivers them.
  bool is_behind() const { return 2 * receive_wait_ > configured_round_trip_; }

  // The same for those that follow from the cabling, which until a path set comes is the full grid.
  void set_census(const Census& counted);

  // For how long a failed link must be probed without trouble: twice as long with each relapse.
  // [5 ms, or 12 ms if it was lossy; 0.5 s, or 1.2 s]
  Duration probation(const LinkState& state) const;

  // For how long a wrong rate lasts before feedback has put it right, as a multiple of the longest
  // overload that is promised. Above 1, hosts keep that promise only by not making the mistake.
  double sluggishness() const;

  // What `round_trip` is before any measurement.
  Duration configured_round_trip() const { return configured_round_trip_; }

  // What probe_return would be if no packet waited for this host's processor.
  Duration fabric_return() const { return 3 * std::max(round_trip, configured_round_trip_); }

  // For a packet whose sender has more of its range to send: see AckNeed::kLater. A longer wait
  // lets all of a receiver's windows fill and open together, which overflows its switch.
  Duration long_ack_delay() const { return 2 * round_trip; }

  // The part of probe_patience that is not for switches that stall.
  Duration verdict_wait() const { return probe_patience - stall_allowance_; }

  // For how long data may stay on the reverse of a lossy link that probes have not cleared. It
  // leaves time for the news to spread within the promised 5 ms. [4 ms, 0]
  Duration before_doubt() const;

  Census census;

  Duration packet;        // A full packet on one link. [85 ns, 135 us]
  Duration batch;         // The packets that one acknowledgement covers.
  Duration round_trip;    // On an empty fabric, with an acknowledgement's batch. [10 us, 5 ms]
  Duration reordering;    // By how much one path may trail another, queues aside.
  Duration full_queue;    // The wait in a switch's buffer when it is full. [21 us, 34 ms]
  Duration longest_unit;  // The most that queue_unit may be, to leave room in that buffer.
  Duration ack_delay;     // The longest that a packet waits to be acknowledged.
  Duration feedback;      // The time scale of steering: a round trip, but no fewer than 32 packets.
  Duration queue_unit;    // The scale of queues: the same, if the buffers allow.
  Duration steering_loop;  // The least time over which path weights answer a delay. [10 us, 15 ms]

  // By how much a packet's delay varies with no queue in its way, as measured: on average, and at
  // the peaks that chance alone brings.
  Duration noise{};
  Duration peak_noise() const { return 4 * noise; }

  Duration pause_period;   // Between pauses for a standing queue. [800 us]
  Duration longest_pause;  // [195 us, none]

  // What the pacer lets pass, as too small to overload a link for long or to be told from chance.
  Duration harmless_queue;    // A standing queue. [250 us, 1 ms]
  double harmless_imbalance;  // The busiest path's load over the mean. [50, 1.14]

  // The part of a receiver's link that data may take. The rest is for its probes, which return on
  // top of data, where slow links would tell senders too late. [1, 1; 0.9 at 600 Mb/s]
  double last_hop_share = 1;

  Duration probe_return;    // After this a probe or a message is probably lost...
  Duration probe_patience;  // ...and after this, surely enough to blame a link. [100 us, 150 ms]
  Duration probe_burst;     // For how long probes may take all of a link. [10 us, 135 us]
  Duration host_stall;  // For how long a sound host may well be late, on any network. [1 ms, 15 ms]
  Duration idle_check;  // Between a host's routine checks while it has no traffic.
  int probe_window;     // The most full-size probes in flight. [38, 12]
  int probe_train;      // Probes that leave back to back, to measure a rate. [24, 4]

  // A dated packet is stale after this, and wall clocks that differ by less are taken to agree.
  Duration packet_lifetime;  // [1 s, 1 s]

 private:
  Timing(const Settings& settings, int lanes);
  void set_patience();
  void set_harmless_loads();

  int lanes_;
  Timing* whole_link_ = nullptr;
  Duration stall_allowance_;
  Duration configured_round_trip_;
  Duration receive_wait_{};
  Duration deviation_{};
  double slowness_ = 1;
  LatenessEstimate lateness_;
};

}  // namespace weft
