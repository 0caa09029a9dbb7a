#include "core/control/last_paths.h"

#include <fmt/core.h>

#include "core/base/text.h"
#include "core/control/leader_term.h"

namespace weft {
namespace {

// The links of the paths on which hosts that still answer have seen probes pass, but no data. That
// shows what a test of a cable cannot, such as a filter that closes only a further lane's port.
std::set<Link> links_of_silent_paths(const LeaderTerm& term, Instant now) {
  std::set<Link> links;
  for (const NodeId host : term.poller().hosts()) {
    if (term.liveness(host).is_silent(now)) continue;
    for (const auto& path : term.telemetry().node(host).telemetry.silent_paths()) {
      for (int hop = 1; hop < path.switches_size(); ++hop) {
        links.insert({NodeId::from_bits(static_cast<uint16_t>(path.switches(hop - 1))),
                      NodeId::from_bits(static_cast<uint16_t>(path.switches(hop)))});
      }
    }
  }
  return links;
}

Obstacles with_links(Obstacles obstacles, const std::vector<Link>& more) {
  obstacles.insert(more.begin(), more.end());
  return obstacles;
}

// Which places have no way round `drained`, and one through `part` of it.
struct Need {
  Need(const PathPlan& plan, const Shape& shape, const auto& reading,
       const std::vector<Link>& drained, const std::vector<Link>& part)
      : undrained(plan, shape, with_links(reading.known, drained)),
        all(plan, shape, reading.certain, part) {}

  bool operator()(Reach::Place from, Reach::Place to) const {
    return !undrained.joins(from, to) && all.joins_by_watched_link(from, to);
  }

  Reach undrained;
  Reach all;
};

}  // namespace

std::set<Link> missing_ports(const LeaderTerm& term) {
  std::set<Link> links;
  for (const NodeId host : term.poller().hosts()) {
    for (const pb::Telemetry::Setting& setting : term.telemetry().node(host).telemetry.settings()) {
      if (setting.name() != "planes") continue;
      std::string_view text = setting.value();
      const int planes = term.shape().planes;
      for (Port port = take_number(text, "").value_or(planes); port < planes; ++port) {
        const Link link = term.shape().link_from(host, port);
        links.insert({link, link.reversed()});
      }
    }
  }
  return links;
}

std::set<Link> failed_links(const LeaderTerm& term, bool lossy_will_do) {
  std::set<Link> failed = term.telemetry().dark_links();
  failed.merge(missing_ports(term));
  for (const auto& [link, seen] : term.telemetry().links()) {
    if (lossy_will_do ? carries_nothing(seen.state) : seen.state.failed()) failed.insert(link);
  }
  return failed;
}

// Each suspect may be stuck or sound, and an order must be safe either way. The worst case is that
// the path which it takes away is sound, and every other suspect stuck. That path lies in one plane
// and has the hosts' cables there, so one reading for each plane covers every case. The last
// reading is without suspects.
std::vector<LastPaths::Reading> LastPaths::readings_of(const Shape& shape,
                                                       const std::set<Link>& failed,
                                                       const std::set<Link>& suspects) {
  std::vector<Reading> readings(suspects.empty() ? 1 : shape.planes + 1, {.known = failed});
  for (const Link link : suspects) {
    for (int plane = 0; plane < shape.planes; ++plane) {
      const bool is_elsewhere = shape.plane_of(link) != plane;
      if (is_elsewhere) readings[plane].certain.insert(link);
      if (is_elsewhere || !link.touches_host()) readings[plane].known.insert(link);
    }
  }
  return readings;
}

// Hosts need the last healthy path between them and, where only lossy paths are left, the last of
// those.
LastPaths::LastPaths(const LeaderTerm& term, Instant now, const std::set<Link>& unproved)
    : term_(term), missing_ports_(missing_ports(term)) {
  std::set<Link> suspects = links_of_silent_paths(term, now);
  for (const Link cable : unproved) suspects.insert({cable, cable.reversed()});
  for (const bool lossy_will_do : {false, true}) {
    for (Reading& reading :
         readings_of(term.shape(), failed_links(term, lossy_will_do), suspects)) {
      const auto is_same = [&](const Reading& other) {
        return other.known == reading.known && other.certain == reading.certain;
      };
      reading.is_of_healthy_paths = !lossy_will_do;
      if (std::ranges::none_of(readings_, is_same)) readings_.push_back(std::move(reading));
    }
  }
}

std::string LastPaths::Reading::describe(Reach::Pair pair) const {
  return fmt::format("the last {}path from {} to {}", is_of_healthy_paths ? "healthy " : "",
                     pair.from.name(), pair.to.name());
}

std::optional<std::string> LastPaths::find_through(const std::set<Drain>& part) const {
  const Shape& shape = term_.shape();
  std::set<Drain> drains = term_.config().drains;
  drains.insert(part.begin(), part.end());
  for (const Reading& reading : readings_) {
    const Need need(term_.plan(), shape, reading, links_of(drains, shape), links_of(part, shape));
    const auto pair = Reach::find_pair({&need.undrained, &need.all}, std::cref(need));
    if (pair) return reading.describe(*pair);
  }
  return std::nullopt;
}

std::optional<std::string> LastPaths::find_lost_in(const PathPlan& next, const Topology& cabling,
                                                   const std::set<Drain>& drains) const {
  const Shape& shape = term_.shape();
  const std::vector<Link> drained_before = links_of(term_.config().drains, shape);
  const std::vector<Link> drained = links_of(drains, shape);
  std::vector<Link> taken = drained;
  for (const Link cable : term_.topology().cables()) {
    if (cabling.has_cable(cable.from, cable.to)) continue;
    taken.insert(taken.end(), {cable, cable.reversed()});
  }
  for (const Reading& reading : readings_) {
    const Reach before(term_.plan(), shape, with_links(reading.certain, drained_before), taken);
    const Reach after(next, shape, with_links(reading.known, drained));
    // Two hosts whose paths are all suspect lose nothing if they keep them all.
    const bool is_in_doubt = reading.certain != reading.known;
    const auto pair = Reach::find_pair({&after, &before}, [&](Reach::Place from, Reach::Place to) {
      return (is_in_doubt ? before.joins_by_watched_link(from, to) : before.joins(from, to)) &&
             !after.joins(from, to);
    });
    if (pair) return reading.describe(*pair);
  }
  return std::nullopt;
}

std::optional<std::string> LastPaths::find_newly_drained_in(const PathPlan& next,
                                                            const Topology& names,
                                                            const std::set<Drain>& drains) const {
  if (drains.empty()) return std::nullopt;
  const Shape& shape = term_.shape();
  const std::vector<Link> drained_before = links_of(term_.config().drains, shape);
  const std::vector<Link> drained = links_of(drains, shape);
  // A link that is under repair is likely to be down, and to come back before it is undrained.
  std::vector<Reading> readings = readings_;
  if (readings.back().known != missing_ports_) {
    readings.push_back({.known = missing_ports_});
  }
  for (const Reading& reading : readings) {
    const Need before(term_.plan(), shape, reading, drained_before, drained_before);
    const Need after(next, shape, reading, drained, drained);
    const auto pair = Reach::find_pair(
        {&after.undrained, &after.all, &before.undrained, &before.all},
        [&](Reach::Place from, Reach::Place to) { return after(from, to) && !before(from, to); });
    if (!pair) continue;
    return fmt::format("from {} to {}", names.label_of(pair->from).name,
                       names.label_of(pair->to).name);
  }
  return std::nullopt;
}

}  // namespace weft
