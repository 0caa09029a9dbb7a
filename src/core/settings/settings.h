#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/protocol.h"
#include "core/base/rate.h"
#include "core/base/result.h"
#include "core/base/time.h"
#include "core/topology/shape.h"

namespace weft {

// The gains and thresholds, all free of units so that one set serves every link rate. They can be
// set by name only so that they can be swept; journal/ has the sweeps.
struct Tuning {
  // Path weights. Delays are in round trips (Timing::feedback).
  double share_gain = 0.9;      // How much a path's present delay takes from its share.
  double weight_gain = 0.25;    // How much a round trip of it takes from its lasting weight.
  double weight_leak = 0.02;    // How far weights return to even in a round trip.
  double resting_queue = 0.25;  // The part of a buffer that must hold any weight against that.
  double drop_weight = 1;       // Scales what drops on one path alone take from its share.
  double uplink_part =
      0.5;  // The part of a surprise that is laid to the uplink, which all destinations share.
  double suspend_above = 2;  // The excess delay at which a path is taken out of use.

  // Spares.
  double scout_every = 16;  // Data packets for each scout.
  double swap_rate =
      0.1;  // The chance of a swap, for each unit of delay saved, were one path in use.
  double swap_cost = 0.35;  // The least saving that is worth one.

  // Windows. Delays are in Timing::queue_unit, which is the same unless buffers are shallow.
  double target_delay = 0.3;   // The queue that a sender at full rate settles for.
  double target_rise = 1.1;    // How much more it bears when slowed to nothing...
  double target_slope = 0.03;  // ...and for each factor of e by which its window shrinks.
  double buffer_part = 0.38;   // The unit is no more than this part of a switch's buffer.
  double excess_part = 0.3;    // How much a window heeds delay that only some of its paths have.
  double incast_target =
      0.45;  // What is left of the target among more senders than a buffer has packets.
  double window_gain = 0.35;    // The part of the error that one round trip corrects.
  double drop_cut = 0.25;       // Packets taken from a window for each one that a full queue drops.
  double drop_pause = 32;       // Receipts after a drop before the window may grow again.
  double window_floor = 0.75;   // The least part of its fair share that a window keeps.
  double largest_window = 3;    // In round trips at full rate.
  double incast_allowance = 2;  // The same, shared by new senders to one receiver.
  double most_packets = 1e9;    // In any window, however long the round trip turns out to be.

  // How many times its delivered rate a host may send at, beyond its share of the paths left,
  // where feedback is too slow to end an overload in time. Where it is quicker, so is the gain.
  double pacing_gain = 1.02;
  double pause_gain = 1.2;  // A periodic pause, as a multiple of the queue that stands.
  double noise_margin = 1;  // Scales the measured noise, within which a delay is no evidence.

  // Acknowledgements.
  double ack_every = 8;         // Packets.
  double reference_every = 32;  // Data packets for each reference, once a stream is under way.
  double path_base_gain =
      0.125;  // How much one reference corrects what is known of its path's length.

  // Lanes. An operation that would give each fewer packets than this runs on one.
  double least_slice = 32;

  // The rivals.
  double deaf_target_delay = 2;  // See Settings::target_delay.
  double ecmp_flows = 8;         // For each pair of hosts: one for each accelerator.
  double flowlet_gap = 1.01;     // The pause that ends a flowlet, in packets.
  double reps_mark = 0.6;        // The queue above which a path is not used again.
  double greedy_paths = 1;       // How many of the least loaded paths it uses.
  double report_period = 8;      // Round trips between the load reports that it goes by.

  // Round trips by which the paths' feedback is held back. Off, since it gains nothing: 8 took a
  // permutation over slow links from 1.09 of its ideal to 1.14 (docs/findings.md). Set it only to
  // learn how much margin the gains have. See journal/rival-policies.md.
  double feedback_age = 0;

  Status set(std::string_view name, double value);
};

// Of the sliced all-reduce. No file can set them. The soak draws them, so that small tensors reuse
// their scratch and change hands often.
struct SlicingRules {
  // While a host is late, the others get this far ahead with their sums. It is also the scratch for
  // a host's own blocks, and again for all that it sums as a deputy.
  uint64_t most_bytes_ahead = 64 << 20;

  // A host hands a duty over only if it has so many duties' worth more left than the deputy.
  double least_lead = 3;

  // Unless it is zero, even the smallest tensor is sliced, and into so many if it has the slots.
  int fewest_slices = 0;
};

// Settings by name, as a cluster file spells them.
using WrittenSettings = std::map<std::string, std::string>;
inline constexpr char kFabricIdSetting[] = "the digest of `id` and `salt`";

// Everything that the nodes of one fabric agree on. All timeouts and windows follow from it.
struct Settings {
  Shape shape;
  Rate link_rate;
  bool rate_is_nominal = false;    // Links are not held to it: see --unshaped in plan_options.cc.
  int payload_bytes = 4096;        // The most data in one packet.
  int64_t buffer_bytes = 1 << 20;  // The most that a switch holds for one outgoing link.
  int paths_in_use = 0;            // For each destination. 0 means all, or 32 if hashed.
  std::string policy = "weft";
  int lanes = 1;        // Transports in each host, which a driver may run on a core each.
  int controllers = 1;  // More than one means standbys.

  // How many spines collectives reckon with when they choose an algorithm, or 0 for the shape's.
  // All hosts must choose alike, so this does not follow changes of cabling.
  int planned_spines = 0;
  int planned_planes = 0;  // Likewise.

  // By host: whether this machine's copy of the cabling plan has it. These are the ones that a host
  // asks for its paths when it starts. Empty means all.
  std::vector<bool> planned_hosts;

  // By host: its HostKey in that copy. A host takes only its own from here, since the copy may be
  // old, and is then still right about who this machine is. Empty means that keys are numbers.
  std::vector<uint64_t> host_keys;

  // Whether the controller reads the switches' counters and light. Only the lab's switches answer.
  bool polls_switches = true;

  // A first guess at what crossing one link adds to a packet's own length. Hosts then measure.
  Duration hop_delay = 1us;

  // The same while nodes are quiet, if that is less: one that wakes only once a tick when it is
  // busy wakes at once for a small operation. It decides which algorithm those use. 0 means
  // hop_delay. Its gain was not measured alone. Off, since hardware has no ticks; the planner sets
  // it for hosts that have them, on shaped kernel switches. See journal/ticks.md for the ticks.
  Duration quiet_hop_delay = 0s;

  // Whether `auto` goes by a measured round trip where that is far from what these two imply. In
  // simulation that saved up to 37% of a small all-reduce when the guess was ten times too long.
  // Off, since the lab's delays are known, and a sum's bits then stay the same from one group to
  // the next. Turn it on where hop_delay is a guess, as `weft init` does for external switches. See
  // journal/small-tensors.md.
  bool auto_measures = false;

  // The processor time that a data packet and its acknowledgement take. A small all-reduce then
  // chooses its algorithm by packets as well as by rounds and bytes. 0 means by those two alone.
  // On 64 hosts that shared 32 cores, its choices took 8 B from 3.8 ms to 3.1, and 16 KiB from 9.1
  // to 5.4. Off, since no cost has been measured on real adapters. Set it where processors are the
  // limit, as the planner does for shaped kernel switches. See journal/small-tensors.md.
  Duration packet_cost = 0s;

  // If all hosts take that time from one machine's cores: how many it has. Off, since real hosts
  // share none; the planner sets it for kernel switches. Its gain was measured only together with
  // packet_cost. See journal/small-tensors.md.
  int shared_cores = 0;

  // Whether a packet costs a host far less than a trip across the fabric. A short all-reduce then
  // takes more packets and fewer rounds: in simulation, on 2,048 hosts, 19 us instead of 47 for
  // 4 KiB, and 62 instead of 79 for 1 MiB. Off, since hosts that take 3 us a packet, as on sockets,
  // were up to 2.9 times slower. `weft init` turns it on for DPDK on external switches. It does not
  // follow `nic`, in which hosts may differ. See journal/small-calls-on-many-hosts.md.
  bool cheap_packets = false;

  // One way across the management network, at the usual worst.
  Duration control_delay = 500us;

  // For how long a sound switch may be kept from forwarding. Shorter silences are never blamed on a
  // link; how many false verdicts that spares was not measured. Off, since hardware does not stall,
  // and 100 ms put a blackhole's verdict off from 0.1 to 0.3 ms to 105 to 141. Give a tenth of a
  // second or more to switches that are processes or virtual. See journal/settings-that-ship.md.
  Duration stall_allowance = 0s;

  // The same for a spine, if that is longer. Nobody sets it: it follows from whether spines are
  // processes on other machines, whose stalls no host's own clock shows. Senders leave a silent
  // spine by themselves, so a late verdict on one costs little. See
  // journal/lateness-is-not-loss.md.
  Duration spine_stall = 0s;

  // For how long a process may take to answer on the management network. No packet waits for this.
  Duration management_stall = 0s;

  // How often a host looks for old records and abandoned partial files on its disk.
  Duration sweep_period = 1h;

  // How many files a host receives at once. Each holds a descriptor and some buffers.
  size_t incoming_files = 1024;

  Tuning tuning;
  SlicingRules slicing{};

  // This node's own, which need not be the others'. Hosts report them all.
  std::string release;
  uint64_t fabric_id = 0;  // Decides whose a record is, and who may take part. 0 if unknown.
  ProtocolRange protocols = spoken_protocols();
  WrittenSettings as_written;  // Empty if they come from no file.

  int planes_to_reckon_with() const { return planned_planes > 0 ? planned_planes : shape.planes; }
  int spines_to_reckon_with() const;
  int paths() const;

  Duration longest_stall() const { return std::max(stall_allowance, management_stall); }

  // Whether a packet costs processors more than links, so that a short one is not much cheaper than
  // a full one. Hops take this long only where nodes are processes that wait for a processor.
  bool are_packets_dear() const { return packet_cost > 0s || hop_delay >= 50us; }

  // The bytes in a full packet: whole elements, and whole partial sums, of any type.
  int slot_bytes() const { return payload_bytes / 16 * 16; }

  // Tuning::target_delay, for the links between switches. A policy that cannot steer round a queue
  // does better to overfill it, and have the excess dropped, than to slow down on all its paths.
  double target_delay() const;

  // How long a full packet occupies a link.
  Duration packet_time() const;

  // A full packet across an empty fabric, and its acknowledgement back.
  Duration base_round_trip() const;

  // What a link carries while one packet crosses the fabric.
  uint64_t latency_bytes() const {
    return static_cast<uint64_t>(link_rate.bytes_in(base_round_trip() / 2));
  }
  uint64_t quiet_latency_bytes() const;

  // What should stand for base_round_trip(), given the shortest that a host has measured. 0 if it
  // has none, or if the settings are near enough: a sum's bits then stay as they were.
  Duration round_trip_to_plan_by(Duration shortest) const;
};

// The names that Settings::policy may take.
std::span<const std::string_view> policy_names();

}  // namespace weft
