#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/wire/packet.h"
#include "srv6/addresses.h"
#include "srv6/switch_config.h"

namespace weft::srv6 {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kLanesPerPort = 8;  // SONiC numbers a port by its first lane, and 400 Gb/s has eight.
constexpr int kDscpValues = 64;

// Traffic classes, and their queues. SONiC usually makes 3 and 4 lossless, and Weft wants drops.
constexpr const char* kDataClass = "1";
constexpr const char* kPriorityClass = "6";

void add_classes(Json& tables) {
  for (int dscp = 0; dscp < kDscpValues; ++dscp) {
    tables["DSCP_TO_TC_MAP"]["weft"][std::to_string(dscp)] =
        dscp == kPriorityDscp ? kPriorityClass : kDataClass;
  }
  for (const char* each : {kDataClass, kPriorityClass}) {
    tables["TC_TO_QUEUE_MAP"]["weft"][each] = each;
  }
  tables["SCHEDULER"]["weft_data"] = {{"type", "DWRR"}, {"weight", "1"}};
  tables["SCHEDULER"]["weft_priority"] = {{"type", "STRICT"}};
}

// A switch that runs BGP would otherwise pass these routes on, the blackhole among them.
void add_route(Json& tables, const std::string& prefix, Json route) {
  route["advertise"] = "false";
  tables["STATIC_ROUTE"]["default|" + prefix] = std::move(route);
}

void add_port(Json& tables, const ClusterPlan& plan, const std::string& port, NodeId far) {
  tables["PORT"][port] = {{"admin_status", "up"}, {"mtu", std::to_string(port_mtu(plan))}};
  // Without this SONiC keeps link-local neighbours from the chip, and so every route by them.
  tables["INTERFACE"][port] = {{"ipv6_use_link_local_only", "enable"}};
  if (far.is_host()) {
    tables["INTERFACE"][fmt::format("{}|{}/{}", port, gateway_of(far), kGatewayPrefix)] =
        Json::object();
  } else {
    tables["NEIGH"][port + "|" + link_local(far)] = {{"neigh", ethernet_address(far)},
                                                     {"family", "IPv6"}};
  }
  add_route(tables, locator(far), {{"nexthop", link_local(far)}, {"ifname", port}});
  tables["PORT_QOS_MAP"][port] = {{"dscp_to_tc_map", "weft"}, {"tc_to_queue_map", "weft"}};
  tables["QUEUE"][port + "|" + kDataClass] = {{"scheduler", "weft_data"}};
  tables["QUEUE"][port + "|" + kPriorityClass] = {{"scheduler", "weft_priority"}};
}

}  // namespace

Ports usual_sonic_ports(const ClusterPlan& plan, NodeId node) {
  Ports ports = ports_named_after_neighbours(plan, node);
  for (SwitchPort& port : ports) {
    const Port number = plan.settings.shape.port_towards(node, port.neighbour);
    port.name = fmt::format("Ethernet{}", kLanesPerPort * number);
  }
  return ports;
}

std::string sonic_config(const ClusterPlan& plan, NodeId node, const Ports& ports) {
  Json tables;
  tables["DEVICE_METADATA"]["localhost"] = {{"mac", ethernet_address(node)}};
  tables["SRV6_MY_LOCATORS"]["weft"] = {
      {"prefix", address_text(node)}, {"block_len", "32"}, {"node_len", "16"}, {"func_len", "0"}};
  tables["SRV6_MY_SIDS"]["weft|" + locator(node)] = {{"action", "uN"}, {"decap_dscp_mode", "pipe"}};
  add_route(tables, block_prefix(), {{"blackhole", "true"}});
  add_classes(tables);
  for (const auto& [name, far] : ports) add_port(tables, plan, name, far);
  return tables.dump(2) + "\n";
}

}  // namespace weft::srv6
