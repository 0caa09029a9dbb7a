#include "core/control/load_reports.h"

#include <algorithm>

#include "core/control/encoding.h"
#include "core/settings/timing.h"

namespace weft {
namespace {

Duration period_of(const Settings& settings) {
  return scaled(Timing(settings).feedback, settings.tuning.report_period);
}

}  // namespace

LoadReporter::LoadReporter(const Settings& settings, NodeId self, Instant now)
    : settings_(settings),
      self_(self),
      last_at_(now),
      deadline_(shares_loads(settings) ? now + period_of(settings) : kNever),
      bytes_sent_(settings.shape.ports(self)) {}

void LoadReporter::report(std::span<const PortGauge> ports, Instant now) {
  const double capacity = settings_.link_rate.bytes_in(now - last_at_);
  const auto full_queue = static_cast<double>(trim_threshold(settings_));
  std::string percents;
  for (Port port = 0; port < std::ssize(ports); ++port) {
    if (settings_.shape.neighbour(self_, port).is_host()) continue;
    const auto [sent, queued] = ports[port];
    const double load =
        static_cast<double>(sent - std::exchange(bytes_sent_[port], sent)) / capacity +
        static_cast<double>(queued) / full_queue;
    percents.push_back(static_cast<char>(static_cast<uint8_t>(std::min(100 * load, 255.0))));
  }
  last_at_ = now;
  deadline_ = now + period_of(settings_);

  const bool is_idle = std::ranges::count(percents, 0) == std::ssize(percents);
  if (std::exchange(was_idle_, is_idle) && is_idle) return;
  pb::Envelope envelope;
  pb::Loads& loads = *envelope.mutable_loads();
  *(self_.is_leaf() ? loads.mutable_uplinks() : loads.mutable_downlinks()) = percents;
  outbox_.clear();
  for (int index = 0; index < settings_.controllers; ++index) {
    outbox_.push_back(wrap(envelope, self_, NodeId::controller(index)));
  }
}

std::optional<ControlMessage> LoadReporter::take_message() {
  if (outbox_.empty()) return std::nullopt;
  ControlMessage message = std::move(outbox_.back());
  outbox_.pop_back();
  return message;
}

LoadRelay::LoadRelay(const Settings& settings, NodeId self, Instant now)
    : shape_(settings.shape),
      self_(self),
      period_(period_of(settings)),
      not_before_(now),
      uplinks_(shape_.leaves, std::string(shape_.spines, '\0')),
      downlinks_(static_cast<size_t>(shape_.spines) * shape_.leaves, '\0') {}

void LoadRelay::hear(NodeId from, const pb::Loads& loads, Instant now) {
  const auto leaves = static_cast<size_t>(shape_.leaves);
  if (from.is_leaf() && std::ssize(loads.uplinks()) == shape_.spines) {
    uplinks_[from.index()] = loads.uplinks();
  } else if (from.is_spine() && loads.downlinks().size() == leaves) {
    downlinks_.replace(from.index() * leaves, leaves, loads.downlinks());
  } else {
    return;
  }
  // A moment's wait lets the other switches' reports of the same round come in.
  deadline_ = std::min(deadline_, std::max(not_before_, now + period_ / 16));
}

void LoadRelay::expire(Instant now, Ring<ControlMessage>& outbox) {
  if (now < deadline_) return;
  deadline_ = kNever;
  not_before_ = now + period_;
  pb::Envelope envelope;
  envelope.mutable_loads()->set_downlinks(downlinks_);
  for (int host = 0; host < shape_.hosts(); ++host) {
    envelope.mutable_loads()->set_uplinks(uplinks_[shape_.leaf_of(host)]);
    outbox.push(wrap(envelope, self_, NodeId::host(host)));
  }
}

std::optional<FabricLoads> read_loads(const ControlMessage& message, const Shape& shape) {
  const std::optional<pb::Envelope> envelope = unwrap(message);
  if (!envelope || !message.from.is_controller()) return std::nullopt;
  const std::string& uplinks = envelope->loads().uplinks();
  const std::string& downlinks = envelope->loads().downlinks();
  if (std::ssize(uplinks) != shape.spines ||
      std::ssize(downlinks) != int64_t{shape.spines} * shape.leaves) {
    return std::nullopt;
  }
  return FabricLoads{{uplinks.begin(), uplinks.end()}, {downlinks.begin(), downlinks.end()}};
}

}  // namespace weft
