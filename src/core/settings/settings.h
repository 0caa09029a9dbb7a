#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "core/base/rate.h"
#include "core/base/result.h"
#include "core/base/time.h"
#include "core/topology/shape.h"

namespace weft {

// The gains and thresholds, all free of units so that one set serves every link rate. They can be
// set by name only so that they can be swept; journal/ has the sweeps.
struct Tuning {
  // Path weights. Delays are in round trips (Timing::feedback).
  double share_gain = 0.5;     // How much a path's present delay takes from its share.
  double weight_gain = 0.15;   // How much a round trip of it takes from its lasting weight.
  double weight_leak = 0.001;  // How far weights return to even in a round trip.
  double idle_weight = 1.2;    // The delay that a wholly idle link takes off its stamps.

  // Spares.
  double scout_every = 16;  // Data packets for each scout.
  double swap_rate = 0.03;  // The chance of a swap, for each unit of delay that it would save.
  double swap_cost = 1.5;   // The saving needed to move a whole sender's load.

  // Windows. Delays are in Timing::queue_unit, which is the same unless buffers are shallow.
  double target_delay = 0.1;    // The queue that a sender at full rate settles for.
  double target_rise = 0.9;     // How much more it bears when slowed to nothing...
  double target_slope = 0.03;   // ...and for each factor of e by which its window shrinks.
  double window_gain = 0.5;     // The part of the error that one round trip corrects.
  double trim_cut = 0.25;       // Packets taken from a window for each one trimmed.
  double window_floor = 0.5;    // The least part of its fair share that a window keeps.
  double largest_window = 3;    // In round trips at full rate.
  double incast_allowance = 2;  // The same, shared by new senders to one receiver.

  // Once paths are lost: the part of the idle capacity that a round trip takes up. 0 is no
  // throttle.
  double throttle_gain = 0.5;

  // Acknowledgements.
  double ack_every = 8;          // Packets.
  double reorder_allowance = 1;  // Round trips by which one path may trail another.

  // The rivals.
  double deaf_target_delay = 2;  // See Settings::fabric_target_delay.
  double flowlet_gap = 1.01;     // The pause that ends a flowlet, in packets.
  double reps_mark = 0.6;        // The queue above which a path is not used again.
  double greedy_paths = 1;       // How many of the least loaded paths it uses.
  double report_period = 8;      // Round trips between the load reports that it goes by.

  // For experiments only: round trips by which the paths' feedback is held back.
  double feedback_age = 0;

  Status set(std::string_view name, double value);
};

// Everything that the nodes of one fabric agree on. All timeouts and windows follow from it.
struct Settings {
  Shape shape;
  Rate link_rate;
  bool rate_is_nominal = false;    // Links are not held to it, so none can be called slow.
  int payload_bytes = 4096;        // The most data in one packet.
  int64_t buffer_bytes = 1 << 20;  // The most that a switch holds for one outgoing link.
  int paths_in_use = 0;            // For each destination. 0 means all of them.
  std::string policy = "weft";
  int controllers = 1;  // More than one means standbys.

  // What crossing one link adds to a packet's own length: light in a cable, or a process's waking.
  Duration hop_delay = 1us;

  // One way across the management network, at the usual worst.
  Duration control_delay = 500us;

  // For how long a healthy node may be kept from running. Shorter silences are never blamed on
  // anything. Zero for hardware; a tenth of a second or more for processes that share cores.
  Duration stall_allowance = 0s;

  // How often a host looks for old records and abandoned partial files on its disk.
  Duration sweep_period = 1h;

  Tuning tuning;

  int paths() const { return paths_in_use > 0 ? paths_in_use : shape.spines; }

  // The bytes in a full packet: whole elements of any type.
  int slot_bytes() const { return payload_bytes / 8 * 8; }

  // Tuning::target_delay, for the links between switches. A policy that cannot steer round a queue
  // does better to overfill it, and have the excess trimmed, than to slow down on all its paths.
  double fabric_target_delay() const;

  // How long a full packet occupies a link.
  Duration packet_time() const;

  // A full packet across an empty fabric, and its acknowledgement back.
  Duration base_round_trip() const;
};

// The names that Settings::policy may take.
std::span<const std::string_view> policy_names();

}  // namespace weft
