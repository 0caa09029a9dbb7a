#pragma once

#include <cstdint>

namespace weft {

// The packets that reached a host's interface, and were thrown away before the protocol saw them.
struct Discards {
  uint64_t malformed = 0;
  uint64_t bad_tags = 0;          // Forged, corrupted, or made with another key.
  uint64_t replays = 0;           // Genuine, and seen before.
  uint64_t socket_overflows = 0;  // The daemon did not read its socket in time.

  Discards& operator+=(const Discards& other) {
    malformed += other.malformed;
    bad_tags += other.bad_tags;
    replays += other.replays;
    socket_overflows += other.socket_overflows;
    return *this;
  }
};

}  // namespace weft
