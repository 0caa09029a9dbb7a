#pragma once

namespace weft {

inline constexpr int kLongestBurst = 64;

// What a driver tells its lane about the processor and the adapter.
struct DriverState {
  // The most slots that it wants in one burst, and in a row by one path. More spare the processor.
  // Long runs also spread the load on the fabric less evenly.
  int burst_length = 1;
  int run_length = 1;
  int packets_per_message = 1;  // That it can send by one path for about the cost of one.

  bool is_busy = false;  // The processor, and not the link, is what spaces its packets out.

  // How many full packets can wait for it at one port. 0 if it never falls behind.
  int receive_capacity = 0;

  // Whether any has been dropped for want of that room, since the driver last said.
  bool has_overflowed = false;
};

}  // namespace weft
