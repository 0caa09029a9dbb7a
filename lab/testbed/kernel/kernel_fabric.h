#pragma once

#include <map>
#include <memory>

#include "config/cluster.h"
#include "lab/testbed/kernel/network_namespace.h"

namespace weft {

// A fabric in which this machine's kernel forwards: a network namespace for each host and switch,
// and a veth pair for each cable, each end named after the node at the other.
//
// Switches get what `weft export linux` prints, and hosts what `weft setup` does. Only the SID
// differs: many kernels are built without SRv6, so a BPF filter shifts the segments.
class KernelFabric {
 public:
  static Result<std::unique_ptr<KernelFabric>> build(const Cluster& cluster);
  ~KernelFabric();

  // A link to the node's namespace, for its process and for `nsenter --net`.
  static std::filesystem::path namespace_path(const Cluster& cluster, NodeId node);

  const NetworkNamespace& namespace_of(NodeId node) const { return namespaces_.at(node); }

 private:
  explicit KernelFabric(const Cluster& cluster) : cluster_(cluster) {}

  Status assemble();
  Status add_namespace(NodeId node);
  Status lay_cables(NodeId leaf) const;
  Status configure_switch(NodeId node) const;
  Status configure_host(NodeId node) const;

  const Cluster& cluster_;
  std::map<NodeId, NetworkNamespace> namespaces_;
};

}  // namespace weft
