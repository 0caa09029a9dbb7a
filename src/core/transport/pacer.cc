#include "core/transport/pacer.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

// A rate is measured over this many round trips, so that it spans several acknowledgements.
constexpr int kRoundTripsInRate = 2;

// A packet that an acknowledgement held up does not delay the next. One that a probe held up does,
// since the probe uses the same links.
constexpr double kPacketsOfSlack = 0.5;

// A host that has got far beyond its share has idle neighbours, and may speed up faster: by this
// part of how far it has got.
constexpr double kBoldness = 0.2;

// The most that is given up for a standing queue, which is reached at twice Timing::harmless_queue.
constexpr double kDeepestDrain = 0.04;

// It is taken back by this much in each period. The queue has shown that the neighbours want their
// shares, and hosts that at once tried for more again would overload the link in every cycle.
constexpr double kDrainFade = 0.001;

// However quick the feedback, a rate no more than doubles in one period.
constexpr double kQuickestGain = 2;

// The most acknowledgements that one period may hand on to the next, as missing or as surplus.
constexpr double kLateBatches = 2;
constexpr double kEarlyBatches = 1;

}  // namespace

Pacer::Pacer(const Settings& settings, const Timing& timing)
    : tuning_(settings.tuning), timing_(timing) {}

// A small excess is the longest overload of all, as it is slow to fill the queue that the windows
// wait for. So it is kept small only where they would answer too late anyway.
double Pacer::gain() const {
  const double sluggishness = std::min(timing_.sluggishness(), 1.0);
  return std::min(1 + (tuning_.pacing_gain - 1) / (sluggishness * sluggishness),
                  std::max(tuning_.pacing_gain, kQuickestGain));
}

void Pacer::packet_sent(double length, PathRoom room, Instant start) {
  // After a pause the other hosts may be starting again too, as they do at every step.
  if (start - last_start_ > timing_.feedback) forget();
  last_start_ = start;

  evenness_ = std::min(room.evenness * timing_.harmless_imbalance, 1.0);
  fair_share_ = std::min(room.share * evenness_, 1.0);
  rate_ = std::max(fair_share_ * (1 - drain_), allowed_ * evenness_);
  if (room.last_hop < 1) rate_ = std::min(rate_, room.last_hop);
  if (rate_ >= 1) return;
  opens_at_ = std::max(opens_at_, start - scaled(timing_.packet, kPacketsOfSlack)) +
              scaled(timing_.packet, length / rate_);
}

void Pacer::packets_delivered(int packets, Duration queue, Instant now) {
  const Duration sure = queue - timing_.peak_noise();
  const double drain =
      kDeepestDrain * std::clamp(ratio(sure, timing_.harmless_queue) - 1, 0.0, 1.0);
  drain_ = std::max(drain_, drain);
  if (counting_since_ == kNever) {
    counting_since_ = now;
    return;
  }
  delivered_ += packets;
  if (now - counting_since_ < kRoundTripsInRate * timing_.feedback) return;
  const double slots = ratio(now - std::exchange(counting_since_, now), timing_.packet);

  // Acknowledgements that are held up and then come together make one rate low and the next high.
  // So the rate moves by small steps, and what a step leaves unexplained counts towards the next.
  // If that were dropped, the steps would be a random walk that ends far above what is delivered.
  const double most = std::min(rate_, 1.0);
  const double gain = this->gain();
  const double proven = std::clamp(delivered_ / slots, most / (gain * gain), most);
  const double batch = ratio(timing_.batch, timing_.packet);
  delivered_ =
      std::clamp(delivered_ - proven * slots, -kLateBatches * batch, kEarlyBatches * batch);

  const double boldness = proven * gain < most ? 0 : kBoldness * (proven / fair_share_ - 1);
  const double growth = drain_ > 0 ? 1 - drain : std::max(gain, 1 + boldness);
  allowed_ = proven * growth / evenness_;
  drain_ = std::max(drain_ - kDrainFade, drain);
}

void Pacer::forget() {
  allowed_ = drain_ = delivered_ = 0;
  counting_since_ = kNever;
}

}  // namespace weft
