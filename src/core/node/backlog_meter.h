#pragma once

#include <cstdint>
#include <utility>

#include "core/base/time.h"

namespace weft {

// Finds a link's true rate from the packets that left it back to back.
struct BacklogMeter {
  // `was_waiting`: the packet was ready before the last one started, so the link was never idle.
  void count(int packet_bytes, bool was_waiting, Instant now) {
    if (was_waiting) {
      bytes += last_bytes;
      time += now - last_start;
    }
    last_start = now;
    last_bytes = packet_bytes;
  }

  // For a link that is timed packet by packet. A slow link is slow for each, so one that took far
  // longer than the last was held up by a stall of the process, and is left out.
  void count_unless_stalled(int packet_bytes, bool was_waiting, Instant now) {
    if (was_waiting) {
      const double pace = static_cast<double>((now - last_start).count()) / last_bytes;
      was_waiting = pace <= 1.5 * std::exchange(last_pace, pace);
    }
    count(packet_bytes, was_waiting, now);
  }

  uint64_t bytes = 0;
  Duration time{};
  Instant last_start = Instant::min();
  int last_bytes = 0;
  double last_pace = 0;  // Ticks for each byte.
};

}  // namespace weft
