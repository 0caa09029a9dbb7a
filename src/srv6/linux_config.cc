#include <fmt/core.h>

#include <algorithm>

#include "core/wire/packet.h"
#include "srv6/addresses.h"
#include "srv6/switch_config.h"

namespace weft::srv6 {
namespace {

// Linux counts a frame's header, but not its preamble, checksum and gap.
constexpr int kUncountedBytes = kEthernetBytes - 14;

// A shaper loses link time whenever its timer is later than its burst is long.
constexpr Duration kTimerLateness = 250us;

std::string port_commands(const ClusterPlan& plan, NodeId node, const SwitchPort& port) {
  const NodeId far = port.neighbour;
  std::string text = link_commands(plan, node, port);
  text += fmt::format("address replace {}/64 dev {} nodad\n", link_local(node), port.name);
  if (far.is_host()) {
    text += fmt::format("address replace {}/{} dev {} nodad\n", gateway_of(far), kGatewayPrefix,
                        port.name);
  }
  return text +
         fmt::format("route replace {} via {} dev {}\n", locator(far), link_local(far), port.name);
}

std::string sid_commands(NodeId node) {
  return fmt::format(
      "\n# The SID. Its route needs a device, and one that never goes down.\n"
      "ip link show weft-sid >/dev/null 2>&1 || ip link add weft-sid type dummy\n"
      "ip link set weft-sid up\n"
      "ip -6 route replace {} encap seg6local action End flavors next-csid lblen 32 nflen 16 "
      "dev weft-sid\n",
      locator(node));
}

}  // namespace

Ports ports_named_after_neighbours(const ClusterPlan& plan, NodeId node) {
  Ports ports;
  for (const NodeId far : plan.cabling.topology.neighbours(node)) {
    ports.push_back({far.numbered_name(), far});
  }
  std::stable_partition(ports.begin(), ports.end(),
                        [](const SwitchPort& port) { return port.neighbour.is_host(); });
  return ports;
}

std::string link_commands(const ClusterPlan& plan, NodeId node, const SwitchPort& port) {
  std::string text = fmt::format("link set dev {} address {} mtu {} up\n", port.name,
                                 ethernet_address(node), port_mtu(plan));
  if (port.neighbour.is_host()) return text;
  return text + fmt::format("neighbour replace {} lladdr {} dev {} nud permanent\n",
                            link_local(port.neighbour), ethernet_address(port.neighbour),
                            port.name);
}

// Class 1:1 is the link. The other two are promised next to nothing, and borrow from it in strict
// order of priority.
std::string rate_commands(const Settings& settings, const std::string& port, Rate rate) {
  const int frame = settings.payload_bytes + kHeaderBytes + kEthernetBytes;
  const double burst = std::max<double>(2 * frame, rate.bytes_in(kTimerLateness));
  const std::string limit = fmt::format("ceil {:.0f}bit cburst {:.0f} quantum {} overhead {}",
                                        rate.bits_per_second(), burst, frame, kUncountedBytes);
  return fmt::format(
      "class replace dev {0} parent 1: classid 1:1 htb rate {1:.0f}bit burst {2:.0f} {3}\n"
      "class replace dev {0} parent 1:1 classid 1:2 htb prio 0 rate 8bit burst 1 {3}\n"
      "class replace dev {0} parent 1:1 classid 1:3 htb prio 1 rate 8bit burst 1 {3}\n",
      port, rate.bits_per_second(), burst, limit);
}

std::string queue_commands(const Settings& settings, const std::string& port, bool has_classes) {
  // htb cannot be replaced by itself, so whatever an earlier run left is first replaced by a FIFO.
  std::string text = fmt::format(
      "qdisc replace dev {0} root handle 9: pfifo\n"
      "qdisc replace dev {0} root handle 1: htb default 3\n"
      "{1}"
      "qdisc add dev {0} parent 1:2 bfifo limit {2}\n"
      "qdisc add dev {0} parent 1:3 bfifo limit {2}\n",
      port, rate_commands(settings, port, settings.link_rate), settings.buffer_bytes);
  if (!has_classes) return text;
  return text + fmt::format(
                    "filter add dev {} parent 1: protocol ipv6 u32 match ip6 priority {:#x} 0xfc "
                    "flowid 1:2\n",
                    port, kPriorityDscp << 2);
}

std::string linux_config_without_sid(const ClusterPlan& plan, NodeId node, const Ports& ports) {
  std::string text = fmt::format(
      "#!/bin/sh\n"
      "# {} of a Weft fabric. Run this as root at each boot, on Linux 6.1 or later.\n"
      "set -e\n"
      "echo 1 >/proc/sys/net/ipv6/conf/all/forwarding\n"
      "\n# A route to each neighbour. Any other segment is dropped.\n"
      "ip -6 -batch - <<END\n"
      "route replace blackhole {}\n",
      node.name(), block_prefix());
  for (const SwitchPort& port : ports) text += port_commands(plan, node, port);
  text += "END\n";
  if (!plan.network.shaped) {
    return text + "\n# The fabric is unshaped, so ports keep their queues.\n";
  }
  text += fmt::format(
      "\n# Two classes at the link's rate. DSCP {} goes first, and each drops at its tail.\n"
      "tc -batch - <<END\n",
      kPriorityDscp);
  for (const SwitchPort& port : ports) text += queue_commands(plan.settings, port.name, true);
  return text + "END\n";
}

std::string linux_config(const ClusterPlan& plan, NodeId node, const Ports& ports) {
  return linux_config_without_sid(plan, node, ports) + sid_commands(node);
}

}  // namespace weft::srv6
