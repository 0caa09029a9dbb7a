#pragma once

#include <string>
#include <vector>

#include "config/cluster.h"

// A switch's whole configuration. It is static: one SID of behaviour uN (RFC 9800's End with
// NEXT-CSID), one route for each neighbour, and two classes on each port.
namespace weft::srv6 {

// The name of each port's interface, in the order of Shape's port numbers.
using PortNames = std::vector<std::string>;

// Each port is called after the node that it leads to: "host5", "spine3".
PortNames ports_named_after_neighbours(const Shape& shape, NodeId node);

// A shell script for a Linux switch, 6.1 or later. It may be run again.
std::string linux_config(const ClusterPlan& plan, NodeId node, const PortNames& ports);

// The same without the SID, for a kernel that shifts segments in some other way.
std::string linux_config_without_sid(const ClusterPlan& plan, NodeId node, const PortNames& ports);

// Commands for `tc -batch` that hold a port to `rate`, or change the rate of one that is. A
// switch's port has the two classes.
std::string queue_commands(const Settings& settings, const std::string& port, bool has_classes);
std::string rate_commands(const Settings& settings, const std::string& port, Rate rate);

// Tables to merge into SONiC's config_db.json.
std::string sonic_config(const ClusterPlan& plan, NodeId node, const PortNames& ports);
PortNames usual_sonic_ports(const Shape& shape, NodeId node);

// An frr.conf. FRR configures no queues, so those come in comments, as commands for tc.
std::string frr_config(const ClusterPlan& plan, NodeId node, const PortNames& ports);

}  // namespace weft::srv6
