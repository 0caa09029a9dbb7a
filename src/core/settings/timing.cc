#include "core/settings/timing.h"

#include <algorithm>

#include "core/wire/packet.h"

namespace weft {

Timing::Timing(const Settings& settings) : packet(settings.packet_time()) {
  const Duration batch = scaled(packet, settings.tuning.ack_every);
  round_trip = settings.base_round_trip() + batch;
  ack_delay = std::max(round_trip / 4, batch * 5 / 4);

  // On slow links a round trip is only a few packets, fewer than meet in a queue by chance.
  const Duration full_queue = settings.link_rate.time_for(trim_threshold(settings));
  feedback = std::max(round_trip, 32 * packet);
  queue_unit = std::min(feedback, full_queue * 3 / 5);

  probe_return = 3 * round_trip;
  probe_patience = 10 * round_trip + settings.stall_allowance;
  // Several hosts may probe one full link at once. Where a round of probes must wait out a stall
  // anyway, it costs little to spread it thin enough for that not to be an overload.
  const Duration probe = settings.link_rate.time_for(kHeaderBytes + kEthernetBytes);
  probe_pause = std::clamp(settings.stall_allowance / 2048, 3 * probe, 32 * probe);
  const int64_t room = probe_reserve(settings) / kHeaderBytes / (2 * settings.shape.hosts_per_leaf);
  probe_burst = static_cast<int>(std::clamp<int64_t>(room, 1, 32));
  recovery_turn = 20 * round_trip;
  probation_turn = std::max(recovery_turn, 2000 * probe_pause);
  idle_patrol = std::max<Duration>(1s, 100 * round_trip);

  notice_gather = settings.hop_delay / 4;
  notice_repeat = 2 * (settings.hop_delay + packet);
  keepalive = std::max(16 * round_trip, settings.stall_allowance);
  silence = keepalive * 9 / 2;
}

Duration Timing::hold_down(int relapses) const {
  const Duration held = recovery_turn * (int64_t{1} << 2 * std::min(relapses, 8));
  return std::max(recovery_turn, std::min<Duration>(held, 60s));
}

}  // namespace weft
