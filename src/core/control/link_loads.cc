#include "core/control/link_loads.h"

#include <algorithm>
#include <cmath>

#include "core/control/leader_term.h"

namespace weft {

LinkLoads::LinkLoads(const LeaderTerm& term, Instant now)
    : time_(now),
      numbers_(term.telemetry().link_numbers()),
      thousandths_(numbers_.size(), kUnknown) {
  const TelemetryStore& telemetry = term.telemetry();
  const auto answers = [&](NodeId node) { return !term.liveness(node).is_silent(now); };
  for (const Link link : telemetry.measured_links()) {
    if (answers(link.from)) set(link, telemetry.port(link)->load);
  }
  if (term.polls_switches()) return;

  std::vector<double> sent(numbers_.between_switches());
  for (const NodeId host : term.poller().hosts()) {
    const NodeView& view = telemetry.node(host);
    if (term.liveness(host).answers(now) && !view.is_traffic_known) ++hosts_uncounted_;
    if (!view.reported || !answers(host)) continue;
    for (const auto& [leaf, port] : view.ports) set({leaf, host}, port.received_load);
    for (const auto& [link, load] : view.traffic) sent[link] += load;
    is_sampled_ |= view.is_traffic_sampled;
  }
  for (const Link up : term.topology().cables()) {
    if (up.touches_host()) continue;
    for (const Link link : {up, up.reversed()}) {
      if (const std::optional<size_t> number = numbers_.of(link)) set(link, sent[*number]);
    }
  }
}

void LinkLoads::set(Link link, double load) {
  const std::optional<size_t> number = numbers_.of(link);
  if (!number || !(load >= 0)) return;
  thousandths_[*number] = static_cast<uint16_t>(std::min(std::round(1000 * load), kUnknown - 1.0));
}

std::optional<double> LinkLoads::of(Link link) const {
  const std::optional<size_t> number = numbers_.of(link);
  if (!number || thousandths_[*number] == kUnknown) return std::nullopt;
  return thousandths_[*number] / 1000.0;
}

std::optional<LinkLoads::Spread> LinkLoads::between_switches() const {
  std::vector<uint16_t> known = thousandths_;
  known.resize(numbers_.between_switches());
  std::erase(known, kUnknown);
  if (known.empty()) return std::nullopt;
  const auto median = known.begin() + std::ssize(known) / 2;
  std::ranges::nth_element(known, median);
  return Spread{*median / 1000.0, std::ranges::max(known) / 1000.0};
}

}  // namespace weft
