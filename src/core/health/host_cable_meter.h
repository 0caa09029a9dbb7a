#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/health/fabric_map.h"
#include "core/health/spread_meter.h"
#include "core/settings/settings.h"

namespace weft {

// Finds out whether this host's own cable is slow, and when it has healed.
//
// A host that is busy or late, or whose link carries another job too, also moves less than it
// should. What sets a slow cable apart is that no two packets ever cross it back to back at the
// nominal rate. So the meter sends trains of full-size probes to the leaf and back, ahead of all
// data, and goes by the shortest gap between two of them, on leaving or on return. Whatever else
// delays a probe lengthens one gap, or shortens the next, and so cannot convict a sound cable.
//
// But a host that notices packets unevenly sees short gaps on any cable. So if the gaps are sound
// or erratic, and yet a train has come back longer than it left, a SpreadMeter decides.
//
// The loop crosses both directions, so a verdict is about both.
class HostCableMeter {
 public:
  enum Direction : uint8_t { kSent, kReceived };

  HostCableMeter(const Settings& settings, const Timing& timing, const FabricMap& map,
                 LinkTable& links, uint64_t id);

  // For each packet of data. Returns true if the meter now has something to do: traffic that runs
  // well below the link's rate is what prompts a test.
  bool count(Direction direction, Instant now) {
    if (spread_) spread_->count_data(direction == kReceived);
    Stretch& stretch = stretches_[direction];
    stretch.has_short_gap |= now - std::exchange(stretch.last, now) < short_gap_;
    return ++stretch.packets == kPacketsInStretch && end_stretch(stretch, now);
  }

  // The host's link is free for a packet that would start at this time.
  void note_link_free(Instant start) { start_ = start; }

  // While the processor is the limit, it spreads a train as a slow cable would.
  void note_processor_busy(bool is_busy) { is_processor_busy_ = is_busy; }

  std::optional<Packet> transmit(Instant now);
  bool is_mid_train() const { return left_.probes > 0 && left_.probes < probes_in_train(); }

  // Returns whether the probe is one of this meter's.
  bool probe_returned(const Packet& probe, Instant arrived_at, Instant now);

  // The part of its nominal rate at which the cable is held to run.
  double known_share() const { return known_share_; }

  // What the latest trains show, which may not yet be enough to mark the cable or to clear it.
  double latest_share() const {
    if (dissenting_trains_ > 0) return dissenting_share_;
    return sound_since_ == kNever ? known_share_ : 1;
  }

  void link_changed(const LinkState& state, Instant now);
  Instant deadline() const { return is_sending_ ? kNever : deadline_; }

  // Returns this host's new verdicts.
  std::vector<LinkState> advance(Instant now);

 private:
  static constexpr int kPacketsInStretch = 128;

  struct Stretch {
    int packets = 0;
    Instant began;
    Instant last;
    bool has_short_gap = false;  // Two of its packets have crossed at about the nominal rate.
    bool was_slow = false;       // The stretch before.
  };

  // A train, as seen at one end of its loop.
  struct Gaps {
    void add(Instant at);

    int probes = 0;
    Instant first;
    Instant last;
    Duration shortest = Duration::max();
    Duration least_wait = Duration::max();  // For the processor, after their return.
  };

  bool end_stretch(Stretch& stretch, Instant now);
  Link up() const { return map_.cable_of(map_.self().index()); }
  int probes_in_train() const { return spread_ ? spread_->probes() : timing_.probe_train; }
  int stretches_per_test() const;
  Duration patience() const;
  std::optional<double> end_train(Instant now);
  std::optional<double> end_spread_train(Instant now);
  std::optional<double> end_control_train(Duration gap, Instant now);
  void start_spread_meter(Instant now);
  int probes_to_spread() const;
  std::optional<double> weigh(double share, Instant now, bool left_slowly = false);
  double convict(double share, Instant now);
  void read_table();
  void pause(int probes, double share, Instant now);
  void rest(Instant now);

  const Settings& settings_;
  const Timing& timing_;
  const FabricMap& map_;
  LinkTable& links_;
  uint64_t id_;
  Duration short_gap_;

  double known_share_ = 1;
  std::array<Stretch, 2> stretches_;
  int stretches_until_test_ = 0;

  // For the next train to start, or for this one to be given up.
  Instant deadline_ = kNever;
  bool is_sending_ = false;
  uint64_t trains_ = 0;
  Instant start_;
  Instant clear_at_;  // When a sound link would have sent the last probe.
  Gaps left_;
  Gaps returned_;
  std::optional<SpreadMeter> spread_;
  bool is_processor_busy_ = false;

  // Trains in a row that have shown a rate other than the known one, and the best of those rates.
  int dissenting_trains_ = 0;
  double dissenting_share_ = 0;
  bool is_control_ = false;   // They are enough, and a train of small probes has the last word.
  bool left_slowly_ = false;  // The last of them did, so the leaving of the small ones tells.

  Instant sound_since_ = kNever;  // While the cable is still held to be slow.
  Instant healed_at_ = Instant::min();
  uint8_t relapses_ = 0;
};

}  // namespace weft
