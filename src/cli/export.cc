#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "core/base/invalid.h"
#include "core/topology/names.h"
#include "srv6/switch_config.h"

namespace weft::cli::export_command {
namespace {

struct Format {
  std::string (*write)(const ClusterPlan&, NodeId, const srv6::Ports&);
  srv6::Ports (*usual_ports)(const ClusterPlan&, NodeId);
};

const std::map<std::string, Format> kFormats = {
    {"linux", {srv6::linux_config, srv6::ports_named_after_neighbours}},
    {"sonic", {srv6::sonic_config, srv6::usual_sonic_ports}},
    {"frr", {srv6::frr_config, srv6::ports_named_after_neighbours}}};

struct Options {
  std::string directory;
  std::string format;
  std::string node;
  std::vector<std::string> ports;
  std::vector<std::string> only_to;
};

Status name_ports(const std::vector<std::string>& names, NodeId node, srv6::Ports& ports) {
  if (names.size() != ports.size() || !std::ranges::all_of(names, is_plain_port) ||
      std::set(names.begin(), names.end()).size() != names.size()) {
    std::vector<std::string> neighbours;
    for (const srv6::SwitchPort& port : ports) neighbours.push_back(port.neighbour.name());
    return invalid("--ports needs {} different interfaces: those of {} that lead to {}",
                   ports.size(), node.name(), fmt::join(neighbours, ", "));
  }
  for (size_t index = 0; index < ports.size(); ++index) ports[index].name = names[index];
  return {};
}

Result<std::string> config_of(const Options& options, const ClusterPlan& plan, NodeId node) {
  const Format& format = kFormats.at(options.format);
  srv6::Ports ports = format.usual_ports(plan, node);
  for (srv6::SwitchPort& port : ports) {
    const auto planned = plan.cabling.ports.find({node, port.neighbour});
    if (planned != plan.cabling.ports.end()) port.name = planned->second;
  }
  if (!options.ports.empty()) {
    if (const Status named = name_ports(options.ports, node, ports); !named) return named.error();
  }
  if (options.only_to.empty()) return format.write(plan, node, ports);
  srv6::Ports chosen;
  for (const std::string& name : options.only_to) {
    const auto port = std::ranges::find(ports, NodeId::parse(name).value_or(NodeId()),
                                        &srv6::SwitchPort::neighbour);
    if (port == ports.end()) return invalid("{} has no cable to {}", node.name(), name);
    chosen.push_back(*port);
  }
  return format.write(plan, node, chosen);
}

Result<std::string> export_configs(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  if (!cluster) return cluster.error();
  const Shape& shape = cluster->settings().shape;
  if (shape.is_hashed()) {
    return Error{ErrorCode::kInvalid, "an IP network's switches need no configuration"};
  }
  std::vector<NodeId> switches = cluster->topology().switches();
  if (!options.node.empty()) {
    const Result<NodeId> node = parse_node(options.node, shape);
    if (!node) return node.error();
    if (node->is_switch() && !cluster->topology().contains(*node)) {
      return invalid("{} is not in the cabling plan", options.node);
    }
    if (node->is_switch()) return config_of(options, cluster->plan(), *node);
    if (!node->is_plane() || !options.ports.empty() || !options.only_to.empty()) {
      return invalid("{} is not a switch; name a leaf or a spine. `weft setup` prepares a host",
                     options.node);
    }
    std::erase_if(switches, [&](NodeId each) { return shape.plane_of(each) != node->index(); });
  }
  std::string text;
  for (const NodeId node : switches) {
    const Result<std::string> config = config_of(options, cluster->plan(), node);
    if (!config) return config;
    text += fmt::format("{}==> {} <==\n{}", text.empty() ? "" : "\n", node.name(), *config);
  }
  return text;
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  declare_fabric_option(command, options->directory);
  command.add_option("format", options->format, "What the switches run")
      ->check(CLI::IsMember(kFormats))
      ->required();
  CLI::Option* node = command.add_option(
      "switch", options->node, "Such as leaf3, or plane1 (default: all, each under a heading)");
  command
      .add_option("--ports", options->ports,
                  "Its interfaces, between commas: a leaf's to its hosts and then to the spines, a "
                  "spine's to the leaves (default: as in the cabling plan; else named after the "
                  "neighbours, or Ethernet0, Ethernet8 and so on)")
      ->delimiter(',')
      ->needs(node);
  command
      .add_option("--only-to", options->only_to,
                  "Leave alone all ports but those to these nodes, as on a switch that is in use")
      ->delimiter(',')
      ->needs(node);
  command.footer(
      "The Linux output is tested on a stock kernel. That for SONiC and FRR has not met a real\n"
      "switch.");
  return [options] {
    const Result<std::string> text = export_configs(*options);
    if (!text) return report(text.error());
    fmt::print("{}", *text);
    return kSucceeded;
  };
}

const Command command("export", "Print the static configuration of a fabric's switches", declare);

}  // namespace
}  // namespace weft::cli::export_command
