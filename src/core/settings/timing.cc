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

  // A tenth of the 2 ms for which a link may be overloaded, or the least that a load meter can see.
  probe_burst = std::max<Duration>(200us, 8 * packet);
  // Several hosts' probes must fit in one queue together.
  probe_window = std::min<int64_t>(settings.buffer_bytes / 6, int64_t{64} * settings.slot_bytes());
  probe_train = static_cast<int>(std::clamp<int64_t>(
      std::min(probe_burst / packet, probe_window / settings.slot_bytes()), 4, 24));
  idle_patrol = std::max<Duration>(1s, 100 * round_trip);
}

Duration Timing::probation(const LinkState& state) const {
  // Long enough to meet the next flap. Hosts take turns by it, so it follows no measurement.
  const Duration first = std::min<Duration>(480 * configured_round_trip_, 500ms);
  // Bursts of loss come at random times, so it takes longer to be sure that they have ended.
  const Duration least = state.condition == Condition::kLossy ? first * 5 / 2 : 0s;
  return std::clamp<Duration>(first * (1 << std::min<int>(state.relapses, 16)), least, 60s);
}

}  // namespace weft
