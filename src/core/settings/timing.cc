#include "core/settings/timing.h"

#include <algorithm>

#include "core/wire/packet.h"

namespace weft {
namespace {

constexpr int kDeviationsOfReordering = 4;

// The longest queue that a window aims at is a little over one unit, and must leave room above it.
constexpr double kBufferPerUnit = 0.45;

}  // namespace

void Timing::set_round_trip(Duration measured, Duration deviation) {
  round_trip = measured;
  reordering = round_trip + kDeviationsOfReordering * deviation;
  ack_delay = std::max(round_trip / 4, batch * 5 / 4);
  probe_return = 3 * round_trip;
  probe_patience = 10 * round_trip + stall_allowance_;

  // On slow links a round trip is only a few packets, fewer than meet in a queue by chance.
  feedback = std::max(round_trip, 32 * packet);
  queue_unit = std::min(feedback, scaled(full_queue, kBufferPerUnit));
}

Timing::Timing(const Settings& settings)
    : packet(settings.packet_time()),
      batch(scaled(packet, settings.tuning.ack_every)),
      full_queue(settings.link_rate.time_for(settings.buffer_bytes)),
      stall_allowance_(settings.stall_allowance) {
  set_round_trip(settings.base_round_trip() + batch, 0s);

  // A tenth of the 2 ms for which a link may be overloaded, or the least that a load meter can see.
  probe_burst = std::max<Duration>(200us, 8 * packet);
  // Several hosts' probes must fit in one queue together.
  probe_window = std::min<int64_t>(settings.buffer_bytes / 6, int64_t{64} * settings.slot_bytes());
  probe_train = static_cast<int>(
      std::clamp<int64_t>(std::min(probe_burst / packet, probe_window / settings.slot_bytes()), 4, 24));
  idle_patrol = std::max<Duration>(1s, 100 * round_trip);
  // Long enough to meet the next flap. All hosts must agree on it, so it is never measured.
  first_probation_ = std::min<Duration>(480 * round_trip, 500ms);
}

Duration Timing::probation(const LinkState& state) const {
  // Bursts of loss come at random times, so it takes longer to be sure that they have ended.
  const Duration least = state.condition == Condition::kLossy ? first_probation_ * 5 / 2 : 0s;
  return std::clamp<Duration>(first_probation_ * (1 << std::min<int>(state.relapses, 16)), least, 60s);
}

}  // namespace weft
