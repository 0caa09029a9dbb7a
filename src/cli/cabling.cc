#include <fmt/format.h>

#include <memory>

#include "cabling/numbering.h"
#include "cli/operator_options.h"
#include "config/units.h"
#include "controller/operator_client.h"

namespace weft::cli::cabling_command {
namespace {

using nlohmann::json;

struct Options : OperatorOptions {
  std::string plan;
  bool force = false;
  bool ignores_silent = false;
  std::string timeout = "10s";
};

ExitStatus show(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.fabric);
  if (!cluster) return report(cluster.error());
  Cabling cabling = cluster->plan().cabling;
  // A full grid has its hosts' addresses in the cluster file. A plan that follows it needs them.
  if (!cabling.is_planned() && cluster->plan().switches == SwitchKind::kExternal) {
    for (const NodeId host : cabling.topology.hosts()) {
      cabling.topology.set_label(host, {host.name(), cluster->management_address(host).ip()});
    }
  }
  fmt::print("{}", format_drawing(cabling));
  return kSucceeded;
}

// The nodes that have a new cable, or one on another port.
std::set<NodeId> nodes_to_configure(const Cabling& before, const Cabling& after) {
  std::set<NodeId> nodes;
  for (const Link cable : after.topology.cables()) {
    for (const Link link : {cable, cable.reversed()}) {
      if (!before.topology.has_cable(link.from, link.to) ||
          before.end_of(link) != after.end_of(link)) {
        nodes.insert(link.from);
      }
    }
  }
  return nodes;
}

void print_update(const Cluster& cluster, const Cabling& next) {
  fmt::print("Wrote version {} to {}. Nothing has changed in the running fabric.\n",
             next.topology.version().number, (cluster.directory() / "cabling.toml").string());
  for (const std::string& change : describe_changes(cluster.topology(), next.topology)) {
    fmt::print("  {}\n", change);
  }
  std::vector<std::string> switches;
  std::vector<std::string> hosts;
  for (const NodeId node : nodes_to_configure(cluster.plan().cabling, next)) {
    (node.is_host() ? hosts : switches).push_back(next.topology.label_of(node).name);
  }
  if (!switches.empty() && cluster.plan().is_native()) {
    fmt::print("Configure, with `weft export`: {}\n", fmt::join(switches, " "));
  }
  if (!hosts.empty()) {
    fmt::print("Copy the directory, and start weftd{}, on: {}\n",
               cluster.plan().has_interfaces() ? " after `weft setup`" : "", fmt::join(hosts, " "));
  }
  fmt::print("Copy the file to the controller's machine, and run `weft cabling apply`.\n");
}

Status update(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.fabric);
  if (!cluster) return cluster.error();
  if (cluster->plan().switches == SwitchKind::kIp) {
    return Error{ErrorCode::kInvalid,
                 "an IP fabric has no cabling; change its hosts with `weft hosts`"};
  }
  const Result<cabling::Drawing> drawing = cabling::read_drawing(options.plan);
  if (!drawing) return drawing.error();
  const Result<Cabling> next =
      cabling::number_nodes(*drawing, cluster->settings().shape, cluster->plan().cabling,
                            cluster->plan().switches == SwitchKind::kExternal);
  if (!next) return next.error();
  Cabling same = *next;
  same.topology.set_version(cluster->topology().version());
  same.ancestors = cluster->plan().cabling.ancestors;
  if (same == cluster->plan().cabling) {
    fmt::print("That is version {} already.\n", same.topology.version().number);
    return {};
  }
  if (Status saved = cluster->save_cabling(*next); !saved) return saved;
  print_update(*cluster, *next);
  return {};
}

void print_applied(const json& outcome) {
  for (const std::string change : outcome["changes"]) fmt::print("  {}\n", change);
  const uint32_t version = outcome["version"];
  if (outcome["confirmed"]) {
    return fmt::print(
        "Version {} is in force: every host that had joined has confirmed it. Whatever it removes\n"
        "is safe to unplug.\n",
        version);
  }
  const auto hosts = outcome["unconfirmed"].get<std::vector<std::string>>();
  fmt::print(
      "Version {} is saved, but {} of the hosts did not confirm it in time, such as {}.\n"
      "They will get it when they next answer. Until then they may use whatever it removes.\n",
      version, hosts.size(), hosts.empty() ? "" : hosts.front());
}

ExitStatus apply(const Options& options) {
  bool may_be_saved = false;
  const auto ask = [&](const Cluster& cluster) -> Result<json> {
    if (!cluster.plan().cabling.is_planned()) {
      return Error{ErrorCode::kInvalid,
                   "there is nothing to apply; run `weft cabling update PLAN` first"};
    }
    const Result<Duration> timeout = parse_duration(options.timeout);
    if (!timeout) return timeout.error();
    Result<json> outcome = send_cabling(cluster, {cluster.plan().cabling.digest(), options.force,
                                                  options.ignores_silent, *timeout});
    may_be_saved = outcome || outcome.error().code == ErrorCode::kPeerLost;
    return outcome;
  };
  const ExitStatus status = options.run(
      ask, print_applied, [](const json& outcome) -> bool { return outcome["confirmed"]; });
  return status == kFailed && may_be_saved && !options.force ? kUnconfirmed : status;
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.require_subcommand(1);
  CLI::App* showing = command.add_subcommand("show", "Print this machine's copy, as Graphviz DOT");
  declare_fabric_option(*showing, options->fabric);

  CLI::App* updating =
      command.add_subcommand("update", "Make a plan the next version of this machine's copy");
  declare_fabric_option(*updating, options->fabric);
  updating->add_option("plan", options->plan, "A Graphviz DOT file")->required();

  CLI::App& applying =
      *command.add_subcommand("apply", "Put that version in force, while jobs run");
  applying.add_flag("--force", options->force,
                    "Even if it removes a running host or a last path, or hosts are silent");
  applying.add_flag("--ignore-silent", options->ignores_silent,
                    "Go on without hosts that do not answer. After a restore from a backup, this "
                    "can undo a later cabling");
  applying
      .add_option("--timeout", options->timeout,
                  "How long to wait for every host to answer and confirm")
      ->capture_default_str();
  options->declare(applying);
  applying.footer(
      "Exit status: 0 once every host has confirmed; 1 if it is not in force, or was forced and "
      "is\n"
      "unconfirmed; 2 for bad input; 4 if it may be in force, but is unconfirmed: run it again.");

  return [=] {
    if (showing->parsed()) return show(*options);
    if (!updating->parsed()) return apply(*options);
    const Status status = update(*options);
    return status ? kSucceeded : report(status.error());
  };
}

const Command command("cabling", "Show or change which hosts, switches and cables there are",
                      declare);

}  // namespace
}  // namespace weft::cli::cabling_command
