#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "core/topology/names.h"
#include "srv6/switch_config.h"

namespace weft::cli {
namespace {

struct Format {
  std::string (*write)(const ClusterPlan&, NodeId, const srv6::PortNames&);
  srv6::PortNames (*usual_ports)(const Shape&, NodeId);
};

const std::map<std::string, Format> kFormats = {
    {"linux", {srv6::linux_config, srv6::ports_named_after_neighbours}},
    {"sonic", {srv6::sonic_config, srv6::usual_sonic_ports}},
    {"frr", {srv6::frr_config, srv6::ports_named_after_neighbours}}};

struct Options {
  std::string directory;
  std::string format;
  std::string node;
  srv6::PortNames ports;
};

// The names end up in a script that root runs.
bool is_plain_name(const std::string& name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("._-/").find(letter) != std::string::npos;
  });
}

Result<std::string> config_of(const Options& options, const ClusterPlan& plan, NodeId node) {
  const Shape& shape = plan.settings.shape;
  const Format& format = kFormats.at(options.format);
  const srv6::PortNames& ports = options.ports;
  if (ports.empty()) return format.write(plan, node, format.usual_ports(shape, node));
  if (std::ssize(ports) != shape.ports(node) || !std::ranges::all_of(ports, is_plain_name) ||
      std::set(ports.begin(), ports.end()).size() != ports.size()) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("--ports needs {} different interfaces: those of {} that lead to {}",
                             shape.ports(node), node.name(),
                             fmt::join(srv6::ports_named_after_neighbours(shape, node), ", "))};
  }
  return format.write(plan, node, ports);
}

Result<std::string> export_configs(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  if (!cluster) return cluster.error();
  const Shape& shape = cluster->settings().shape;
  if (!options.node.empty()) {
    const Result<NodeId> node = parse_node(options.node, shape);
    if (!node) return node.error();
    if (node->is_switch()) return config_of(options, cluster->plan(), *node);
    return Error{
        ErrorCode::kInvalid,
        options.node + " is not a switch; name a leaf or a spine. `weft setup` prepares a host"};
  }
  std::string text;
  for (const NodeId node : shape.nodes()) {
    if (!node.is_switch()) continue;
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
  CLI::Option* node = command.add_option("switch", options->node,
                                         "Such as leaf3 (default: all, each under a heading)");
  command
      .add_option("--ports", options->ports,
                  "Its interfaces, between commas: a leaf's to its hosts and then to the spines, a "
                  "spine's to the leaves (default: named after the neighbours, or Ethernet0, "
                  "Ethernet8 and so on)")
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
}  // namespace weft::cli
