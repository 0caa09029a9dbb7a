#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "cli/host_list.h"
#include "core/base/invalid.h"

namespace weft::cli::hosts_command {
namespace {

struct Options {
  std::string directory;
  std::vector<std::string> words;
};

Result<NodeId> add_rack(ClusterPlan& plan, const std::string& name) {
  Shape& shape = plan.settings.shape;
  const NodeId leaf = NodeId::leaf(shape.leaves++);
  if (shape.leaves > NodeId::kMostSwitchesPerTier || shape.hosts() > NodeId::kMostHosts) {
    return invalid("the fabric has no numbers left; make a new one with `weft init`");
  }
  if (!name.empty()) plan.cabling.topology.set_label(leaf, {name});
  return leaf;
}

// Hosts keep their numbers, so a rack cannot outgrow those that it was given.
Result<NodeId> add_host(ClusterPlan& plan, const std::string& rack) {
  Topology& topology = plan.cabling.topology;
  const Shape& shape = plan.settings.shape;
  const std::vector<NodeId> leaves = topology.leaves();
  const auto named =
      std::ranges::find(leaves, rack, [&](NodeId leaf) { return topology.label_of(leaf).name; });
  if (rack.empty() && shape.hosts_per_leaf > 1) {
    return invalid("this fabric's hosts have racks; give each its @RACK");
  }
  const Result<NodeId> leaf = named != leaves.end() ? *named : add_rack(plan, rack);
  if (!leaf) return leaf.error();
  for (int position = 0; position < shape.hosts_per_leaf; ++position) {
    const NodeId host = NodeId::host(shape.host_at(leaf->index(), position));
    if (topology.contains(host)) continue;
    topology.add_cable(*leaf, host);
    return host;
  }
  return invalid("{0} is full, with {1} hosts; call the rest of it another rack, such as @{0}-b",
                 rack, shape.hosts_per_leaf);
}

Status add(ClusterPlan& plan, const std::vector<std::string>& words) {
  const Result<HostList> list = HostList::parse(words, plan.machines.front().address.port());
  if (!list) return list.error();
  for (size_t index = 0; index < list->addresses.size(); ++index) {
    const Address& address = list->addresses[index];
    if (address.is_loopback() != plan.machines.front().address.is_loopback()) {
      return invalid("{} and {} cannot reach each other, since only one is a loopback address",
                     address.ip(), plan.machines.front().address.ip());
    }
    auto machine = std::ranges::find(plan.machines, address, &Machine::address);
    if (machine == plan.machines.end()) machine = plan.machines.insert(machine, {address});
    if (std::ranges::any_of(machine->nodes, &NodeId::is_host)) {
      return invalid("{} is in the fabric already", address.ip());
    }
    const Result<NodeId> host = add_host(plan, list->racks.empty() ? "" : list->racks[index]);
    if (!host) return host.error();
    machine->nodes.push_back(*host);
  }
  return {};
}

Status remove(ClusterPlan& plan, const std::vector<std::string>& names) {
  Topology& topology = plan.cabling.topology;
  for (const std::string& name : names) {
    const std::optional<NodeId> host = NodeId::parse(name);
    if (!host || !host->is_host() || !topology.contains(*host)) {
      return invalid("the fabric has no host called {}; cluster.toml lists them", name);
    }
    topology.remove_node(*host);
    for (Machine& machine : plan.machines) std::erase(machine.nodes, *host);
  }
  std::erase_if(plan.machines, [](const Machine& machine) { return machine.nodes.empty(); });
  return topology.hosts().empty() ? invalid("that would leave no host") : Status();
}

// Gives the changed cabling its version. A full grid that has only grown needs none.
void make_successor(ClusterPlan& plan, const Cabling& before) {
  Topology& topology = plan.cabling.topology;
  if (!before.is_planned() && topology == Topology::fully_cabled(plan.settings.shape)) return;
  plan.cabling.succeed(before);
  Labels labels;
  for (const std::vector<NodeId>& nodes : {topology.leaves(), topology.hosts()}) {
    for (const NodeId node : nodes) labels[node] = topology.label_of(node);
  }
  topology.set_labels(std::move(labels));
}

Status change_hosts(const Options& options, decltype(add) change) {
  const Result<Cluster> before = Cluster::load(options.directory);
  if (!before) return before.error();
  ClusterPlan plan = before->plan();
  if (plan.switches != SwitchKind::kIp) {
    return invalid("this fabric has switches; change its hosts with `weft cabling update`");
  }
  if (Status changed = change(plan, options.words); !changed) return changed;
  make_successor(plan, before->plan().cabling);
  if (Status saved = before->save_hosts(plan); !saved) return saved;

  for (const Machine& machine : plan.machines) {
    for (const NodeId node : machine.nodes) {
      if (!before->contains(node)) fmt::print("{} is {}.\n", machine.address.ip(), node.name());
    }
  }
  const bool is_planned = plan.cabling.is_planned();
  const bool has_shrunk = plan.cabling.topology.hosts().size() < before->topology().hosts().size();
  const std::string apply =
      fmt::format(", and run `weft cabling apply{}`", has_shrunk ? " --ignore-silent" : "");
  fmt::print(
      "Wrote {}: {} hosts. Nothing has changed in the running fabric.\n"
      "Stop it on every machine. Copy cluster.toml{} to each, and to a new one also\n"
      "`key`, `token` and `salt`. Then start it again{}.\n",
      before->directory().string(), plan.cabling.topology.hosts().size(),
      is_planned ? " and cabling.toml" : "", is_planned ? apply : "");
  return {};
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.require_subcommand(1);
  const auto declare_change = [&](const char* name, const char* purpose, const char* words) {
    CLI::App* change = command.add_subcommand(name, purpose);
    declare_fabric_option(*change, options->directory);
    change->add_option("hosts", options->words, words)->delimiter(',')->required();
    return change;
  };
  const CLI::App* adding =
      declare_change("add", "Give the fabric more hosts",
                     "Names or addresses, each with an optional :PORT and @RACK");
  declare_change("remove", "Take hosts out of the fabric", "Such as host3");
  command.footer("The other hosts keep their numbers, keys and files. All must then restart.");
  return [=] {
    const Status status = change_hosts(*options, adding->parsed() ? add : remove);
    return status ? kSucceeded : report(status.error());
  };
}

const Command command("hosts", "Add or remove hosts of a fabric on an IP network", declare);

}  // namespace
}  // namespace weft::cli::hosts_command
