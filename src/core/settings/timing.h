#pragma once

#include "core/base/time.h"
#include "core/settings/settings.h"

namespace weft {

// Every interval of the protocol, in one place. The figures in brackets are for 400 Gb/s hardware
// and for processes at 250 Mb/s.
struct Timing {
  explicit Timing(const Settings& settings);

  // How long a link that has failed is left alone before it is probed: longer with each relapse.
  Duration hold_down(int relapses) const;

  Duration packet;      // A full packet on one link. [85 ns, 135 us]
  Duration round_trip;  // On an empty fabric, with an acknowledgement's batch. [10 us, 5 ms]
  Duration ack_delay;   // The longest that a packet waits to be acknowledged.
  Duration feedback;    // The time scale of steering: a round trip, but no fewer than 32 packets.
  Duration queue_unit;  // The scale of queues: the same, if the buffers allow.

  Duration probe_return;    // After this a probe is probably lost...
  Duration probe_patience;  // ...and after this, surely enough to blame a link. [100 us, 150 ms]
  Duration probe_pause;     // For each probe sent, so that probes take at most a third of a link.
  int probe_burst;          // Probes that leave together, so that a process need not wake for each.
  Duration recovery_turn;   // Between attempts to bring a link back. [200 us, 100 ms]
  Duration probation_turn;  // The same between hosts, whose runs of probes must not add up.
  Duration idle_patrol;     // Between probes of a link that nobody is using.

  Duration notice_gather;  // For changes to collect before they are passed on.
  Duration notice_repeat;  // Before an unacknowledged notice is sent again. [2 us, 1 ms]
  Duration keepalive;      // Between switches. [160 us, 100 ms]
  Duration silence;        // After which a switch is failed.
};

// The most data that a switch queues for one link. The rest of the buffer is kept for headers.
inline int64_t trim_threshold(const Settings& settings) {
  return settings.buffer_bytes / 4 * 3;
}

// The part of the buffer that only probes and notices may fill: losing those would blame the link.
inline int64_t probe_reserve(const Settings& settings) {
  return settings.buffer_bytes / 8;
}

}  // namespace weft
