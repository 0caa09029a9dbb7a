#include "controller/cable_view.h"

#include <algorithm>

#include "controller/views.h"
#include "core/control/diagnosis.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr size_t kMostLosersNamed = 8;

json verdict_view(const TelemetryStore& telemetry, Link link) {
  const auto seen = telemetry.links().find(link);
  if (seen == telemetry.links().end()) return nullptr;
  const LinkState& state = seen->second.state;
  return {{"condition", name_of(state.condition)},
          {"text", describe_failure(state)},
          {"failed", state.failed()},
          {"prober", state.prober.name()},
          {"relapses", state.relapses},
          {"since", unix_time(seen->second.since)}};
}

// A loss counts against every link of its path, so a sound link beside a faulty one has some too.
json losses_view(const LeaderTerm& term, Link link) {
  std::vector<std::pair<uint64_t, NodeId>> losers;
  uint64_t packets = 0;
  for (const NodeId host : term.poller().hosts()) {
    for (const HostLoss& loss : term.telemetry().node(host).losses) {
      if (loss.link != link) continue;
      losers.emplace_back(loss.packets, host);
      packets += loss.packets;
    }
  }
  std::ranges::sort(losers, std::greater());
  json worst = json::array();
  for (size_t index = 0; index < std::min(losers.size(), kMostLosersNamed); ++index) {
    worst.push_back({{"host", losers[index].second.name()}, {"packets", losers[index].first}});
  }
  return {{"hosts", losers.size()}, {"packets", packets}, {"worst", std::move(worst)}};
}

json direction_view(const LeaderTerm& term, const Shape& shape, Link link) {
  const TelemetryStore& telemetry = term.telemetry();
  json history = json::array();
  for (const LinkLoads& loads : term.load_history()) history.push_back(or_null(loads.of(link)));
  const PortView* port = telemetry.port(link);
  const bool is_counted = port != nullptr && link.from.is_switch();
  return {{"link", link.name()},
          {"load", std::move(history)},
          {"verdict", verdict_view(telemetry, link)},
          {"losses", losses_view(term, link)},
          {"drained", std::ranges::count(links_of(term.config().drains, shape), link) > 0},
          {"dark", telemetry.dark_links().contains(link)},
          {"speed", port != nullptr && port->is_slow() ? json(port->speed) : json()},
          {"dropped_packets", is_counted ? json(port->counters.packets_dropped()) : json()}};
}

json host_view(const LeaderTerm& term, NodeId host, Instant now) {
  const NodeView& view = term.telemetry().node(host);
  const pb::Telemetry::Transport& counters = view.telemetry.transport();
  json discards = json::object();
  for (const DiscardReason& reason : kDiscardReasons) {
    const uint64_t count = (view.telemetry.discards().*reason.count)();
    if (count > 0) discards[std::string(reason.name)] = count;
  }
  json operations = json::array();
  for (const pb::Telemetry::Unfinished& operation : view.telemetry.unfinished()) {
    operations.push_back({{"description", label_of(operation.job(), operation.description())},
                          {"idle_s", operation.idle_seconds()}});
  }
  return {{"name", host.name()},
          {"answers", term.liveness(host).answers(now)},
          {"reported", view.reported ? json(unix_time(*view.reported)) : json()},
          {"uptime_s", view.telemetry.uptime_seconds()},
          {"data_packets", counters.data_packets()},
          {"retransmitted_packets", counters.retransmitted_packets()},
          {"operations_succeeded", counters.operations_succeeded()},
          {"operations_failed", counters.operations_failed()},
          {"discards", std::move(discards)},
          {"operations", std::move(operations)}};
}

}  // namespace

json cable_view(const LeaderTerm& term, const Shape& shape, Link link, Instant now) {
  json times = json::array();
  for (const LinkLoads& loads : term.load_history()) times.push_back(unix_time(loads.time()));
  json events = json::array();
  for (const Incident& event : term.telemetry().events_about(link)) {
    events.push_back({{"time", unix_time(event.time)}, {"text", event.text}});
  }
  return {{"time", unix_time(now)},
          {"times", std::move(times)},
          {"directions",
           {direction_view(term, shape, link), direction_view(term, shape, link.reversed())}},
          {"host", link.touches_host() ? host_view(term, link.host_end(), now) : json()},
          {"events", std::move(events)}};
}

}  // namespace weft
