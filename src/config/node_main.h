#pragma once

#include "config/cluster.h"

namespace weft {

// Runs one node until it is told to stop.
using NodeBody = Status (*)(const Cluster& cluster, NodeId self);

// Makes the node's state directory, sets up the log, and calls `body`.
Status run_as_node(const Cluster& cluster, NodeId self, NodeBody body);

// The node called `name`, or without a name the only one that the cluster file puts on this
// machine. `role` is how its name must begin, such as "host".
Result<NodeId> choose_node(const Cluster& cluster, const std::string& name, const char* role);

// A program that is one node of a fabric.
struct NodeProgram {
  const char* name;
  const char* summary;
  const char* role;  // How the names of the nodes that it can be begin, such as "host".
  NodeBody run;
  void (*before_threads)(const Cluster& cluster, NodeId self) = nullptr;
};

// The whole of such a program's main(): `PROGRAM [--fabric DIR] [NODE]`.
int node_main(int argc, char** argv, const NodeProgram& program);

}  // namespace weft
