#include "core/steering/throttle.h"

#include <utility>

namespace weft {
namespace {

// With a round trip this short, windows end an overload well within the 2 ms that are promised.
constexpr Duration kWindowsSuffice = 200us;

// Links that are idle for less of the time than this count as full.
constexpr double kLeastIdle = 0.05;

// Idle time that is over sooner than this came of a pause or a stall, and is no room to grow into.
constexpr int kRoundTripsOfProof = 4;

// Exact fair shares would never drain a queue, and when some hosts finish, what stood in it reaches
// the others' receivers all at once.
constexpr double kLeastBoost = 0.9;
constexpr double kRecovery = 0.05;

}  // namespace

Throttle::Throttle(const Settings& settings, const Timing& timing)
    : paths_needed_(std::min(settings.shape.hosts_per_leaf, settings.shape.spines)),
      gain_(settings.tuning.throttle_gain),
      packet_(timing.packet),
      round_trip_(timing.round_trip),
      idle_stamp_(scaled(timing.queue_unit, settings.tuning.idle_weight)),
      tolerated_delay_(scaled(timing.queue_unit, settings.tuning.target_delay / 2)) {}

void Throttle::set_usable_paths(int paths) {
  if (gain_ == 0 || round_trip_ < kWindowsSuffice) return;
  const double share = static_cast<double>(std::clamp(paths, 1, paths_needed_)) / paths_needed_;
  has_fallen_ |= share < fair_share_;
  fair_share_ = share;
  boost_ = std::min(boost_, 1 / fair_share_);
}

void Throttle::charge(Instant now) {
  // After a pause the others may be starting again too, as they do at every step.
  if (std::exchange(has_fallen_, false) || now - opens_at_ > round_trip_) {
    boost_ = 1;
    opens_at_ = std::max(opens_at_, now);
    climbs_from_ = now + kRoundTripsOfProof * round_trip_;
  }
  is_binding_ = opens_at_ > now - packet_;
  opens_at_ = std::max(opens_at_, now - 2 * packet_) + spacing();
}

// The stamp of a link that is idle for the part x of the time reads -x * idle_stamp_. A round trip
// of samples takes the part `gain_` of that room.
void Throttle::adjust(const PathSample& sample, Instant now) {
  const Duration delay = std::max(sample.uplink_delay, sample.downlink_delay);
  const double idle = idle_stamp_ > 0s ? ratio(-delay, idle_stamp_) - kLeastIdle : 0;
  if (idle <= 0) climbs_from_ = now + kRoundTripsOfProof * round_trip_;
  double room = is_binding_ && now >= climbs_from_ ? idle : 0;
  if (boost_ < 1) room = kRecovery;
  if (delay > tolerated_delay_) room = -ratio(delay - tolerated_delay_, round_trip_);
  boost_ *= 1 + gain_ * room * ratio(spacing(), round_trip_);
  boost_ = std::clamp(boost_, kLeastBoost, 1 / fair_share_);
}

}  // namespace weft
