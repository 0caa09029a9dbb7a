#pragma once

#include "check/network.h"
#include "check/report.h"
#include "config/cluster.h"

namespace weft::check {

// Where to test that the priority class goes first. That overloads a port for a moment.
enum class PriorityTest {
  kNone,
  kSomePorts,  // A spine's first, and a leaf's first towards the spines and towards the hosts.
  kEveryPort,
};

// Holds a network against its plan, by probes from its hosts. It fails only if it cannot finish.
Result<Report> check_network(const ClusterPlan& plan, Network& network, PriorityTest priority);

}  // namespace weft::check
