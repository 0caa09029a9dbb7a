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

std::string as_comments(const char* program, const std::string& commands) {
  std::string text;
  std::istringstream lines(commands);
  for (std::string line; std::getline(lines, line);) {
    text += fmt::format("! $ {} {}\n", program, line);
  }
  return text;
}

// On Linux, FRR installs no uN SID unless there is an interface called sr0.
std::string commands_in_comments(const ClusterPlan& plan, NodeId node, const Ports& ports) {
  std::string text =
      "!\n! FRR makes no interfaces, and sets no MTUs, neighbours or queues. These commands do.\n"
      "! Run them first, and at each boot: sed -n 's/^! [$] //p' THIS_FILE | sh -e\n"
      "! $ ip link show sr0 >/dev/null 2>&1 || ip link add sr0 type dummy\n"
      "! $ ip link set dev sr0 up\n";
  for (const SwitchPort& port : ports) {
    text += as_comments("ip", link_commands(plan, node, port));
    if (plan.network.shaped) {
      text += as_comments("tc", queue_commands(plan.settings, port.name, true));
    }
  }
  return text;
}

}  // namespace

std::string frr_config(const ClusterPlan& plan, NodeId node, const Ports& ports) {
  std::string text = fmt::format(
      "! {} of a Weft fabric, for FRR 10.3 or later on Linux 6.1 or later.\n"
      "! This was written from FRR's manual and source, and has not met FRR or a real switch.\n"
      "{}!\nipv6 forwarding\n",
      node.name(), commands_in_comments(plan, node, ports));
  for (const auto& [name, far] : ports) {
    text += fmt::format("!\ninterface {}\n description to {}\n", name, far.name());
    if (far.is_host()) {
      text += fmt::format(" ipv6 address {}/{}\n", gateway_of(far), kGatewayPrefix);
    }
    text += "exit\n";
  }
  text += fmt::format("!\nipv6 route {} blackhole\n", block_prefix());
  for (const auto& [name, far] : ports) {
    text += fmt::format("ipv6 route {} {} {}\n", locator(far), link_local(far), name);
  }
  return text + fmt::format(kSidText, locator(node));
}

}  // namespace weft::srv6
