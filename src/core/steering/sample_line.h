#pragma once

#include "core/base/ring.h"
#include "core/steering/path_policy.h"

namespace weft {

// Holds feedback back for Tuning::feedback_age, to find how late it may come before steering
// oscillates. By default it holds nothing; at most, what a link delivers in that time.
class SampleLine {
 public:
  explicit SampleLine(const Settings& settings)
      : age_(scaled(Timing(settings).feedback, settings.tuning.feedback_age)) {}

  void pass(const PathSample& sample, Instant now, PathChooser& chooser) {
    if (age_ == Duration::zero()) return chooser.learn(sample, now);
    Held held{now + age_, sample};
    held.sample.age += age_;
    held_.push(held);
    while (!held_.empty() && held_.front().due <= now) chooser.learn(held_.pop().sample, now);
  }

 private:
  struct Held {
    Instant due;
    PathSample sample;
  };

  Duration age_;
  Ring<Held> held_;
};

}  // namespace weft
