#include "core/health/last_path_guard.h"

#include <algorithm>

namespace weft {
namespace {

// The budget gives one host's probes at most a quarter of the nominal rate.
constexpr int kLeastSlowdown = 4;

// A probe that seems to take longer than this many times its nominal time has met a stall.
constexpr int kMostSlowdown = 128;

constexpr int kRisesInAQueue = 2;

// The probes of all hosts on a leaf take one part in so many of the crawling link's time.
constexpr int kCost = 4;

// A cable whose probes have been free to go for this many times Timing::probe_patience, and have
// not been overdue, no longer crawls.
constexpr int kPatiencesOfMemory = 8;

constexpr size_t kMostSeries = 64;

// Each lost probe leaves a gap among those that have returned. Beyond so many, the oldest is
// closed.
constexpr size_t kMostGaps = 1024;

}  // namespace

bool LastPathGuard::Series::note_return(uint64_t number) {
  if (returned.contains(number)) return false;
  returned.add(number, number);
  if (returned.runs().size() > kMostGaps) {
    returned.add(0, std::next(returned.runs().begin())->first);
  }
  return true;
}

void LastPathGuard::probe_sent(const Packet& probe, Link up) {
  if (up.touches_host() ||
      std::ranges::find(series_, probe.stream_id, &Series::id) != series_.end()) {
    return;
  }
  series_.push_front({probe.stream_id, up});
  if (series_.size() > kMostSeries) series_.pop_back();
}

void LastPathGuard::probe_returned(const Packet& probe, Instant arrived_at) {
  const auto series = std::ranges::find(series_, probe.stream_id, &Series::id);
  // A copy may be a replay of any age, and must not pass for a queue.
  if (series == series_.end() || !series->note_return(probe.offset)) return;
  const Duration away = Timestamp::of(arrived_at).since(probe.sent_at);
  if (settings_.rate_is_nominal || away <= timing_.probe_return) return;
  // A way round may drop data and have no verdict yet, since the probes that would find that wait
  // in this queue too. So a queue that outlasts all patience with probes is cut down in any case.
  if (away <= timing_.probe_patience && !has_no_way_round(series->up)) return;

  Cable& cable = cables_[series->up];
  const Duration memory = kPatiencesOfMemory * timing_.probe_patience;
  if (arrived_at - memory > std::max(cable.arrived_at, cable.quiet_until)) cable = {.away = away};
  const Duration nominal = settings_.link_rate.time_for(probe.link_bytes());
  const Duration gap = arrived_at - std::exchange(cable.arrived_at, arrived_at);
  const Duration rise = away - std::exchange(cable.away, away);
  if (cable.rises < kRisesInAQueue) {
    cable.rises = std::min(gap, rise) >= kLeastSlowdown * nominal ? cable.rises + 1 : 0;
    return;
  }
  const Duration took = std::min({away, gap, kMostSlowdown * nominal});
  const auto others_parts = kCost * std::ssize(map_.hosts_on(map_.own_leaf())) - 1;
  cable.quiet_until = std::max(cable.quiet_until, arrived_at) + others_parts * took;
}

// Whether every path by another cable has failed, to some leaf or from it. Otherwise data can leave
// this cable, and probes that were held would only put off the verdict that makes it.
bool LastPathGuard::has_no_way_round(Link up) const {
  for (size_t rack = 0; rack < map_.leaves(); ++rack) {
    const std::span<const Path> paths = map_.paths_to(map_.leaf_at(rack));
    int outwards = 0;
    int inwards = 0;
    for (const Path& path : paths) {
      if (path.links().front() == up) continue;
      outwards += !links_.has_failed(path);
      inwards += std::ranges::none_of(
          path.links(), [this](Link link) { return links_.has_failed(link.reversed()); });
      if (std::min(outwards, inwards) > 0) break;
    }
    if (!paths.empty() && std::min(outwards, inwards) == 0) return true;
  }
  return false;
}

}  // namespace weft
