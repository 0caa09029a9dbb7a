#include "lab/testbed/nodes/planning.h"

#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "core/settings/timing.h"
#include "daemon/link_pacer.h"
#include "io/clock.h"
#include "io/udp_socket.h"

namespace weft {
namespace {

constexpr Duration kUsualShortestTick = 400us;

// Waking more often than this costs cores and gains nothing
// (journal/overload-on-real-processes.md).
constexpr Duration kShortestTickOnFastLinks = 200us;

// For switch processes on several crowded machines.
constexpr Duration kCrowdedTick = 8ms;
constexpr Duration kCrowdedStallAllowance = 3s;

// Whether the links are so fast that even a short tick holds a burst of packets.
bool has_bursts(const ClusterPlan& plan) {
  return plan.network.shaped && kUsualShortestTick > 6 * plan.settings.packet_time();
}

// On crowded machines. Packets that wait keep their dates only if the allowance for stalls is far
// longer.
bool may_hold_packets(const ClusterPlan& plan) {
  return plan.switches == SwitchKind::kProcess && plan.network.shaped &&
         plan.network.tick >= kCrowdedTick &&
         plan.settings.stall_allowance >= kCrowdedStallAllowance;
}

// Hands out `items` things to `count` machines from `first` on, in runs of nearly equal length.
size_t machine_for(int item, int items, int first, int count) {
  return first + int64_t{item} * count / items;
}

// With a machine for every switch, those that are left over take the hosts away from their leaves.
size_t place(NodeId node, const Settings& settings, int machines) {
  const Shape& shape = settings.shape;
  const int switches = shape.all_leaves() + shape.all_spines();
  const bool hosts_apart = machines >= switches + shape.leaves;
  int for_leaves = hosts_apart ? shape.all_leaves() : shape.leaves;
  int for_spines = std::min(machines - for_leaves, shape.all_spines());
  int first_for_spines = for_leaves;
  if (machines <= shape.leaves) {
    for_leaves = for_spines = machines;
    first_for_spines = 0;
  }

  if (node.is_controller()) return machines - 1 - node.index() % machines;
  if (node.is_spine()) {
    return machine_for(node.index(), shape.all_spines(), first_for_spines, for_spines);
  }
  if (node.is_leaf() && hosts_apart) return node.index();
  if (node.is_host() && hosts_apart) {
    return machine_for(node.index(), shape.hosts(), switches, machines - switches);
  }
  const int rack = node.is_host() ? shape.rack_of(node.index()) : shape.rack_under(node);
  return machine_for(rack, shape.leaves, 0, for_leaves);
}

Duration whole_microseconds(Duration duration) {
  return std::chrono::round<std::chrono::microseconds>(duration);
}

// Only the two hosts of a round trip's eight hops wait for a tick, and only if the lab runs them.
// Each also keeps four hops' worth of packets in its kernel, to carry it over to its next wake.
void set_native_tick(ClusterPlan& plan, Duration tick) {
  constexpr Duration kHopOfAWakingProcess = 50us;
  // Whoever sends a packet also does the work of the kernel's switches and shapers on its way
  // (journal/small-tensors.md).
  constexpr Duration kCostOfAShapedPacket = 150us;
  const bool has_ticks = plan.switches == SwitchKind::kKernel && plan.network.shaped;
  plan.network.tick = has_ticks ? tick : 0s;
  plan.settings.hop_delay = whole_microseconds(kHopOfAWakingProcess + plan.network.tick / 2);
  plan.settings.quiet_hop_delay = has_ticks ? kHopOfAWakingProcess : 0s;
  plan.settings.packet_cost = has_ticks ? kCostOfAShapedPacket : 0s;
}

// Leaves out the numbers that are only room to grow into.
Machine busy_part_of(Machine machine, const Cabling& cabling) {
  std::erase_if(machine.nodes, [&](NodeId node) {
    return cabling.is_planned() && !node.is_controller() && !cabling.topology.contains(node);
  });
  return machine;
}

// journal/ticks.md has the measurements behind these figures.
void suit_to_processes(ClusterPlan& plan, int cores) {
  constexpr Duration kCostOfAWake = 70us;
  constexpr Duration kCostOfADatagram = 15us;
  constexpr double kShareOfCoresForThese = 0.23;

  Settings& settings = plan.settings;
  Duration dearest_tick{};
  size_t most_nodes = 0;
  for (const Machine& machine : plan.machines) {
    const Machine busy = busy_part_of(machine, plan.cabling);
    const auto ports = busy.ports_needed(settings.shape) - std::ssize(busy.nodes);
    const Duration cost = std::ssize(busy.nodes) * kCostOfAWake + ports * kCostOfADatagram;
    dearest_tick = std::max(dearest_tick, cost);
    most_nodes = std::max(most_nodes, busy.nodes.size());
  }
  // On slow links a tick of a few packets already costs too much time.
  const Duration longest = settings.packet_time() * 2 + 1500us;
  const Duration affordable = scaled(dearest_tick, 1 / (kShareOfCoresForThese * cores));
  const Duration shortest = has_bursts(plan) ? kShortestTickOnFastLinks : kUsualShortestTick;
  set_tick(plan, whole_microseconds(std::clamp(affordable, shortest, longest)));
  plan.network.run_length = suitable_run_length(plan, cores);

  if (plan.switches == SwitchKind::kKernel) settings.shared_cores = cores;

  const double nodes_per_core = static_cast<double>(most_nodes) / cores;
  settings.stall_allowance = whole_microseconds(scaled(100ms, std::max(1.0, nodes_per_core / 8)));

  // Between machines a datagram costs several times as much, and a crowded one stalls for seconds
  // if it is virtual. See journal/full-size-with-shipped-settings.md.
  constexpr double kCrowdedAbove = 2;
  if (plan.switches == SwitchKind::kProcess && plan.machines.size() > 1 && plan.network.shaped &&
      !has_bursts(plan) && nodes_per_core > kCrowdedAbove) {
    set_tick(plan, std::max(plan.network.tick, kCrowdedTick));
    // With several planes, a step waits for the verdict on a dead port.
    if (settings.shape.planes == 1) {
      settings.stall_allowance = std::max(settings.stall_allowance, kCrowdedStallAllowance);
    }
  }
}

}  // namespace

ClusterPlan plan_cluster(const Settings& settings, const std::vector<Address>& addresses, int cores,
                         SwitchKind switches, const Cabling& cabling) {
  ClusterPlan plan{.settings = settings, .switches = switches, .cabling = cabling};
  if (switches == SwitchKind::kIp) {
    plan.settings.shape = Shape::hashed(settings.shape.leaves, settings.shape.hosts_per_leaf);
  }
  if (switches == SwitchKind::kMemory) plan.network.nic = NicKind::kDpdk;
  for (const Address& address : addresses) plan.machines.push_back({address});
  for (const NodeId node : all_nodes(settings, switches)) {
    if (node.is_host() && plan.has_hosts_in_cabling()) continue;
    const auto machines = static_cast<int>(addresses.size());
    // Hosts take the first machines, one each if there are enough. The controllers take the last.
    const int hosts = settings.shape.hosts();
    const size_t machine = plan.is_native() && node.is_host()
                               ? machine_for(node.index(), hosts, 0, std::min(hosts, machines))
                               : place(node, settings, machines);
    plan.machines[machine].nodes.push_back(node);
  }
  suit_to_processes(plan, cores);
  return plan;
}

void set_tick(ClusterPlan& plan, Duration tick) {
  if (plan.is_native()) return set_native_tick(plan, tick);

  // A packet waits half a tick at each process, and a little more for the process to run.
  plan.network.tick = tick;
  plan.settings.hop_delay = whole_microseconds(std::min<Duration>(tick, tick / 2 + 600us));

  // Waiting for late processes slows small operations, and pays only where there are bursts. A
  // shorter tick does not make the scheduler any more punctual.
  plan.network.max_lag = has_bursts(plan) ? 3 * std::max(tick, kUsualShortestTick) : 0s;
}

int suitable_lanes(const ClusterPlan& plan, int cores) {
  constexpr double kBitsPerSecondOfALane = 12.5e9;
  constexpr int kMostIfUnshaped = 4;  // Hosts that share a machine gain little from more.
  constexpr int kCoresPerLane = 2;    // The applications need some too.
  if (!plan.is_native()) return 1;
  int64_t hosts = 1;
  for (const Machine& machine : plan.machines) {
    hosts = std::max<int64_t>(hosts, std::ranges::count_if(machine.nodes, &NodeId::is_host));
  }
  const double wanted = plan.network.shaped
                            ? 8 * plan.settings.shape.planes *
                                  plan.settings.link_rate.bytes_in(1s) / kBitsPerSecondOfALane
                            : kMostIfUnshaped;
  // It takes two lanes to keep up with TCP, even if a host has no more cores than that.
  const int64_t least = plan.switches == SwitchKind::kIp ? std::min<int64_t>(cores / hosts, 2) : 0;
  const auto affordable = static_cast<int>(std::max(cores / kCoresPerLane / hosts, least));
  return std::clamp(std::min(static_cast<int>(wanted), affordable), 1, kMostLanes);
}

// The kernel's shapers do their work in timers, so no daemon's thread is busy although the machine
// is. journal/cheap-packets.md has the measurements.
int suitable_run_length(const ClusterPlan& plan, int cores) {
  constexpr Duration kCostOfAMessage = 80us;  // Through four shaped links.
  constexpr double kShareOfCores = 0.3;
  constexpr int kLongestHarmlessRun = 4;
  if (plan.switches != SwitchKind::kKernel || !plan.network.shaped || has_fast_links(plan)) {
    return 0;
  }
  const double cores_needed = static_cast<double>(plan.settings.shape.hosts()) *
                              plan.settings.shape.planes *
                              ratio(kCostOfAMessage, plan.settings.packet_time());
  const auto length = static_cast<int>(std::ceil(cores_needed / (kShareOfCores * cores)));
  return length > 1 ? std::min(length, kLongestHarmlessRun) : 0;
}

Duration suitable_bulk_tick(const ClusterPlan& plan) {
  return may_hold_packets(plan) ? 3 * kCrowdedTick : 0s;
}

Duration suitable_far_tick(const ClusterPlan& plan) {
  return may_hold_packets(plan) && plan.machines.size() > 1 ? 4 * kCrowdedTick : 0s;
}

void fit_window_to_sockets(ClusterPlan& plan) {
  const bool is_set = std::ranges::any_of(
      plan.tuning, [](const auto& value) { return value.first == "most_packets"; });
  const int packets = granted_link_buffer() / 5 * 3 / plan.settings.slot_bytes();
  if (!is_set) plan.tuning.emplace_back("most_packets", std::max(packets, 1));
}

Address draw_loopback_address(int port) {
  const uint64_t drawn = fresh_seed();
  const std::string ip =
      fmt::format("127.{}.{}.{}", 1 + drawn % 254, (drawn >> 16) % 256, 1 + (drawn >> 32) % 254);
  return *Address::resolve(ip, port);
}

ClusterPlan plan_local_cluster(const Settings& settings, SwitchKind switches) {
  return plan_cluster(settings, {draw_loopback_address(kDefaultPort)}, usable_cores(), switches);
}

int usable_cores() {
  cpu_set_t cores;
  const int allowed =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;

  // A container may see every core of its machine, and be given the time of only a few.
  int64_t quota = 0;
  int64_t period = 0;
  std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period;
  if (quota <= 0 || period <= 0) return allowed;
  return static_cast<int>(std::clamp<int64_t>(quota / period, 1, allowed));
}

}  // namespace weft
