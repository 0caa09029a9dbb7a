#pragma once

#include <vector>

#include "core/base/time.h"

namespace weft::testbed {

// Maps real time on the machine of `weft run` to scenario time, which stops between steps while
// results are checked. It reads zero until it is first started.
class ScenarioClock {
 public:
  bool is_running() const {
    return !stretches_.empty() && stretches_.back().last == Duration::max();
  }

  // Resumes at `time`, from the reading at which it stopped.
  void run_from(Instant time);
  void stop_at(Duration reading);

  // Negative before it first ran.
  Duration reading_at(Instant time) const;

  // While it runs: when it will show `reading`.
  Instant time_of(Duration reading) const { return stretches_.back().origin + reading; }

 private:
  struct Stretch {
    Instant origin;
    Duration first;
    Duration last;
  };

  std::vector<Stretch> stretches_;
};

// Estimates another machine's clock as NTP does. Its reading was taken between our request and its
// reply, so the error is at most half the quickest round trip. With no samples the offset is zero.
class RemoteClock {
 public:
  // A measurement is a group of samples, of which only the one with the quickest round trip counts.
  void begin_measurement() { is_measuring_anew_ = true; }
  void add_sample(Instant asked, Instant theirs, Instant answered);

  // Uses the offset of the latest measurement.
  Instant to_theirs(Instant ours) const { return ours + offset(); }

  // Interpolates between measurements, to allow for drift.
  Instant to_ours(Instant theirs) const;

  Duration offset() const { return measurements_.empty() ? 0s : measurements_.back().offset; }
  Duration largest_error() const;

 private:
  struct Measurement {
    Instant theirs;
    Duration offset;
    Duration error;
  };

  std::vector<Measurement> measurements_;
  bool is_measuring_anew_ = true;
};

}  // namespace weft::testbed
