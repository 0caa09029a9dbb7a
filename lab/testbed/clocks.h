#pragma once

#include <vector>

#include "core/base/time.h"

namespace weft::testbed {

// The scenario's clock, in terms of the coordinator's own. It stands at zero until it first runs.
class ScenarioClock {
 public:
  bool is_running() const {
    return !stretches_.empty() && stretches_.back().last == Duration::max();
  }

  // Goes on from its last reading at `time`.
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

// Another machine's clock, from round trips: its reading was taken somewhere between a question and
// the answer, so the error is at most half the quickest round trip. Without any it equals ours.
class RemoteClock {
 public:
  // Of the samples since the last call of this, only the quickest counts.
  void begin_measurement() { is_measuring_anew_ = true; }
  void add_sample(Instant asked, Instant theirs, Instant answered);

  // By the latest measurement.
  Instant to_theirs(Instant ours) const { return ours + offset(); }

  // Follows the drift between measurements.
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
