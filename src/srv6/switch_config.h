#pragma once

#include <string>
#include <vector>

#include "config/cluster.h"

// A switch's whole configuration. It is static: one SID of behaviour uN (RFC 9800's End with
// NEXT-CSID), one route for each neighbour, and two classes on each port.
namespace weft::srv6 {

struct SwitchPort {
  std::string name;  // Of its interface.
  NodeId neighbour;
};

// Those that have a cable: a leaf's to its hosts and then to the spines, each in rising order.
using Ports = std::vector<SwitchPort>;

// Each port is called after the number of the node that it leads to: "host5", "spine3".
Ports ports_named_after_neighbours(const ClusterPlan& plan, NodeId node);

// A shell script for a Linux switch, 6.1 or later. It may be run again.
std::string linux_config(const ClusterPlan& plan, NodeId node, const Ports& ports);

// The same without the SID, for a kernel that shifts segments in some other way.
std::string linux_config_without_sid(const ClusterPlan& plan, NodeId node, const Ports& ports);

// Commands for `ip -batch` that bring a port up, with its MTU and both ends' Ethernet addresses.
std::string link_commands(const ClusterPlan& plan, NodeId node, const SwitchPort& port);

// Commands for `tc -batch` that hold a port to `rate`, or change the rate of one that is. A
// switch's port has the two classes.
std::string queue_commands(const Settings& settings, const std::string& port, bool has_classes);
std::string rate_commands(const Settings& settings, const std::string& port, Rate rate);

// Tables to merge into SONiC's config_db.json.
std::string sonic_config(const ClusterPlan& plan, NodeId node, const Ports& ports);
Ports usual_sonic_ports(const ClusterPlan& plan, NodeId node);

// An frr.conf. What FRR cannot configure comes in comments, as shell commands.
std::string frr_config(const ClusterPlan& plan, NodeId node, const Ports& ports);

}  // namespace weft::srv6
