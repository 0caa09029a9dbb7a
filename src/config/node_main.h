#pragma once

#include "config/cluster.h"

namespace weft {

// Runs one node until it is told to stop.
using NodeBody = Status (*)(const Cluster& cluster, NodeId self);

// Makes the node's state directory, sets up the log, and calls `body`.
Status run_as_node(const Cluster& cluster, NodeId self, NodeBody body);

// A program that is one node of a fabric.
struct NodeProgram {
  const char* name;
  const char* summary;
  const char* role;  // How the names of the nodes that it can be begin, such as "host".
  NodeBody run;
};

// The whole of such a program's main(): `PROGRAM [--fabric DIR] [NODE]`.
int node_main(int argc, char** argv, const NodeProgram& program);

}  // namespace weft
