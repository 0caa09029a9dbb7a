#include "cli/plan_options.h"

#include <algorithm>

#include "cabling/numbering.h"
#include "cli/scenario_options.h"
#include "config/units.h"
#include "core/base/cache.h"
#include "core/base/invalid.h"
#include "daemon/udp/link_socket.h"
#include "io/clock.h"
#include "io/udp_socket.h"
#include "lab/scenario/scenario.h"
#include "lab/testbed/nodes/planning.h"

namespace weft::cli {
namespace {

constexpr Shape kDefaultShape{.leaves = 2, .spines = 4, .hosts_per_leaf = 4};
constexpr double kDefaultRate = 100e6;
constexpr double kNominalRate = 20e9;  // For unshaped links: about what one core can forward.

template <typename Value, typename Parser>
Status apply(const std::optional<std::string>& text, Parser parse, Value& target) {
  if (!text) return {};
  const auto value = parse(*text);
  if (!value) return value.error();
  target = static_cast<Value>(*value);
  return {};
}

Result<int64_t> parse_payload(const std::string& text) {
  Result<int64_t> size = parse_size(text);
  if (!size || (*size >= kLeastPayload && *size <= kMostPayload)) return size;
  return Error{ErrorCode::kInvalid,
               fmt::format("--payload: write a size from {} to {}", format_size(kLeastPayload),
                           format_size(kMostPayload))};
}

// The routes of this machine stand for those between the hosts.
int mtu_of_ip_network(const ClusterPlan& plan) {
  constexpr int kEthernetMtu = 1500;
  if (plan.network.mtu > 0) return plan.network.mtu;
  int least = INT_MAX;
  for (const Machine& machine : plan.machines) {
    const int mtu = mtu_towards(machine.address);
    least = std::min(least, mtu > 0 ? mtu : kEthernetMtu);
  }
  return least;
}

// Only the operator knows the MTU of external switches. Until told, we assume that of RoCE.
int payload_that_fits(const ClusterPlan& plan, int wanted) {
  if (!plan.is_native()) return std::min(wanted, largest_payload(plan));
  if (plan.switches == SwitchKind::kIp) {
    const int headers = ip_header_bytes(plan.machines.front().address.family());
    return std::min(wanted, (mtu_of_ip_network(plan) - headers) / 8 * 8);
  }
  if (plan.network.mtu > 0) return std::min(wanted, (plan.network.mtu - kHeaderBytes) / 8 * 8);
  return plan.switches == SwitchKind::kExternal ? plan.settings.payload_bytes : wanted;
}

// A scenario names its own. Results are written faster in whole cache lines, which is worth the few
// bytes that a long packet loses by it.
int usual_payload(const ClusterPlan& plan, bool has_scenario) {
  constexpr int kJumboPayload = 8896;  // For an MTU of 9,000.
  const int fits =
      payload_that_fits(plan, has_scenario ? plan.settings.payload_bytes : kJumboPayload);
  return fits > plan.settings.payload_bytes ? fits - fits % int{kCacheLine} : fits;
}

// Gives each machine its one host, in place of any that it had.
void place_hosts(ClusterPlan& plan, const std::vector<NodeId>& hosts) {
  for (size_t index = 0; index < hosts.size(); ++index) {
    std::vector<NodeId>& nodes = plan.machines[index].nodes;
    std::erase_if(nodes, std::mem_fn(&NodeId::is_host));
    nodes.push_back(hosts[index]);
  }
}

int most_spines_in_a_plane(const Topology& topology, const Shape& shape) {
  std::vector<int> counts(shape.planes);
  for (const NodeId spine : topology.spines()) ++counts[shape.plane_of(spine)];
  return std::ranges::max(counts);
}

}  // namespace

void PlanOptions::declare(CLI::App& command) {
  group_ = command.add_option_group("The fabric");
  CLI::App& group = *group_;
  const auto count = CLI::Range(1, NodeId::kMostSwitchesPerTier);
  group.add_option("--scenario", scenario_, "Take the [fabric] of this scenario file");
  group.add_option("--cabling", cabling_,
                   "A cabling plan, in Graphviz DOT. The next three then give the room for it to "
                   "grow into (default: twice what it has)");
  group.add_option("--leaves", leaves_, "Leaf switches in each plane (default 2)")->check(count);
  group.add_option("--spines", spines_, "Spine switches in each plane (default 4)")->check(count);
  group.add_option("--hosts-per-leaf", hosts_per_leaf_, "Hosts on each leaf (default 4)")
      ->check(count);
  group
      .add_option("--planes", planes_,
                  "Ports on each host, each into a network of its own (default 1, or the plan's)")
      ->check(CLI::Range(1, Shape::kMostPlanes));
  group.add_option(
      "--link-rate", link_rate_,
      "The rate of every link, each way (default 100Mbps; on an IP network, whatever it carries)");
  group.add_option("--paths", paths_, "Paths in use for each destination (default all)");
  group
      .add_option("--lanes", lanes_,
                  "Cores that each daemon may keep busy (default: from --link-rate and --cores)")
      ->check(CLI::Range(1, kMostLanes));
  group.add_option("--payload", payload_, "Most data in a packet (default 8896B, or what fits)");
  group.add_option("--policy", policy_, "How hosts choose paths (default weft)");
  group
      .add_option("--switches", switches_,
                  "process (the default); kernel, for network namespaces on this machine, which "
                  "needs root; memory, for DPDK on this machine; external, for a real SRv6 "
                  "network; or ip, for any other real network")
      ->check(CLI::IsMember(
          std::vector<std::string>(std::begin(kSwitchKindNames), std::end(kSwitchKindNames))));
  group
      .add_option(
          "--nic", nic_,
          "sockets (the default), or dpdk to bypass the kernel, by default with memory switches")
      ->check(CLI::IsMember(
          std::vector<std::string>(std::begin(kNicKindNames), std::end(kNicKindNames))));
  group
      .add_option("--controllers", controllers_, "How many controllers; more than one needs --etcd")
      ->check(count);
  group.add_option("--etcd", etcd_, "Endpoints, such as http://10.0.0.9:2379")
      ->delimiter(',')
      ->allow_extra_args(false);
  group.add_option("--telemetry", telemetry_, "The polling period (default 1s; 0s is off)");
  group.add_option("--state-root", state_root_, "Where nodes keep their state and logs");
  group.add_flag("--shared", is_shared_, "Serve every user of a host, and keep them apart");
  group.add_option("--port", port_, "The first port on each machine (default 17000)")
      ->check(CLI::Range(1, 65535));
  group.add_option("--cores", cores_, "Cores on each machine (default: as on this one)")
      ->check(count);
  group.add_option("--tick", tick_, "How often a busy node wakes (default: from --cores)");
  group
      .add_option("--run-length", run_length_,
                  "Packets in a row by one path (default: as many as busy cores need)")
      ->check(CLI::Range(0, 64));
  group.add_option("--hop-delay", hop_delay_,
                   "A first guess at the delay of one hop (hosts measure it)");
  group.add_option("--stall-allowance", stall_allowance_,
                   "For how long a virtual switch may stall (default: 0s for external switches)");
  group.add_option("--mtu", network_.mtu, "The MTU between the machines (default: ask the kernel)");
  // Without shapers a transfer goes as fast as the processors allow; the gain was not measured.
  // Off, since with no rate to go by no link can be called slow. Use it to time the code itself, as
  // in journal/cheap-packets.md.
  group.add_flag("!--unshaped", network_.shaped, "Let links run as fast as the machine can");
  // These two gain no speed, so they are off. Use them to rule out a kernel's or an adapter's
  // offloads as the cause of a fault. journal/ticks.md has what bundles and offloads save.
  group.add_flag("!--no-offload", network_.offload, "Do without GSO and GRO");
  group.add_flag("!--no-bundling", network_.bundling, "Put one packet in each datagram");
}

Status PlanOptions::choose_switches(SwitchKind& switches, bool is_local) const {
  if (switches_) {
    const auto* name = std::ranges::find(kSwitchKindNames, *switches_);
    switches = static_cast<SwitchKind>(name - std::begin(kSwitchKindNames));
  } else if (nic_ == "dpdk" && is_local) {
    switches = SwitchKind::kMemory;
  }
  if (switches == SwitchKind::kIp && (spines_ || planes_ || !cabling_.empty())) {
    return invalid(
        "Weft need not know an IP network's switches; leave out --spines, --planes and --cabling");
  }
  if (switches != SwitchKind::kExternal) return {};
  if (is_local) {
    return Error{
        ErrorCode::kInvalid,
        "external switches cannot be started here; describe their fabric with `weft init`"};
  }
  if (link_rate_ || !scenario_.empty() || !network_.shaped) return {};
  return Error{
      ErrorCode::kInvalid,
      "hosts pace themselves by the rate of the network's links; give it with --link-rate"};
}

// Also sets the shape. Without --cabling, the result is not planned.
Result<Cabling> PlanOptions::choose_cabling(Shape& shape, SwitchKind switches) const {
  const Result<cabling::Drawing> drawing =
      cabling_.empty() ? cabling::Drawing() : cabling::read_drawing(cabling_);
  if (!drawing) return drawing.error();
  if (!cabling_.empty()) shape = cabling::room_for(*drawing);
  shape = {leaves_.value_or(shape.leaves), spines_.value_or(shape.spines),
           hosts_per_leaf_.value_or(shape.hosts_per_leaf), planes_.value_or(shape.planes)};
  if (std::max(shape.all_leaves(), shape.all_spines()) > NodeId::kMostSwitchesPerTier) {
    return invalid(
        "that is too many switches; use at most 4,096 leaves, and as many spines, in all planes "
        "together");
  }
  if (shape.hosts() > NodeId::kMostHosts) {
    return Error{ErrorCode::kInvalid, "that is too many hosts; use at most 32,768 in all"};
  }
  if (cabling_.empty()) return Cabling();
  Cabling nothing;
  nothing.topology.set_version({.origin = static_cast<uint32_t>(fresh_seed()) | 1});
  return cabling::number_nodes(*drawing, shape, nothing, switches == SwitchKind::kExternal);
}

// On an IP network each machine is one host, unless the options say how many hosts there are.
Result<HostList::Layout> PlanOptions::choose_layout(const HostList& hosts, Shape shape,
                                                    SwitchKind switches) const {
  const bool is_list =
      switches == SwitchKind::kIp && !hosts.addresses.empty() && !leaves_ && scenario_.empty();
  if (!hosts.racks.empty() && (!is_list || hosts_per_leaf_)) {
    return invalid(
        "@RACK is for --switches ip, and takes the place of --leaves, --hosts-per-leaf and "
        "--scenario");
  }
  if (is_list) return hosts.lay_out(hosts_per_leaf_.value_or(1));
  Result<Cabling> cabling = choose_cabling(shape, switches);
  if (!cabling) return cabling.error();
  return HostList::Layout{shape, std::move(*cabling)};
}

Status PlanOptions::choose_payload(Scenario& scenario, const NetworkOptions& network,
                                   const std::vector<Address>& addresses) const {
  ClusterPlan outline{
      .settings = scenario.settings, .switches = scenario.switches, .network = network};
  for (const Address& address : addresses) outline.machines.push_back({address});
  scenario.settings.payload_bytes = usual_payload(outline, !scenario_.empty());
  if (scenario.settings.payload_bytes >= kLeastPayload) return {};
  return invalid("the MTU leaves no room for a payload of {}; give a larger --mtu",
                 format_size(kLeastPayload));
}

Result<ClusterPlan> PlanOptions::plan(const std::vector<std::string>& machines) const {
  Scenario scenario;
  Settings& settings = scenario.settings;
  settings.shape = kDefaultShape;
  NetworkOptions network = network_;
  if (switches_ == name_of(SwitchKind::kIp) && !link_rate_ && scenario_.empty()) {
    network.shaped = false;
  }
  settings.link_rate = Rate::from_bits_per_second(network.shaped ? kDefaultRate : kNominalRate);
  if (!scenario_.empty()) {
    Result<Scenario> loaded = ScenarioOptions{.path = scenario_}.load();
    if (!loaded) return loaded.error();
    scenario = std::move(*loaded);
  }
  if (controllers_ > 1 && etcd_.empty()) {
    return Error{ErrorCode::kInvalid,
                 "standby controllers need etcd; give its address with --etcd"};
  }
  settings.paths_in_use = paths_.value_or(settings.paths_in_use);
  settings.controllers = controllers_;
  Status status = override_scenario(scenario, policy_, std::nullopt);
  if (status) status = choose_switches(scenario.switches, machines.empty());
  if (status) status = apply(link_rate_, parse_rate, settings.link_rate);
  if (status) status = apply(payload_, parse_payload, settings.payload_bytes);
  if (!status) return status.error();
  const auto hosts = HostList::parse(machines, port_.value_or(kDefaultPort));
  if (!hosts) return hosts.error();
  const Result<HostList::Layout> layout = choose_layout(*hosts, settings.shape, scenario.switches);
  if (!layout) return layout.error();
  settings.shape = layout->shape;
  settings.planned_spines = most_spines_in_a_plane(layout->cabling.topology, settings.shape);
  settings.planned_planes = settings.shape.planes;

  std::vector<Address> addresses = hosts->addresses;
  if (addresses.empty()) addresses = {draw_loopback_address(port_.value_or(kDefaultPort))};

  if (!payload_) status = choose_payload(scenario, network, addresses);
  if (!status) return status.error();
  const int cores = cores_.value_or(usable_cores());
  ClusterPlan plan = plan_cluster(settings, addresses, cores, scenario.switches, layout->cabling);
  if (!layout->hosts.empty()) place_hosts(plan, layout->hosts);
  plan.tuning = scenario.tuning;
  Duration tick = plan.network.tick;
  status = apply(tick_, parse_duration, tick);
  const NicKind usual_nic = std::exchange(plan.network, network).nic;
  plan.network.nic = !nic_ ? usual_nic : nic_ == "dpdk" ? NicKind::kDpdk : NicKind::kSockets;
  plan.network.run_length = run_length_.value_or(suitable_run_length(plan, cores));
  plan.settings.lanes =
      lanes_.value_or(settings.lanes > 1 ? settings.lanes : suitable_lanes(plan, cores));
  plan.etcd = etcd_;
  plan.state_root = state_root_;
  plan.is_shared = is_shared_;
  set_tick(plan, tick);
  if (plan.switches == SwitchKind::kExternal) {
    suit_to_hardware(plan.settings);
    plan.settings.cheap_packets = plan.network.nic == NicKind::kDpdk;
  }
  if (plan.switches == SwitchKind::kIp) plan.settings.auto_measures = !machines.empty();
  if (status) status = apply(hop_delay_, parse_duration, plan.settings.hop_delay);
  if (status) status = apply(stall_allowance_, parse_duration, plan.settings.stall_allowance);
  if (status) status = apply(telemetry_, parse_duration, plan.telemetry_period);
  if (!status) return status.error();
  plan.network.bulk_tick = suitable_bulk_tick(plan);
  plan.network.far_tick = suitable_far_tick(plan);
  if (!network.shaped && plan.network.nic == NicKind::kSockets) fit_window_to_sockets(plan);
  return plan;
}

}  // namespace weft::cli
