#include <fmt/core.h>

#include <sstream>

#include "srv6/addresses.h"
#include "srv6/switch_config.h"

namespace weft::srv6 {
namespace {

constexpr const char* kSidText = R"(!
segment-routing
 srv6
  locators
   locator weft
    prefix {0} block-len 32 node-len 16 func-bits 0
    behavior usid
   exit
  exit
  static-sids
   sid {0} locator weft behavior uN
  exit
 exit
exit
)";

std::string comments_on_ports(const ClusterPlan& plan, const PortNames& ports) {
  std::string text = "!\n! FRR sets neither MTUs nor queues. On Linux, these commands do:\n";
  for (const std::string& port : ports) {
    text += fmt::format("! ip link set dev {} mtu {}\n", port, port_mtu(plan));
    std::istringstream queues(plan.network.shaped ? queue_commands(plan.settings, port, true) : "");
    for (std::string line; std::getline(queues, line);) text += "! tc " + line + "\n";
  }
  return text;
}

}  // namespace

std::string frr_config(const ClusterPlan& plan, NodeId node, const PortNames& ports) {
  const Shape& shape = plan.settings.shape;
  std::string text = fmt::format(
      "! {} of a Weft fabric, for a release of FRR 10 that has static-sids.\n"
      "! This was written from FRR's manual, and has not met a real switch.\n"
      "ipv6 forwarding\n",
      node.name());
  for (Port port = 0; port < shape.ports(node); ++port) {
    text += fmt::format("!\ninterface {}\n description to {}\n ipv6 address {}/64\nexit\n",
                        ports[port], shape.neighbour(node, port).name(), link_local(node));
  }
  text += fmt::format("!\nipv6 route {} blackhole\n", block_prefix());
  for (Port port = 0; port < shape.ports(node); ++port) {
    const NodeId neighbour = shape.neighbour(node, port);
    text += fmt::format("ipv6 route {} {} {}\n", locator(neighbour), link_local(neighbour),
                        ports[port]);
  }
  return text + fmt::format(kSidText, locator(node)) + comments_on_ports(plan, ports);
}

}  // namespace weft::srv6
