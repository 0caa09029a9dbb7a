#pragma once

#include <array>

#include "core/base/random.h"
#include "core/health/fabric_map.h"

namespace weft {

// Measures a cable's rate by trains of full-size probes. A train leaves back to back and overtakes
// all data, so it returns spread out by the slowest link that it crossed and by nothing else.
// Hosts' jitter spreads it too, so a link is slow only if its quickest train is slower than the
// control's slowest. One quick train ends the test, and so does one that shows nothing new.
// Only on a cable that is known to be slow does it take several, since stalls bunch trains up.
class RateMeter {
 public:
  // `known_share` is the part of the nominal rate at which the cable is already held to run.
  RateMeter(const Loops& loops, const Timing& timing, int length, double known_share, uint64_t seed,
            Instant now);

  uint64_t id() const { return id_; }
  bool is_over() const { return is_over_; }
  bool may_be_slow() const { return !is_over_ && rounds_ > 0; }
  bool may_be_too_slow() const;
  bool is_mid_train() const { return sent_ > 0 && sent_ < train_length(); }
  bool has_probe(Instant now) const { return !is_over_ && sent_ == 0 && now >= deadline_; }

  Packet next_probe(NodeId self, Instant now);

  // To be called after next_probe(), where other ports can keep the processor from this one.
  void allow_for_slow_departure(Instant now);

  void probe_returned(uint64_t number, Instant arrived_at, Instant now);

  Instant deadline() const { return is_over_ ? kNever : deadline_; }
  void expire(Instant now);

  // Of the nominal rate, once it is over: 1 unless it is clearly less. None if trains were lost,
  // or nothing has changed.
  std::optional<double> share(Loops::Kind direction) const;

 private:
  Duration nominal() const { return (timing_.probe_train - 1) * timing_.packet; }
  int train_length() const { return lead_in_ + timing_.probe_train; }
  uint64_t number_of(int probe) const { return trains_ * 2 * timing_.probe_train + probe; }
  void measure_train();
  bool may_be_bunched(Duration spread) const;
  bool is_as_known(Duration spread) const;
  bool is_slow(Duration spread) const;
  int detours_measured(Loops::Kind direction) const;
  void end_train(Instant now);

  const Loops& loops_;
  const Timing& timing_;
  int length_;
  double known_share_;
  Random random_;
  uint64_t id_;
  Instant deadline_;  // For the next train to start, or for this one's next probe to return.

  int trains_ = 0;
  int rounds_ = 0;             // Of one train on each loop.
  int unmeasured_rounds_ = 0;  // Whose train on the cable only showed the need for a lead-in.
  Loops::Kind loop_ = Loops::kCable;
  int lead_in_ = 0;  // Probes at the head of each train that are not timed.
  int sent_ = 0;
  int returned_ = 0;
  int copies_ = 0;   // Of those that have returned.
  Instant left_at_;  // The first probe of this train.
  Instant first_arrival_;
  Instant last_arrival_;
  Duration longest_gap_{};
  Duration last_gap_{};

  std::array<Duration, Loops::kKinds> quickest_;
  std::array<uint32_t, Loops::kKinds> routes_measured_{};  // A bit for each.
  Duration slowest_control_{};
  std::array<int, Loops::kKinds> doubted_trains_{};
  int spoilt_trains_ = 0;
  bool is_over_ = false;
};

}  // namespace weft
