#include "lab/testbed/kernel/kernel_fabric.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/node_directory.h"
#include "io/shell.h"
#include "lab/testbed/kernel/filters.h"
#include "srv6/host_setup.h"
#include "srv6/switch_config.h"

namespace weft {

namespace fs = std::filesystem;

Result<std::unique_ptr<KernelFabric>> KernelFabric::build(const Cluster& cluster) {
  std::unique_ptr<KernelFabric> fabric(new KernelFabric(cluster));
  const Status status = fabric->assemble();
  if (status) return fabric;
  return Error{ErrorCode::kUnavailable,
               fmt::format("kernel switches need root, iproute2, and a kernel with network "
                           "namespaces, IPv6, veth, htb and tc-bpf ({}); the default, switches = "
                           "\"process\", needs none of these",
                           status.error().message)};
}

KernelFabric::~KernelFabric() {
  for (const auto& [node, unused] : namespaces_) unlink(namespace_path(cluster_, node).c_str());
}

fs::path KernelFabric::namespace_path(const Cluster& cluster, NodeId node) {
  return cluster.node_directory(node) / "netns";
}

Status KernelFabric::assemble() {
  std::vector<NodeId> nodes = cluster_.topology().switches();
  std::ranges::copy(cluster_.topology().hosts(), std::back_inserter(nodes));
  for (const NodeId node : nodes) {
    if (Status added = add_namespace(node); !added) return added;
  }
  // Leaves come first, and every cable has one end on a leaf.
  for (const NodeId node : nodes) {
    Status status = namespace_of(node).enter([&] {
      if (node.is_host()) return configure_host(node);
      const Status cabled = node.is_leaf() ? lay_cables(node) : Status();
      return cabled ? configure_switch(node) : cabled;
    });
    if (!status) return status;
  }
  return {};
}

Status KernelFabric::add_namespace(NodeId node) {
  Result<NetworkNamespace> made = NetworkNamespace::create();
  if (!made) return made.error();
  const fs::path link = namespace_path(cluster_, node);
  if (Status prepared = prepare_node_directory(cluster_, node); !prepared) return prepared;
  if (Status prepared = prepare_state_directory(cluster_, node); !prepared) return prepared;
  std::error_code error;
  fs::remove(link, error);
  fs::create_symlink(made->path(), link, error);
  if (error) {
    return system_error("cannot make " + link.string(), ErrorCode::kStorage, error.value());
  }
  namespaces_.emplace(node, std::move(*made));
  return {};
}

Status KernelFabric::lay_cables(NodeId leaf) const {
  std::string commands;
  for (const NodeId far : cluster_.topology().neighbours(leaf)) {
    commands +=
        fmt::format("link add name {} type veth peer name {} netns {}\n", far.numbered_name(),
                    leaf.numbered_name(), namespace_of(far).path().string());
  }
  return run_shell("ip -batch -", commands);
}

Status KernelFabric::configure_switch(NodeId node) const {
  const srv6::Ports ports = srv6::ports_named_after_neighbours(cluster_.plan(), node);
  Status status = run_shell("sh", srv6::linux_config_without_sid(cluster_.plan(), node, ports));
  if (!status) return status;
  const Result<Descriptor> program = load_shift_program(node);
  if (!program) return program.error();
  for (const srv6::SwitchPort& port : ports) {
    if (status) status = shift_filter(port.name).attach(*program);
  }
  return status;
}

// A host's interface has one queue, as the native NIC expects.
Status KernelFabric::configure_host(NodeId node) const {
  for (const NodeId leaf : cluster_.topology().neighbours(node)) {
    const std::string interface = leaf.numbered_name();
    Status status = srv6::set_up_port(cluster_.plan(), node,
                                      cluster_.settings().shape.plane_of(leaf), interface);
    if (status && cluster_.plan().network.shaped) {
      status =
          run_shell("tc -batch -", srv6::queue_commands(cluster_.settings(), interface, false));
    }
    if (!status) return status;
  }
  return {};
}

}  // namespace weft
