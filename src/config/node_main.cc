#include "config/node_main.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "config/disk_claim.h"
#include "config/key_watch.h"
#include "config/node_directory.h"
#include "config/version.h"
#include "io/descriptor.h"
#include "io/node_log.h"

namespace weft {

Result<NodeId> choose_node(const Cluster& cluster, const std::string& name, const char* role) {
  const std::string file = (cluster.directory() / "cluster.toml").string();
  if (!name.empty()) {
    const std::optional<NodeId> node = NodeId::parse(name);
    if (node && cluster.contains(*node) && node->numbered_name().starts_with(role)) return *node;
    return Error{ErrorCode::kInvalid, fmt::format("{} has no {} called {}", file, role, name)};
  }
  std::vector<NodeId> here;
  for (const int machine : cluster.machines_here()) {
    for (const NodeId node : cluster.machines()[machine].nodes) {
      if (!node.is_controller() && !cluster.topology().contains(node)) continue;
      if (node.numbered_name().starts_with(role)) here.push_back(node);
    }
  }
  if (here.size() == 1) return here.front();
  if (here.empty()) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} puts no {} at an address of this machine", file, role)};
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("{} puts {} {}s on this machine; name the one to run, such as {}", file,
                           here.size(), role, here.front().name())};
}

namespace {

Status load_and_run(const std::string& directory, const std::string& name,
                    const NodeProgram& program) {
  const Result<Cluster> cluster = Cluster::load(directory);
  if (!cluster) return cluster.error();
  const Result<NodeId> self = choose_node(*cluster, name, program.role);
  if (!self) return self.error();
  if (program.before_threads != nullptr) program.before_threads(*cluster, *self);
  return run_as_node(*cluster, *self, program.run);
}

}  // namespace

Status run_as_node(const Cluster& cluster, NodeId self, NodeBody body) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  if (Status prepared = prepare_node_directory(cluster, self); !prepared) return prepared;
  // A host must start even if its state directory hangs, so it leaves that to its disk's thread.
  if (!self.is_host()) {
    if (Status prepared = prepare_state_directory(cluster, self); !prepared) return prepared;
  }
  const NodeLog log(self.name());
  spdlog::info("event=started pid={} address={}", getpid(),
               self.is_plane() ? "none" : cluster.management_address(self).text());
  if (self.is_switch() || self.is_plane()) return body(cluster, self);
  if (Status salted = cluster.check_salt(); !salted) return salted;
  const Result<Descriptor> claim = claim_node_directory(cluster, self);
  if (!claim) return claim.error();
  const Result<KeyWatch> keys = KeyWatch::start(cluster, self);
  return keys ? body(cluster, self) : keys.error();
}

int node_main(int argc, char** argv, const NodeProgram& program) {
  constexpr int kFailed = 1;
  constexpr int kBadInput = 2;

  occupy_standard_descriptors();
  std::string directory = Cluster::default_directory().string();
  std::string name;
  CLI::App options(program.summary, program.name);
  options.set_version_flag("--version", version_line(program.name));
  options.add_option("--fabric", directory, "The directory with cluster.toml and the secrets")
      ->capture_default_str();
  options.add_option("node", name, "Its name in cluster.toml (default: found by its address)");
  try {
    options.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return options.exit(error) == 0 ? 0 : kBadInput;
  }
  const Status status = load_and_run(directory, name, program);
  if (status) return 0;
  fmt::print(stderr, "{}: {}\n", program.name, status.error().message);
  return status.error().code == ErrorCode::kInvalid ? kBadInput : kFailed;
}

}  // namespace weft
