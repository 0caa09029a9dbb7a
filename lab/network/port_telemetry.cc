#include "lab/network/port_telemetry.h"

#include "core/control/encoding.h"

namespace weft {

void PortTelemetry::set_light(Link link, bool lit) {
  if (lit) {
    dark_links_.erase(link);
  } else {
    dark_links_.insert(link);
  }
}

void PortTelemetry::answer(const ControlMessage& request, std::span<const EgressQueue> queues,
                           Instant now) {
  const std::optional<pb::Envelope> asked = unwrap(request);
  if (!asked || !asked->has_read_counters() || !request.from.is_controller()) return;

  pb::Envelope envelope;
  envelope.mutable_switch_counters()->set_serial(asked->read_counters().serial());
  pb::Telemetry& telemetry = *envelope.mutable_switch_counters()->mutable_telemetry();
  telemetry.set_uptime_seconds(to_seconds(now - started_));
  for (Port port = 0; port < std::ssize(queues); ++port) {
    const PortCounters& counters = queues[port].counters();
    pb::Telemetry::Port& out = *telemetry.add_ports();
    out.set_neighbour(shape_.neighbour(self_, port).bits());
    out.set_bytes_sent(counters.bytes_sent);
    out.set_bytes_queued(queues[port].bytes());
    out.set_packets_dropped(counters.packets_dropped);
    out.set_backlog_bytes(counters.backlog.bytes);
    out.set_backlog_microseconds(counters.backlog.time / 1us);
  }
  for (const Link link : dark_links_) telemetry.add_dark_links(link.bits());
  answers_.push(wrap(envelope, self_, request.from));
}

}  // namespace weft
