#include "core/transport/pacer.h"

#include <algorithm>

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

}  // namespace

Pacer::Pacer(const Settings& settings, const Timing& timing)
    : timing_(timing), gain_(settings.tuning.pacing_gain) {}

void Pacer::packet_sent(double length, double fair_share, Instant start) {
  // After a pause the other hosts may be starting again too, as they do at every step.
  if (start - last_start_ > timing_.feedback) forget();
  last_start_ = start;

  fair_share_ = fair_share;
  rate_ = std::max(fair_share, allowed_);
  if (rate_ >= 1) return;
  opens_at_ = std::max(opens_at_, start - scaled(timing_.packet, kPacketsOfSlack)) +
              scaled(timing_.packet, length / rate_);
}

void Pacer::packets_delivered(int packets, Instant now) {
  if (counting_since_ == kNever) {
    counting_since_ = now;
    return;
  }
  delivered_ += packets;
  const Duration elapsed = now - counting_since_;
  if (elapsed < kRoundTripsInRate * timing_.feedback) return;

  // Acknowledgements that are held up and then come together make one rate low and the next high.
  const double measured = ratio(delivered_ * timing_.packet, elapsed);
  const double most = std::min(rate_, 1.0);
  const double proven = std::clamp(measured, most / (gain_ * gain_), most);
  allowed_ = proven * std::max(gain_, 1 + kBoldness * (proven / fair_share_ - 1));
  counting_since_ = now;
  delivered_ = 0;
}

void Pacer::forget() {
  allowed_ = 0;
  counting_since_ = kNever;
  delivered_ = 0;
}

}  // namespace weft
