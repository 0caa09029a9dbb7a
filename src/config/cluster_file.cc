#include "config/cluster_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <sstream>

#include "config/fabric_table.h"
#include "config/units.h"
#include "core/topology/names.h"

namespace weft {
namespace {

std::vector<std::string> words_of(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<std::string>(stream), {}};
}

Result<NodeId> parse_number(const std::string& text, const Shape& shape) {
  const std::optional<NodeId> node = NodeId::parse_numbered(text);
  if (node && (node->is_controller() || shape.contains(*node))) return *node;
  return no_such_number(text, shape);
}

// "controller leaf0 host0-31". These are numbers, whatever names a cabling plan gives them.
Result<std::vector<NodeId>> parse_nodes(const std::string& text, const Shape& shape) {
  std::vector<NodeId> nodes;
  for (const std::string& word : words_of(text)) {
    const size_t dash = word.find('-');
    const std::string tier = word.substr(0, word.find_first_of("0123456789"));
    const Result<NodeId> first = parse_number(word.substr(0, dash), shape);
    if (!first) return first.error();
    const Result<NodeId> last =
        dash == std::string::npos ? first : parse_number(tier + word.substr(dash + 1), shape);
    if (!last) return last.error();
    for (int bits = first->bits(); bits <= last->bits(); ++bits) {
      nodes.push_back(NodeId::from_bits(bits));
    }
  }
  return nodes;
}

std::string format_nodes(const std::vector<NodeId>& nodes) {
  std::vector<std::string> words;
  for (size_t first = 0, last = 0; first < nodes.size(); first = ++last) {
    while (!nodes[first].is_controller() && last + 1 < nodes.size() &&
           nodes[last + 1].bits() == nodes[last].bits() + 1) {
      ++last;
    }
    words.push_back(nodes[first].numbered_name());
    if (last > first) words.back() += fmt::format("-{}", nodes[last].index());
  }
  return fmt::format("{}", fmt::join(words, " "));
}

void read_source_ports(TableReader& table, Settings& settings) {
  Shape& shape = settings.shape;
  table.integer("source_ports", shape.source_ports, 1, Shape::kMostSourcePorts);
  if (shape.spines > 0) table.fail("spines", "Weft knows no spines of an IP network; remove it");
  if (shape.planes > 1) table.fail("planes", "on an IP network a host has one address; remove it");
  if (settings.paths_in_use > shape.source_ports) {
    table.fail("paths",
               fmt::format("each path needs a source port; write at most {}", shape.source_ports));
  }
}

void read_fabric(TableReader& table, ClusterPlan& plan) {
  Settings& settings = plan.settings;
  table.choice("switches", plan.switches, kSwitchKindNames);
  if (plan.switches == SwitchKind::kIp) settings.shape.source_ports = Shape::kUsualSourcePorts;
  read_fabric_settings(table, settings);
  if (plan.switches == SwitchKind::kIp) read_source_ports(table, settings);
  settings.polls_switches = !plan.is_native();
  table.integer("planned_spines", settings.planned_spines, 1, settings.shape.spines);
  table.integer("planned_planes", settings.planned_planes, 1, Shape::kMostPlanes);
  table.integer("controllers", settings.controllers, 1, 16);
  table.parsed("hop_delay", settings.hop_delay, parse_duration);
  table.parsed("quiet_hop_delay", settings.quiet_hop_delay, parse_duration);
  table.boolean("cheap_packets", settings.cheap_packets);
  table.boolean("auto_measures", settings.auto_measures);
  table.parsed("stall_allowance", settings.stall_allowance, parse_duration);
  size_t policy = 0;
  table.choice("policy", policy, policy_names());
  settings.policy = policy_names()[policy];
}

void read_network(TableReader& table, ClusterPlan& plan) {
  table.boolean("shaped", plan.network.shaped);
  table.boolean("offload", plan.network.offload);
  table.boolean("bundling", plan.network.bundling);
  table.integer("run_length", plan.network.run_length, 0, 64);
  table.integer("mtu", plan.network.mtu, 0, 65536);
  table.parsed("tick", plan.network.tick, parse_duration);
  table.parsed("bulk_tick", plan.network.bulk_tick, parse_duration);
  table.parsed("far_tick", plan.network.far_tick, parse_duration);
  table.parsed("max_lag", plan.network.max_lag, parse_duration);
  table.choice("nic", plan.network.nic, kNicKindNames);
  if (const auto arguments = table.text("dpdk_eal")) plan.network.dpdk_eal = words_of(*arguments);
  plan.network.dpdk_device = table.text("dpdk_device").value_or(plan.network.dpdk_device);
}

void read_control(TableReader& table, ClusterPlan& plan) {
  plan.etcd = words_of(table.text("etcd").value_or(""));
  table.parsed("telemetry_period", plan.telemetry_period, parse_duration);
  table.boolean("public_page", plan.has_public_page);
}

void read_machine(TableReader& table, ClusterPlan& plan) {
  Machine& machine = plan.machines.emplace_back();
  table.require("address", "\"10.0.0.7\"");
  table.require("nodes", "\"leaf0 host0-31\"");
  int port = kDefaultPort;
  table.integer("port", port, 1, 65535);
  table.parsed("address", machine.address,
               [&](const std::string& name) { return Address::resolve(name, port); });
  table.parsed("nodes", machine.nodes,
               [&](const std::string& text) { return parse_nodes(text, plan.settings.shape); });
}

std::string quoted(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::none);
  return stream.str();
}

std::string format_nic(const ClusterPlan& plan) {
  if (plan.network.nic == NicKind::kSockets) return "";
  const std::string choice = "nic = \"dpdk\"\n";
  if (!plan.has_interfaces()) return choice;
  return fmt::format(
      "{}dpdk_eal = {}  # More arguments for DPDK itself.\n"
      "dpdk_device = {}  # Each port's adapter, and after a comma any options of its driver.\n",
      choice, quoted(fmt::format("{}", fmt::join(plan.network.dpdk_eal, " "))),
      quoted(plan.network.dpdk_device));
}

constexpr const char* kSettingsText = R"([fabric]
leaves = {}
{} = {}
hosts_per_leaf = {}
link_rate = "{}"
payload = "{}"
buffer = "{}"
paths = {}
lanes = {}  # How many cores a daemon may keep busy. It must be the same on every host.
policy = "{}"
controllers = {}
switches = "{}"
hop_delay = "{}"  # A first guess at what one hop adds to a packet's time. Hosts measure the rest.
stall_allowance = "{}"  # For switches that are software: a shorter silence is never blamed.
)";

constexpr const char* kServicesText = R"(
[network]
shaped = {}
offload = {}  # GSO and GRO, where the kernel has them.
bundling = {}  # Several packets in one datagram, where they fit.
run_length = {}  # Packets in a row by one path. 0 for as many as a busy daemon needs.
mtu = {}  # 0 asks the kernel.
tick = "{}"  # How often a busy node wakes.
bulk_tick = "{}"  # How seldom a host may wake in a long call.
far_tick = "{}"  # How often a busy link between machines sends a datagram that is not full.
max_lag = "{}"  # How long a switch waits for a process that is late.
{}
[control]
etcd = {}  # Endpoints, between spaces. With none, the controller uses SQLite.
telemetry_period = "{}"
)";

}  // namespace

Result<ClusterPlan> parse_cluster_file(std::string_view text, std::string_view file_name) {
  const Result<toml::table> document = TableReader::parse(text, file_name);
  if (!document) return document.error();
  ClusterPlan plan;
  TableReader top(*document, file_name, "the file");
  top.require("fabric", "{leaves = 2, spines = 4, hosts_per_leaf = 4, link_rate = \"100Mbps\"}");
  plan.id = read_fabric_id(top, "id");
  plan.state_root = top.text("state_root").value_or("");
  top.boolean("shared", plan.is_shared);

  const toml::table* tuning = top.table("tuning");
  using Reader = std::function<void(TableReader&, ClusterPlan&)>;
  std::vector<std::tuple<const toml::table*, const char*, Reader>> parts = {
      {top.table("fabric"), "[fabric]", read_fabric},
      {top.table("network"), "[network]", read_network},
      {top.table("control"), "[control]", read_control},
      {tuning, "[tuning]", [&](TableReader& table, ClusterPlan&) {
         read_tuning(table, *tuning, plan.settings.tuning, plan.tuning);
       }}};
  for (const toml::table* machine : top.tables("machine")) {
    parts.emplace_back(machine, "[[machine]]", read_machine);
  }
  if (const Status status = top.finish(); !status) return status.error();

  for (const auto& [keys, title, read] : parts) {
    if (keys == nullptr) continue;
    TableReader table(*keys, file_name, title);
    read(table, plan);
    if (const Status status = table.finish(); !status) return status.error();
  }
  return plan;
}

std::string format_cluster_file(const ClusterPlan& plan) {
  const Settings& settings = plan.settings;
  const Shape& shape = settings.shape;
  std::string text = "# A Weft fabric. Every machine needs this file, `key`, `token` and `salt`.\n";
  if (plan.cabling.is_planned() && !shape.is_hashed()) {
    text += "# The three sizes below are room to grow into. What exists is in cabling.toml.\n";
  }
  if (!plan.id.empty()) {
    text +=
        "id = " + quoted(plan.id) + "  # Never change it: all that nodes store is tied to it.\n";
  }
  if (!plan.state_root.empty()) text += "state_root = " + quoted(plan.state_root.string()) + "\n";
  if (plan.is_shared) text += "shared = true  # Hosts serve every user.\n";
  text += "\n";
  text +=
      fmt::format(kSettingsText, shape.leaves, shape.is_hashed() ? "source_ports" : "spines",
                  shape.is_hashed() ? shape.source_ports : shape.spines, shape.hosts_per_leaf,
                  format_rate(settings.link_rate), format_size(settings.payload_bytes),
                  format_size(settings.buffer_bytes), settings.paths(), settings.lanes,
                  settings.policy, settings.controllers, name_of(plan.switches),
                  format_duration(settings.hop_delay), format_duration(settings.stall_allowance));
  if (shape.planes > 1) {
    text +=
        fmt::format("planes = {}  # Ports on each host. `leaves` and `spines` count one plane's.\n",
                    shape.planes);
  }
  if (settings.quiet_hop_delay > 0s) {
    text +=
        fmt::format("quiet_hop_delay = \"{}\"  # For choosing a small all-reduce's algorithm.\n",
                    format_duration(settings.quiet_hop_delay));
  }
  if (settings.auto_measures) {
    text += "auto_measures = true  # A small all-reduce may choose by the measured round trip.\n";
  }
  if (settings.cheap_packets) {
    text += "cheap_packets = true  # A short all-reduce may take more packets and fewer rounds.\n";
  }
  if (settings.packet_cost > 0s) {
    text += fmt::format(
        "packet_cost = \"{}\"  # A small all-reduce reckons with this processor time...\n"
        "shared_cores = {}  # ...and the cores that all hosts take it from, if they share any.\n",
        format_duration(settings.packet_cost), settings.shared_cores);
  }
  if (settings.planned_spines > 0) {
    text += fmt::format("planned_spines = {}  # For choosing a collective's algorithm.\n",
                        settings.planned_spines);
  }
  if (settings.planned_planes > 0) {
    text += fmt::format("planned_planes = {}  # Likewise. Change neither while jobs run.\n",
                        settings.planned_planes);
  }
  if (!plan.tuning.empty()) text += "\n[tuning]\n";
  for (const auto& [name, value] : plan.tuning) text += fmt::format("{} = {}\n", name, value);
  const NetworkOptions& network = plan.network;
  text += fmt::format(
      kServicesText, network.shaped, network.offload, network.bundling, network.run_length,
      network.mtu, format_duration(network.tick), format_duration(network.bulk_tick),
      format_duration(network.far_tick), format_duration(network.max_lag), format_nic(plan),
      quoted(fmt::format("{}", fmt::join(plan.etcd, " "))), format_duration(plan.telemetry_period));
  if (plan.switches == SwitchKind::kIp) {
    text +=
        fmt::format("public_page = {}  # Whether other machines may read it without the token.\n",
                    plan.has_public_page);
  }
  for (const Machine& machine : plan.machines) {
    text += fmt::format("\n[[machine]]\naddress = \"{}\"\nport = {}\nnodes = \"{}\"\n",
                        machine.address.ip(), machine.address.port(), format_nodes(machine.nodes));
  }
  return text;
}

WrittenSettings settings_as_written(const ClusterPlan& plan) {
  ClusterPlan shared = plan;
  shared.machines.clear();
  const Result<toml::table> document = TableReader::parse(format_cluster_file(shared), "");
  WrittenSettings written = {{"planes", "1"}};
  for (const auto& [name, value] : *document->get_as<toml::table>("fabric")) {
    written[std::string(name)] =
        value.value_or((std::ostringstream() << toml::node_view(value)).str());
  }
  std::vector<std::string> tuning;
  for (const auto& [name, value] : plan.tuning) {
    tuning.push_back(fmt::format("{} = {}", name, value));
  }
  written["[tuning]"] = fmt::format("{{{}}}", fmt::join(tuning, ", "));
  return written;
}

}  // namespace weft
