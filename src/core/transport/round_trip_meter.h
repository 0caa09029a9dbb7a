#pragma once

#include <algorithm>
#include <chrono>

#include "core/settings/timing.h"

namespace weft {

// Measures the round trip through an empty fabric, as TCP does (RFC 6298), from packets of the
// priority class. The configuration gives only the guess that serves until the first sample.
class RoundTripMeter {
 public:
  explicit RoundTripMeter(Timing& timing)
      : timing_(timing), guess_(timing.round_trip), mean_(guess_) {}

  // Returns whether the timing has changed. Small changes are not passed on.
  bool add(Duration sample, bool crosses_spines) {
    if (sample <= 0s) return false;

    // One figure serves all destinations, so it must be that of the further ones.
    // Until one has been measured, nearer ones may raise the guess, and bring it back down.
    if (!crosses_spines) {
      if (samples_across_spines_ > 0 || (sample < guess_ && mean_ <= guess_)) return false;
      sample = std::max(sample, guess_);
    } else {
      shortest_ = std::min(shortest_, sample);
      ++samples_across_spines_;
    }

    // A host that stalls at either end makes one sample very long, and is no reason to wait longer.
    const Duration error = std::min(sample - mean_, kLongestSurprise * mean_);
    samples_ = std::min(samples_ + 1, kSamplesInMean);
    mean_ += error / samples_;
    if (samples_ > 1) deviation_ += (std::chrono::abs(error) - deviation_) / kSamplesInMean;

    if (std::chrono::abs(mean_ - published_mean_) +
            std::chrono::abs(deviation_ - published_deviation_) <
        mean_ / kPrecision) {
      return false;
    }
    published_mean_ = mean_;
    published_deviation_ = deviation_;
    timing_.set_round_trip(std::max(mean_, timing_.batch), deviation_);
    return true;
  }

  // Across the spines, or 0 until there have been enough samples to include one that no busy or
  // sleeping host has delayed.
  Duration shortest() const {
    return samples_across_spines_ >= kSamplesForShortest ? shortest_ : 0s;
  }

 private:
  static constexpr uint64_t kSamplesForShortest = 4;
  static constexpr int kSamplesInMean = 32;
  static constexpr int kLongestSurprise = 3;
  static constexpr int kPrecision = 16;

  Timing& timing_;
  Duration guess_;
  Duration mean_;
  Duration shortest_ = Duration::max();
  uint64_t samples_across_spines_ = 0;
  Duration deviation_{};
  Duration published_mean_{};
  Duration published_deviation_{};
  int samples_ = 0;
};

}  // namespace weft
