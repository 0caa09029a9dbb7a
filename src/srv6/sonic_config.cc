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

void add_port(Json& tables, const ClusterPlan& plan, Link link, const std::string& port) {
  tables["PORT"][port] = {{"admin_status", "up"}, {"mtu", std::to_string(port_mtu(plan))}};
  tables["INTERFACE"][port] = Json::object();
  tables["INTERFACE"][fmt::format("{}|{}/64", port, link_local(link.from))] = Json::object();
  tables["STATIC_ROUTE"]["default|" + locator(link.to)] = {{"nexthop", link_local(link.to)},
                                                           {"ifname", port}};
  tables["PORT_QOS_MAP"][port] = {{"dscp_to_tc_map", "weft"}, {"tc_to_queue_map", "weft"}};
  tables["QUEUE"][port + "|" + kDataClass] = {{"scheduler", "weft_data"}};
  tables["QUEUE"][port + "|" + kPriorityClass] = {{"scheduler", "weft_priority"}};
}

}  // namespace

PortNames usual_sonic_ports(const Shape& shape, NodeId node) {
  PortNames names;
  for (Port port = 0; port < shape.ports(node); ++port) {
    names.push_back(fmt::format("Ethernet{}", kLanesPerPort * port));
  }
  return names;
}

std::string sonic_config(const ClusterPlan& plan, NodeId node, const PortNames& ports) {
  const Shape& shape = plan.settings.shape;
  Json tables;
  tables["SRV6_MY_LOCATORS"]["weft"] = {
      {"prefix", address_text(node)}, {"block_len", "32"}, {"node_len", "16"}, {"func_len", "0"}};
  tables["SRV6_MY_SIDS"]["weft|" + locator(node)] = {{"action", "uN"}, {"decap_dscp_mode", "pipe"}};
  tables["STATIC_ROUTE"]["default|" + block_prefix()] = {{"blackhole", "true"}};
  add_classes(tables);
  for (Port port = 0; port < shape.ports(node); ++port) {
    add_port(tables, plan, shape.link_from(node, port), ports[port]);
  }
  return tables.dump(2) + "\n";
}

}  // namespace weft::srv6
