#include <fmt/format.h>
#include <toml++/toml.h>

#include <map>
#include <ranges>
#include <sstream>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "config/units.h"
#include "core/topology/names.h"
#include "lab/testbed/agent/machine_agent.h"
#include "lab/testbed/agent_client.h"

namespace weft::cli::fault_command {
namespace {

using testbed::AgentClient;
using Faults = std::map<int, testbed::FaultList::Entry>;

constexpr Duration kTimeout = 2s;

struct Options {
  std::string fabric;
  std::string action = "list";
  std::string target;
  std::string after = "0s";
  std::string length;
  std::optional<double> share;
  std::map<std::string, std::string> words;  // Keys of a [[fault]] whose values are strings.
  bool application = false;
  bool by_size = false;
  bool data_only = false;
};

// Writes the options as the keys of a [[fault]], so that a fault means the same here as in a
// scenario.
Result<std::string> describe_fault(const Options& options) {
  const Result<Duration> after = parse_duration(options.after);
  if (!after) return after.error();
  std::map<std::string, std::string> words = options.words;
  words["kind"] = options.action;
  words["at"] = format_duration(*after);
  const char* const target_key = names_a_link(options.target) ? "link" : "node";
  words[options.action == name_of(FaultKind::kStarve) ? "nodes" : target_key] = options.target;
  if (!options.length.empty()) {
    const Result<Duration> length = parse_duration(options.length);
    if (!length) return length.error();
    if (*length == 0s) return Error{ErrorCode::kInvalid, "--for: write a time longer than zero"};
    words["until"] = format_duration(*after + *length);
  }
  toml::table keys;
  if (options.application) keys.insert("application", true);
  if (options.by_size) keys.insert("by_size", true);
  if (options.data_only) keys.insert("data_only", true);
  if (options.share) keys.insert("share", *options.share);
  for (const auto& [key, word] : words) {
    if (!word.empty()) keys.insert(key, word);
  }
  return (std::ostringstream() << keys).str();
}

Result<std::string> check_fault(const Options& options, const Cluster& cluster) {
  const Result<std::string> text = describe_fault(options);
  if (!text) return text;
  const Result<Fault> fault = parse_fault(*text, cluster.settings().shape);
  if (!fault) return fault.error();
  const ClusterPlan& plan = cluster.plan();
  if (Status suits = check_fault_suits(*fault, plan.switches, plan.network.shaped); !suits) {
    return suits.error();
  }
  const auto is_missing = [&](NodeId node) {
    return !node.is_switch() && !node.is_plane() && !cluster.contains(node);
  };
  if (fault->is_on_node() ? is_missing(fault->node)
                          : fault->kind == FaultKind::kStarve &&
                                std::ranges::all_of(fault->starved_nodes(), is_missing)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("this fabric has no {}; name another node", fault->where())};
  }
  if (fault->kind == FaultKind::kAbsent) {
    return Error{ErrorCode::kInvalid, "every host of a running fabric has joined; use kill"};
  }
  return text;
}

Result<Faults> gather_faults(AgentClient& agents, int& free_id) {
  testbed::AgentRequest request;
  request.mutable_list_faults();
  const auto answers = agents.call_all(request);
  if (!answers) return answers.error();
  Faults faults;
  for (const testbed::AgentReply& answer : *answers) {
    free_id = std::max(free_id, answer.faults().first_free_id());
    for (const auto& entry : answer.faults().entries()) {
      const uint64_t elsewhere = faults[entry.id()].packets_hit();
      faults[entry.id()] = entry;
      faults[entry.id()].set_packets_hit(elsewhere + entry.packets_hit());
    }
  }
  while (faults.contains(free_id)) ++free_id;
  return faults;
}

void list(const Faults& faults) {
  if (faults.empty()) return fmt::print("no faults\n");
  constexpr const char* kRow = "{:>3}  {:<10} {:<16} {:<8} {:>11}\n";
  fmt::print(kRow, "id", "kind", "on", "state", "packets hit");
  for (const auto& [id, fault] : faults) {
    fmt::print(kRow, id, fault.kind(), fault.where(), fault.has_begun() ? "active" : "pending",
               fault.packets_hit());
  }
}

Status heal(AgentClient& agents, const Faults& faults, const std::string& target) {
  bool has_healed = false;
  for (const auto& [id, fault] : faults) {
    if (!target.empty() && target != fault.where() && target != std::to_string(id)) continue;
    testbed::AgentRequest request;
    request.set_heal(id);
    if (const auto answers = agents.call_all(request); !answers) return answers.error();
    fmt::print("healed fault {}: {} {}\n", id, fault.kind(), fault.where());
    has_healed = true;
  }
  if (has_healed || target.empty()) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("there is no fault \"{}\"; `weft fault list` shows them", target)};
}

// Returns the fault's id. Commands that run at once all see the same id as free, so the first
// machine that answers picks it, and the others are told its choice.
Result<int> inject(AgentClient& agents, const std::string& fault, int free_id) {
  testbed::AgentRequest request;
  testbed::Inject& injection = *request.mutable_inject();
  injection.set_id(free_id);
  injection.set_fault(fault);
  injection.set_or_next_free(true);
  int first = 0;
  while (first + 1 < agents.size() && !agents.is_connected(first)) ++first;
  const Result<testbed::AgentReply> choice = agents.call(first, request);
  if (!choice) return choice.error();

  injection.set_id(choice->injected());
  injection.set_or_next_free(false);
  if (const auto answers = agents.call_all(request, first + 1); !answers) return answers.error();
  return injection.id();
}

Status execute(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.fabric);
  if (!cluster) return cluster.error();
  const bool injects = options.action != "list" && options.action != "heal";
  const Result<std::string> fault = injects ? check_fault(options, *cluster) : std::string();
  if (!fault) return fault.error();
  const Result<FabricKey> token = testbed::read_channel_key(*cluster);
  if (!token) return token.error();

  raise_descriptor_limit();
  EventLoop loop;
  AgentClient agents(loop, *cluster, *token);
  // Faults must be healable while some machine is down.
  if (Status connected = agents.connect(kTimeout, false); !connected) return connected;
  int free_id = 0;
  const Result<Faults> faults = gather_faults(agents, free_id);
  if (!faults) return faults.error();

  if (options.action == "list") list(*faults);
  if (options.action == "heal") {
    if (Status healed = heal(agents, *faults, options.target); !healed) return healed;
  }
  if (injects) {
    const Result<int> id = inject(agents, *fault, free_id);
    if (!id) return id.error();
    fmt::print("fault {}: {} {}\n", *id, options.action, options.target);
  }
  if (agents.missing().empty()) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("this reached every machine but {}; do it again once they are back",
                           fmt::join(agents.missing(), ", "))};
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  declare_fabric_option(command, options->fabric);
  command.add_option("kind", options->action,
                     fmt::format("list, heal, or one of {}", fmt::join(fault_kind_names(), ", ")));
  command.add_option(
      "target", options->target,
      "A link (leaf0-spine1, or 'leaf0>spine1' for one direction), a node or a plane. starve "
      "takes a list, such as rack3,spine0,16-31. heal also takes a fault's id, or no target to "
      "heal all");
  command.add_option("--after", options->after, "Begins this long from now");
  command.add_option("--for", options->length, "Heals by itself after this long");
  command.add_option("--share", options->share,
                     "The fraction of packets affected (loss, corrupt, duplicate, reorder), or of "
                     "the link's rate that remains (degrade) or is taken (background), or of the "
                     "processor time that remains (starve)");
  command.add_flag("--by-size", options->by_size,
                   "loss, corrupt: the share is a full packet's, and a smaller one's is less");
  command
      .add_option("--burst", options->words["burst"],
                  "loss: drops everything for this long at a time")
      ->excludes("--by-size");
  command.add_option("--over", options->words["over"],
                     "blackhole: drops only larger packets, as a wrong MTU does");
  command.add_flag("--data-only", options->data_only,
                   "blackhole: spares the priority class, as a stuck queue does");
  command.add_option("--period", options->words["period"], "flap: down, then up, for this long");
  command.add_option("--freeze", options->words["freeze"],
                     "starve: the longest that a node is frozen");
  command.add_option("--delay", options->words["delay"], "reorder, stale: the added delay");
  command.add_option("--disk", options->words["disk"],
                     "kill: comes back with an `empty` disk, or the `old` one that it has now");
  command.add_flag("--application", options->application,
                   "kill: a power cut, which drops the writes left unsynced from now on");
  command.footer(
      "Examples:\n  weft fault loss 'leaf0>spine1' --share 0.02\n"
      "  weft fault kill host3 --for 2s --disk empty\n  weft fault heal");
  return [options] {
    const Status status = execute(*options);
    return status ? kSucceeded : report(status.error());
  };
}

const Command kFault("fault", "Inject, list and heal faults on a running fabric", declare);

}  // namespace
}  // namespace weft::cli::fault_command
