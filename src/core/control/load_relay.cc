#include "core/control/load_relay.h"

#include <algorithm>

#include "core/control/encoding.h"
#include "core/control/telemetry_store.h"
#include "core/settings/timing.h"

namespace weft {

LoadRelay::LoadRelay(const Settings& settings, NodeId self, Instant now)
    : shape_(settings.shape),
      self_(self),
      period_(scaled(Timing(settings).feedback, settings.tuning.report_period)),
      full_queue_bytes_(static_cast<double>(settings.buffer_bytes)),
      next_poll_(shares_loads(settings) && self != kReadOnlyController ? now : kNever),
      not_before_(now) {}

// A moment's wait lets the other switches' answers of the same round come in.
void LoadRelay::note_counters(Instant now) {
  if (next_poll_ == kNever) return;
  deadline_ = std::min(deadline_, std::max(not_before_, now + period_ / 16));
}

char LoadRelay::percent_on(Link link, const TelemetryStore& telemetry) const {
  const PortView* port = telemetry.port(link);
  if (port == nullptr) return 0;
  const double queue = static_cast<double>(port->counters.bytes_queued()) / full_queue_bytes_;
  return static_cast<char>(static_cast<uint8_t>(std::min(100 * (port->load + queue), 255.0)));
}

void LoadRelay::expire(const TelemetryStore& telemetry, Instant now, Ring<ControlMessage>& outbox) {
  if (now < deadline_) return;
  deadline_ = kNever;
  not_before_ = now + period_;
  std::vector<std::string> uplinks(shape_.leaves);
  std::string downlinks;
  bool is_idle = true;
  for (int spine = 0; spine < shape_.all_spines(); ++spine) {
    for (int rack = 0; rack < shape_.leaves; ++rack) {
      const Link down = shape_.link_from(NodeId::spine(spine), rack);
      uplinks[rack].push_back(percent_on(down.reversed(), telemetry));
      downlinks.push_back(percent_on(down, telemetry));
      is_idle = is_idle && uplinks[rack].back() == 0 && downlinks.back() == 0;
    }
  }
  if (std::exchange(was_idle_, is_idle) && is_idle) return;
  pb::Envelope envelope;
  envelope.mutable_loads()->set_downlinks(downlinks);
  for (int host = 0; host < shape_.hosts(); ++host) {
    envelope.mutable_loads()->set_uplinks(uplinks[shape_.rack_of(host)]);
    outbox.push(wrap(envelope, self_, NodeId::host(host)));
  }
}

std::optional<FabricLoads> read_loads(const ControlMessage& message, const Shape& shape) {
  const std::optional<pb::Envelope> envelope = unwrap(message);
  if (!envelope || !message.from.is_controller()) return std::nullopt;
  const std::string& uplinks = envelope->loads().uplinks();
  const std::string& downlinks = envelope->loads().downlinks();
  if (std::ssize(uplinks) != shape.all_spines() ||
      std::ssize(downlinks) != int64_t{shape.all_spines()} * shape.leaves) {
    return std::nullopt;
  }
  return FabricLoads{{uplinks.begin(), uplinks.end()}, {downlinks.begin(), downlinks.end()}};
}

}  // namespace weft
