#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "core/base/time.h"

namespace weft {

// A queueing delay in 16 bits: nanoseconds, as a sign, a 5-bit shift and a 10-bit number. One
// format serves the 85 ns packets of 400 Gb/s and the 8 ms packets of 4 Mb/s.
//
// Time that the link has lately stood idle counts as negative delay. Without that, a link at half
// load and one at 95% would both read as empty, and senders could not tell where there is room.
struct Stamp {
  uint16_t bits = 0;

  static constexpr Stamp of(Duration delay) {
    constexpr uint64_t kLongest = (uint64_t{1} << 41) - 1;
    const bool is_negative = delay < Duration();
    const auto nanoseconds = std::min<uint64_t>((is_negative ? -delay : delay) / 1ns, kLongest);
    const int shift = std::max(static_cast<int>(std::bit_width(nanoseconds)) - 10, 0);
    return {static_cast<uint16_t>(is_negative << 15 | shift << 10 | nanoseconds >> shift)};
  }

  constexpr Duration delay() const {
    const std::chrono::nanoseconds size(int64_t{bits & 0x3ff} << (bits >> 10 & 0x1f));
    return bits >> 15 != 0 ? -size : size;
  }

  bool operator==(const Stamp&) const = default;
};

// The three queues on a path. Each has a stamp of its own, because each calls for another cure.
enum Hop : uint8_t { kUplink, kDownlink, kLastHop };
inline constexpr int kHops = 3;

}  // namespace weft
