#pragma once

#include <optional>
#include <vector>

#include "core/base/prefetcher.h"
#include "core/settings/settings.h"
#include "core/wire/control_message.h"
#include "core/wire/packet.h"
#include "lab/network/egress_queue.h"
#include "lab/network/port_telemetry.h"

namespace weft {

// A leaf or a spine, as a passive state machine. It only forwards: it holds no flow state, never
// chooses a path, and sends no packet of its own.
//
// It does not know how fast its links really are: the driver takes a packet from a port whenever
// that port's link is free.
class Switch {
 public:
  Switch(const Settings& settings, NodeId self, Instant now);
  Switch(const Switch&) = delete;
  Switch& operator=(const Switch&) = delete;

  // Where receive() will queue this packet: kNoPort if it is astray.
  // A driver that lets links run lazily brings that port up to `now` first.
  Port egress_of(const Packet& packet) const {
    if (packet.segments.current() != self_ || packet.hop_limit <= 1) return kNoPort;
    return ports_.towards(packet.segments.next());
  }
  void receive(Packet&& packet, Instant now);

  // All that it changes in a packet that it forwards.
  static void rewrite(Packet& packet) {
    packet.segments.shift();
    --packet.hop_limit;
  }

  // In place of receive() and transmit(), if the driver has found time for it on the link.
  void pass(Port egress, Packet& packet) {
    rewrite(packet);
    queues_[egress].count_sent(packet);
  }

  // Queues a packet that needs no forwarding, such as one of background traffic.
  void enqueue(Port port, Packet&& packet, Instant now);

  // When the first of the packets now waiting at `port` arrived: kNever if there is none.
  Instant waiting_since(Port port) const { return queues_[port].waiting_since(); }

  // `now` is when the packet starts to leave. It may lag behind the time of other calls, but not
  // behind waiting_since().
  Packet transmit(Port port, Instant now) { return queues_[port].pop(now); }

  // Ports whose queues have stopped being empty. The driver clears the list.
  std::vector<Port>& woken_ports() { return woken_ports_; }

  // One direction of one of its cables has lost or regained its light. Only telemetry shows it.
  void set_light(Link link, bool lit) { telemetry_.set_light(link, lit); }

  // The management network, on which it only answers requests for its counters.
  void receive_control(const ControlMessage& message, Instant now) {
    telemetry_.answer(message, queues_, now);
  }
  std::optional<ControlMessage> take_control() { return telemetry_.take_answer(); }

  void prefetch(Port port) const { fetch_ahead(&queues_[port], sizeof(EgressQueue)); }
  void prefetch_packets(Port port) const { queues_[port].prefetch_packets(); }

  const PortCounters& counters(Port port) const { return queues_[port].counters(); }

 private:
  const Settings settings_;
  const NodeId self_;
  const SwitchPorts ports_;
  PortTelemetry telemetry_;
  PacketPool pool_;
  std::vector<EgressQueue> queues_;  // By port.
  std::vector<Port> woken_ports_;
};

}  // namespace weft
