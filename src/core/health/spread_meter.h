#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/base/time.h"

namespace weft {

// Tells whether the cable towards a host is slow, when the host notices packets so unevenly that
// the gaps between them say nothing.
//
// It goes by how far a whole train has spread on its way to the leaf and back. Trains go in pairs:
// a control of small probes only, and then one whose middle probes are full-size. Lateness, and
// work for each packet, spread the control at least as far, so only the cable's time for the bytes
// makes the second longer by more than their nominal time. The small probes at both ends meet the
// same lateness, which takes most of the noise out of the difference.
//
// A processor takes longer over full-size packets too. So a verdict also needs the data to have
// crossed the cable at the rate that the trains show.
class SpreadMeter {
 public:
  // `known_share` is the part of its nominal rate at which the cable is already held to run.
  SpreadMeter(int full_probes, int slot_bytes, Duration packet_time, double known_share,
              Instant now);

  // Of the train that is under way, or next.
  int probes() const { return 2 * at_each_end_ + in_middle_; }
  bool is_full_size(int index) const { return !is_control() && is_in_middle(index); }
  bool is_control() const { return !control_; }

  void count_data(bool is_received) { ++packets_[is_received]; }
  void probe_left(int index, Instant at) { left_.add(*this, index, at); }
  void probe_returned(int index, Instant at) { returned_.add(*this, index, at); }

  // Returns the cable's share of its nominal rate once that is settled: 1 unless it is clearly
  // less.
  std::optional<double> end_train(Instant now);

 private:
  // From the last of a train's opening probes to the last of its closing ones.
  struct Span {
    void add(const SpreadMeter& meter, int index, Instant at);
    bool is_whole() const { return from != kNever && to != kNever; }

    Instant from = kNever;
    Instant to = kNever;
    int between = 0;
  };

  bool is_in_middle(int index) const {
    return index >= at_each_end_ && index < at_each_end_ + in_middle_;
  }
  double median_share();
  bool data_agrees(double share, Instant now) const;

  int in_middle_;
  int at_each_end_;
  Duration packet_time_;
  double known_share_;

  Instant began_;
  std::array<int, 2> packets_{};  // Of data, sent and received since then.

  Span left_;
  Span returned_;
  std::optional<Duration> control_;  // How much it grew on its way.
  int score_;
  std::vector<double> shares_;
};

}  // namespace weft
