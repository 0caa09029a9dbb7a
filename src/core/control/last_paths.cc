#include "core/control/last_paths.h"

#include <fmt/core.h>

#include "core/base/text.h"
#include "core/control/leader_term.h"

namespace weft {
namespace {

// Those on which hosts that still answer have seen probes pass, but no data.
std::set<std::vector<Link>> silent_paths(const LeaderTerm& term, Instant now) {
  std::set<std::vector<Link>> paths;
  for (const NodeId host : term.poller().hosts()) {
    if (term.liveness(host).is_silent(now)) continue;
    for (const auto& path : term.telemetry().node(host).telemetry.silent_paths()) {
      std::vector<Link> links;
      for (int hop = 1; hop < path.switches_size(); ++hop) {
        links.push_back({NodeId::from_bits(static_cast<uint16_t>(path.switches(hop - 1))),
                         NodeId::from_bits(static_cast<uint16_t>(path.switches(hop)))});
      }
      paths.insert(std::move(links));
    }
  }
  return paths;
}

// Which places have no way round `drained`, and one through `part` of it.
struct Need {
  Need(const PathPlan& plan, const Shape& shape, const auto& reading,
       const std::vector<Link>& drained, const std::vector<Link>& part)
      : undrained(plan, shape, reading.known.with(drained)),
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

// Ways to read what is known, the least careful last. Any link of a silent path may be the stuck
// one, and silence others that no host has tried. Or only the paths that were reported are silent.
// Or they all are because of a host's own cable, and are sound.
//
// With several faults, every path between two hosts can be suspect, although one of them delivers.
// So each plane has a reading in which the path that is taken away is the sound one, and all the
// other suspects are stuck. The hosts' cables in that plane are on that path too.
std::vector<LastPaths::Reading> LastPaths::readings_of(const Shape& shape,
                                                       const std::set<Link>& failed,
                                                       const std::set<std::vector<Link>>& silent) {
  if (silent.empty()) return {{.known = {.links = failed}}};
  std::set<Link> suspect = failed;
  for (const std::vector<Link>& path : silent) suspect.insert(path.begin(), path.end());
  std::vector<Reading> readings = {{.known = {.links = suspect}},
                                   {.known = {.links = failed, .paths = silent}}};
  for (int plane = 0; plane < shape.planes; ++plane) {
    Reading reading{.known = {.links = failed}, .certain = {.links = failed, .paths = silent}};
    for (const Link link : suspect) {
      const bool is_elsewhere = shape.plane_of(link) != plane;
      if (is_elsewhere) reading.certain.links.insert(link);
      if (is_elsewhere || !link.touches_host()) reading.known.links.insert(link);
    }
    readings.push_back(std::move(reading));
  }
  readings.push_back({.known = {.links = failed}});
  return readings;
}

// Hosts need the last healthy path between them and, where only lossy paths are left, the last of
// those.
LastPaths::LastPaths(const LeaderTerm& term, Instant now)
    : term_(term), missing_ports_(missing_ports(term)) {
  const std::set<std::vector<Link>> silent = silent_paths(term, now);
  for (const bool lossy_will_do : {false, true}) {
    std::set<Link> failed = term.telemetry().dark_links();
    failed.insert(missing_ports_.begin(), missing_ports_.end());
    for (const auto& [link, seen] : term.telemetry().links()) {
      if (lossy_will_do ? carries_nothing(seen.state) : seen.state.failed()) failed.insert(link);
    }
    for (Reading& reading : readings_of(term.shape(), failed, silent)) {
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
    const Reach before(term_.plan(), shape, reading.certain.with(drained_before), taken);
    const Reach after(next, shape, reading.known.with(drained));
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
  if (readings.back().known.links != missing_ports_) {
    readings.push_back({{.links = missing_ports_}});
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
