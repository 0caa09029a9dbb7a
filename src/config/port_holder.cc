#include "config/port_holder.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "core/wire/ip_header.h"
#include "io/held_port.h"

namespace weft {
namespace {

// A node of 0.4.0 shares no port. This is soon enough to have it before that node's next start.
constexpr Duration kBetweenAttempts = 100ms;

}  // namespace

PortHolder::PortHolder(EventLoop& loop, const Cluster& cluster, std::span<const int> machines)
    : loop_(loop), retry_(loop, [this] { hold(); }) {
  raise_descriptor_limit();
  for (const int machine : machines) add_ports_of(cluster, cluster.machines()[machine]);
  if (cluster.plan().is_shared && cluster.plan().switches == SwitchKind::kExternal) {
    for (int port = kCheckPort; port < port_of_lane(kMostLanes); ++port) {
      if (const auto any = Address::resolve("::", port)) ports_.push_back({*any, SOCK_DGRAM});
    }
  }
  hold();
}

void PortHolder::add_ports_of(const Cluster& cluster, const Machine& machine) {
  const int count = cluster.plan().is_shared ? machine.ports_needed(cluster.settings().shape) : 0;
  for (int index = 0; index < count; ++index) {
    ports_.push_back({machine.address.with_port(machine.address.port() + index), SOCK_DGRAM});
  }
  // On any fabric, since a script may send the token to whoever listens there.
  for (const NodeId node : machine.nodes) {
    if (node.is_controller()) ports_.push_back({cluster.api_address(node), SOCK_STREAM});
  }
}

void PortHolder::hold() {
  for (HeldPort& port : ports_) {
    if (!port.socket.is_open()) port.socket = hold_port(port.address, port.type);
    if (port.socket.is_open()) continue;
    if (const int failure = errno; std::exchange(port.failure, failure) != failure) {
      spdlog::warn("event=cannot_hold_port address={} errno={}", port.address.text(), failure);
    }
    retry_.set(loop_.refresh_now() + kBetweenAttempts);
  }
}

}  // namespace weft
