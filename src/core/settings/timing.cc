#include "core/settings/timing.h"

#include <algorithm>

#include "core/wire/packet.h"

namespace weft {
namespace {

constexpr int kDeviationsOfReordering = 4;

}  // namespace

void Timing::set_round_trip(Duration measured, Duration deviation) {
  round_trip = measured;
  reordering = round_trip + kDeviationsOfReordering * deviation;
  ack_delay = std::max(round_trip / 4, batch * 5 / 4);

  // A measurement that is too short must never make a sound link look dead.
  probe_return = 3 * std::max(round_trip, configured_round_trip_);
  probe_patience = probe_return * 10 / 3 + stall_allowance_;

  // On slow links a round trip is only a few packets, fewer than meet in a queue by chance.
  feedback = std::max(round_trip, 32 * packet);
  queue_unit = std::min(feedback, longest_unit);
}

Timing::Timing(const Settings& settings)
    : packet(settings.packet_time()),
      batch(scaled(packet, settings.tuning.ack_every)),
      full_queue(settings.link_rate.time_for(settings.buffer_bytes)),
      longest_unit(scaled(full_queue, settings.tuning.buffer_part)),
      stall_allowance_(settings.stall_allowance),
      configured_round_trip_(settings.base_round_trip() + batch) {
  set_round_trip(configured_round_trip_, 0s);

  // At most a tenth of the 2 ms for which a link may be overloaded, but some packets' worth.
  probe_burst = std::max(std::min<Duration>(round_trip, 200us), 4 * packet);
  // Several hosts' probes must fit in one queue, and a link at a tenth of its rate must pass them
  // on long before they are given up.
  const int64_t window =
      std::min(settings.buffer_bytes / 6 / settings.slot_bytes(), round_trip / packet / 3);
  probe_window = static_cast<int>(std::clamp<int64_t>(window, 4, 64));
  probe_train = static_cast<int>(std::min<int64_t>({probe_window, probe_burst / packet, 24}));
  idle_patrol = std::max<Duration>(1s, 100 * round_trip);
}

Duration Timing::probation(const LinkState& state) const {
  // Long enough to meet the next flap. Hosts take turns by it, so it follows no measurement.
  const Duration first =
      std::clamp<Duration>(500ms, 100 * configured_round_trip_, 480 * configured_round_trip_);
  // Bursts of loss come at random times, so it takes longer to be sure that they have ended.
  const Duration least = state.condition == Condition::kLossy ? first * 5 / 2 : 0s;
  return std::clamp<Duration>(first * (1 << std::min<int>(state.relapses, 16)), least, 60s);
}

}  // namespace weft
