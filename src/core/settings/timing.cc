#include "core/settings/timing.h"

#include <algorithm>
#include <utility>

#include "core/wire/packet.h"

namespace weft {
namespace {

constexpr int kDeviationsOfReordering = 4;

// The promise: no link is offered more than it can carry for longer than this.
constexpr Duration kLongestOverload = 2ms;
constexpr int kRoundTripsToCorrect = 4;

// The promise: data leaves a cable within this time of the first verdict on it.
constexpr Duration kLongestReaction = 5ms;

// Delays differ by a few packets' time by chance. Over this many packets, which is about a round
// trip at 400 Gb/s, that moves a path's share by a few percent.
constexpr int kPacketsInCalmSteering = 112;

// Each host's weights stray by chance, and the more hosts share a link, the more of that cancels.
constexpr double kImbalancePerNeighbour = 0.02;

// On slow links a round trip is only a few packets, fewer than meet in a queue by chance.
constexpr int kPacketsBeyondChance = 32;

// A lane's packets are further apart, and it waits longer to acknowledge several together. But they
// hold the window of all lanes meanwhile, so the wait grows no further than with this many.
constexpr int kMostLanesInBatch = 4;

// Where feedback is slow, probes take no more of a link than this: see ProbeBudget::spend.
constexpr double kShareOfProbes = 0.1;

// Ninety-nine sleeping processes in a hundred wake within a fifth of this.
constexpr Duration kUsualHostStall = 1ms;

// Twice what senders' windows allow at a host that merely reads slower than its link delivers.
constexpr Duration kLongestUsualWait = 3ms;

// Whether packets are so long that feedback must come too late to end an overload. Where chance
// alone can last as long as the promise allows, a margin would only cost time. So it would where
// the round trip is to blame, since steps then have none to spare.
bool needs_margin(Duration packet) {
  const Duration chance = kPacketsBeyondChance * packet;
  return chance <= kLongestOverload && kRoundTripsToCorrect * chance > kLongestOverload;
}

}  // namespace

double Timing::sluggishness() const {
  return ratio(kRoundTripsToCorrect * feedback, kLongestOverload);
}

Duration Timing::before_doubt() const {
  return std::max(kLongestReaction * 4 / 5 - probe_return, Duration());
}

void Timing::set_round_trip(Duration measured, Duration deviation) {
  if (whole_link_ != nullptr) whole_link_->set_round_trip(measured, deviation);
  round_trip = measured;
  deviation_ = deviation;
  reordering = round_trip + kDeviationsOfReordering * deviation;
  ack_delay = std::max(round_trip / 4, batch * 5 / 4);

  set_patience();
  // Several hosts' probes must fit in one queue, and a link at a tenth of its rate must pass them
  // on long before they are given up.
  probe_window = static_cast<int>(
      std::clamp<int64_t>(std::min(full_queue / 4, probe_return / 9) / packet, 4, 64));

  feedback = std::max(round_trip, kPacketsBeyondChance * packet);
  queue_unit = std::min(feedback, longest_unit);

  // Two periods fit in the longest overload. A pause is of use only if the sender has heard its
  // effect well before the next.
  pause_period = kLongestOverload * 2 / 5;
  longest_pause = std::max(pause_period - 2 * feedback, Duration()) / 4;

  const double caution = std::max(sluggishness(), 1.0);
  steering_loop =
      std::max(feedback, std::min(scaled(feedback, caution), kPacketsInCalmSteering * packet));
  set_harmless_loads();
}

void Timing::set_slowness(double slowness) {
  if (whole_link_ != nullptr) whole_link_->set_slowness(slowness);
  const double change = slowness / std::exchange(slowness_, slowness);
  for (Duration* each : {&packet, &full_queue, &longest_unit}) *each = scaled(*each, change);
  set_round_trip(round_trip, deviation_);
}

void Timing::set_receive_wait(Duration wait) {
  if (whole_link_ != nullptr) whole_link_->set_receive_wait(wait);
  receive_wait_ = wait;
  set_patience();
}

void Timing::note_wait(Duration wait, Instant now) {
  if (whole_link_ != nullptr) whole_link_->note_wait(wait, now);
  const Duration before = lateness();
  lateness_.note_wait(wait, now);
  if (lateness() != before) set_patience();
}

void Timing::note_answer(uint64_t source, Duration delay, Instant now) {
  if (whole_link_ != nullptr) whole_link_->note_answer(source, delay, now);
  const Duration before = lateness();
  lateness_.note_answer(source, delay, now);
  if (lateness() != before) set_patience();
}

// A measurement that is too short must never make a sound link look dead.
void Timing::set_patience() {
  probe_return = std::max({fabric_return(), 3 * receive_wait_, 2 * lateness_.value()});
  probe_patience = probe_return * 10 / 3 + stall_allowance_;
  host_stall = std::max(probe_return, kUsualHostStall);
}

void Timing::set_census(const Census& counted) {
  if (whole_link_ != nullptr) whole_link_->set_census(counted);
  census = counted;
  set_harmless_loads();
}

void Timing::set_harmless_loads() {
  const double caution = std::max(sluggishness(), 1.0);
  const int neighbours = std::max(census.hosts_on_leaf - 1, 2);
  // A queue that drains an eighth faster than the next link lasts eight times its length. And by
  // chance alone, a packet may find one from each neighbour ahead of it.
  harmless_queue = std::max(scaled(kLongestOverload / 8, 1 / caution), neighbours * packet);
  harmless_imbalance = std::max(1 / sluggishness(), 1 + kImbalancePerNeighbour * neighbours);
}

Timing Timing::for_lane(const Settings& settings, Timing& whole_link) {
  // A nominal rate stands for what one core can move, so each lane may have all of it.
  Timing timing(settings, settings.rate_is_nominal ? 1 : settings.lanes);
  timing.whole_link_ = &whole_link;
  return timing;
}

Timing::Timing(const Settings& settings, int lanes)
    : census{settings.shape.hosts(), settings.shape.hosts_per_leaf, settings.shape.spines},
      packet(lanes * settings.packet_time()),
      batch(scaled(std::min(lanes, kMostLanesInBatch) * settings.packet_time(),
                   settings.tuning.ack_every)),
      full_queue(settings.link_rate.time_for(settings.buffer_bytes)),
      longest_unit(scaled(full_queue, settings.tuning.buffer_part)),
      lanes_(lanes),
      stall_allowance_(settings.stall_allowance),
      configured_round_trip_(settings.base_round_trip() + batch),
      // Not by the measured round trip, which a lasting overload lengthens.
      lateness_(std::max(3 * configured_round_trip_, kLongestUsualWait)) {
  set_round_trip(configured_round_trip_, 0s);

  // Probes return on top of data, whose senders make room for them only as fast as they hear of it.
  const Duration burst = std::min(round_trip, kLongestOverload / 10);
  probe_burst = std::max(scaled(burst, 1 / std::max(sluggishness(), 1.0)), packet);
  probe_train =
      std::min(probe_window, static_cast<int>(std::clamp<int64_t>(probe_burst / packet, 4, 24)));
  // One of several lanes would be held to a share of its own part, even while the others are idle,
  // as they are for files and small operations.
  if (lanes == 1 && needs_margin(packet)) last_hop_share = 1 - kShareOfProbes;
  idle_check = std::max<Duration>(1s, 100 * round_trip);
  packet_lifetime = std::max<Duration>(1s, 100 * round_trip);
}

Duration Timing::probation(const LinkState& state) const {
  // Long enough to meet the next flap. Hosts take turns by it, so it follows no measurement.
  const Duration first =
      std::clamp<Duration>(500ms, 100 * configured_round_trip_, 480 * configured_round_trip_);
  // Bursts of loss come at random times, so it takes longer to be sure that they have ended.
  const Duration least = state.condition == Condition::kLossy ? first * 5 / 2 : 0s;
  // Not std::clamp, whose bounds must be in order: on the slowest fabrics `least` exceeds a minute.
  const int doublings = std::min<int>(std::max(state.relapses, state.doublings_for_lulls), 16);
  const Duration doubled = first * (1 << doublings);
  return std::min<Duration>(std::max(doubled, least), 60s);
}

}  // namespace weft
