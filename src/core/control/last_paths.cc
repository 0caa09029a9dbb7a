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

// Ways to read what is known, the most careful first. Any link of a silent path may be the stuck
// one, and silence others that no host has tried. Or only the paths that were reported are silent.
// Or they all are because of a host's own cable, and are sound.
std::vector<Obstacles> readings_of(const std::set<Link>& failed,
                                   const std::set<std::vector<Link>>& silent) {
  if (silent.empty()) return {{.links = failed}};
  std::set<Link> suspect = failed;
  for (const std::vector<Link>& path : silent) suspect.insert(path.begin(), path.end());
  return {{.links = suspect}, {.links = failed, .paths = silent}, {.links = failed}};
}

// Which places have no way round `drained`, and one through `part` of it.
struct Need {
  Need(const PathPlan& plan, const Shape& shape, const Obstacles& known,
       const std::vector<Link>& drained, const std::vector<Link>& part)
      : undrained(plan, shape, known.with(drained)), all(plan, shape, known, part) {}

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
    for (Obstacles& known : readings_of(failed, silent)) {
      if (std::ranges::count(readings_, known, &Reading::known) > 0) continue;
      readings_.push_back({std::move(known), !lossy_will_do});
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
    const Need need(term_.plan(), shape, reading.known, links_of(drains, shape),
                    links_of(part, shape));
    const auto pair = Reach::find_pair({&need.undrained, &need.all}, std::cref(need));
    if (pair) return reading.describe(*pair);
  }
  return std::nullopt;
}

std::optional<std::string> LastPaths::find_lost_in(const PathPlan& next,
                                                   const std::set<Drain>& drains) const {
  const Shape& shape = term_.shape();
  for (const Reading& reading : readings_) {
    const Reach before(term_.plan(), shape,
                       reading.known.with(links_of(term_.config().drains, shape)));
    const Reach after(next, shape, reading.known.with(links_of(drains, shape)));
    const auto pair = Reach::find_pair({&after, &before}, [&](Reach::Place from, Reach::Place to) {
      return before.joins(from, to) && !after.joins(from, to);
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
    const Need before(term_.plan(), shape, reading.known, drained_before, drained_before);
    const Need after(next, shape, reading.known, drained, drained);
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
