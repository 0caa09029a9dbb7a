#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "config/fabric_table.h"
#include "core/base/result.h"
#include "core/collective/collective.h"
#include "core/settings/settings.h"
#include "lab/scenario/fault.h"

namespace weft {

enum class JobKind : uint8_t {
  kAllReduce,
  kReduceScatter,
  kAllGather,
  kAllToAll,
  kUnevenAllToAll,
  kPermutation,
  kIncast,
  kTransfers,
};
enum class Placement : uint8_t { kPacked, kStriped, kRandom };

std::string_view name_of(JobKind kind);

// A [[job]], as written. Workload makes the random choices, from the seed.
struct Job {
  std::string name;
  JobKind kind = JobKind::kAllReduce;
  std::vector<HostId> hosts;  // In rising order; at least two.
  Placement placement = Placement::kPacked;
  int groups = 1;  // Equal runs of the hosts in rank order, which each do the job by themselves.
  Algorithm algorithm = Algorithm::kAuto;
  Element type = Element::kFloat32;  // Or kBfloat16.
  int ranks_per_host = 1;
  bool survive = false;  // A group that loses a host ends the step without it, and goes on.
  int regroup_at = 0;  // Simulated only: the step before which its ranks form a new group, if any.
  int64_t size = 0;    // For a tensor, a whole number of elements.
  int steps = 1;
  Duration start{};
  Duration gap{};
  Duration skew{};
  std::vector<HostId>
      late;  // If there are any, these are late by the whole skew and no others are.
  Duration timeout = 10s;

  double zipf = 0;  // Of the receivers of transfers, or of an uneven all-to-all.

  // kTransfers only.
  int count = 0;
  int64_t min_size = 0;
  bool durable = false;

  int hosts_per_group() const { return static_cast<int>(hosts.size()) / groups; }
  int ranks_per_group() const { return hosts_per_group() * ranks_per_host; }

  // Whether each rank has a part of the tensor on one side of the call, and all of it on the other.
  bool is_sharded() const { return kind == JobKind::kReduceScatter || kind == JobKind::kAllGather; }
  bool has_tensor() const { return kind == JobKind::kAllReduce || is_sharded(); }
};

// A packet's cost to a processor, as a part of a full one's.
inline constexpr double kCostOfAHeader = 0.25;
inline double share_of_full_cost(int payload_bytes, int slot_bytes) {
  return kCostOfAHeader + (1 - kCostOfAHeader) * payload_bytes / slot_bytes;
}

// How a simulated host's processor and adapter treat packets. By default one at a time, at no cost.
struct SimulatedDriver {
  int burst_length = 1;  // See DriverState.
  int run_length = 1;
  Duration receive_cost{};  // Of a full packet.
  int receive_ring = 2048;  // How many can wait meanwhile.
  Duration send_cost{};     // Of a full packet, on the same processor.

  bool is_slow(const Settings& settings) const { return receive_cost > settings.packet_time(); }
};

// The delays that only a simulated fabric can be given.
struct SimulatedDelays {
  Duration link_delay = 1us;
  Duration host_delay = 500ns;
  Duration down_notice = 100us;
  Duration control_delay = 500us;

  Duration assumed_link_delay{};  // What the protocol is told in place of link_delay, if not 0.

  // The protocol is never told these.
  Duration link_delay_spread{};  // link_delay_max less link_delay.
  Duration host_jitter{};
  Duration switch_jitter{};
  Duration
      lane_lag{};  // The longest that a side lane leaves a command waiting. Only the soak sets it.

  SimulatedDriver driver;
  Duration switch_cost{};  // Of a full packet. If it is not 0, switches are software.

  Duration link_delay_max() const { return link_delay + link_delay_spread; }
};

// Simulated switches that choose routes by a hash, and what hosts are told of such a network.
struct Hashing {
  bool has_priority_class = false;
  bool are_racks_known = true;
  int source_ports = Shape::kUsualSourcePorts;
  std::optional<Rate> assumed_link_rate;  // An upper bound, in place of the true rate.

  Shape known_part_of(const Shape& shape) const {
    const int rack = are_racks_known ? shape.hosts_per_leaf : 1;
    return Shape::hashed(shape.hosts() / rack, rack, source_ports);
  }
};

// A fabric, the jobs on it, and what goes wrong. docs/scenarios.md describes the file.
struct Scenario {
  std::string text;  // The file's contents, which other processes parse again.
  uint64_t seed = 1;

  // hop_delay is link_delay and stall_allowance is zero, which suits the simulator. The testbed
  // sets its own.
  Settings settings;

  SwitchKind switches = SwitchKind::kProcess;  // For real runs.
  SimulatedDelays delays;
  std::optional<Hashing> hashing;
  std::vector<Job> jobs;
  std::vector<Fault> faults;

  // The [tuning] table, already applied to `settings`.
  std::vector<std::pair<std::string, double>> tuning;

  // As hosts know it.
  Shape known_shape() const {
    return hashing ? hashing->known_part_of(settings.shape) : settings.shape;
  }

  // The hosts that join only after the run has begun, each once.
  std::vector<NodeId> absent_hosts() const;
};

// `file_name` is only for the errors, which are all kInvalid and name the line and its correction.
Result<Scenario> parse_scenario(std::string_view text, std::string_view file_name);

// The keys of one [[fault]] table, for a fabric that is already running.
Result<Fault> parse_fault(std::string_view text, const Shape& shape);

// Applies --policy and --seed.
Status override_scenario(Scenario& scenario, const std::optional<std::string>& policy,
                         std::optional<uint64_t> seed);

}  // namespace weft
