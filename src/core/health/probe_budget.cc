#include "core/health/probe_budget.h"

#include <algorithm>

namespace weft {
namespace {

// Over any longer time than Timing::probe_burst, probes take one part in so many of the host's
// link. A collective waits for its slowest host, so beside data a fifth would already cost it 1.3.
struct Costs {
  int fast;
  int routine;
};
constexpr Costs kBesideData{.fast = 6, .routine = 40};
constexpr Costs kWhileIdle{.fast = 4, .routine = 10};

// A third of one port is at most a sixth of a host that has another. Such ports are slower than a
// single one would be, and need this share to find bit errors in time.
constexpr int kFastCostWithOtherPort = 3;

// Small probes cost the processor far more for their bytes.
constexpr int kFastSmallCost = 16;

// A probe that seems to take longer than this many times its nominal time has met a stall.
constexpr int kMostSlowdown = 128;

constexpr int kProbesInQueue = 6;

// In units of Timing::probe_patience, after which a queue is taken to have gone.
constexpr int kPatiencesOfMemory = 8;

// Lost probes must not be remembered for ever.
constexpr size_t kMostAway = 1024;

// Whether some path by another cable is believed to work, to each leaf and from it.
bool has_way_round(const FabricMap& map, Link up) {
  for (size_t rack = 0; rack < map.leaves(); ++rack) {
    const LeafId leaf = map.leaf_at(rack);
    const size_t paths = map.count_paths_to(leaf);
    bool has_way_out = paths == 0;
    bool has_way_in = paths == 0;
    for (size_t index = 0; index < paths && !(has_way_out && has_way_in); ++index) {
      const Path path = map.path_to(leaf, index);
      if (path.uplink() == up) continue;
      const SegmentList outwards{{path.switches[0], path.switches[1], path.switches[2]}};
      const SegmentList inwards{{path.switches[2], path.switches[1], path.switches[0]}};
      has_way_out = has_way_out || map.detours_to_include({&outwards, 1}, up, 1) > 0;
      has_way_in = has_way_in || map.detours_to_include({&inwards, 1}, up, 1) > 0;
    }
    if (!has_way_out || !has_way_in) return false;
  }
  return true;
}

}  // namespace

Instant ProbeBudget::opens_at() const {
  return std::max(paid_until_ - kWhileIdle.fast * timing_.probe_burst, own_cable_.quiet_until);
}

Instant ProbeBudget::opens_at(Link up, ProbeRate rate) const {
  if (rate == ProbeRate::kNone) return kNever;
  Instant at = opens_at();
  if (rate == ProbeRate::kRoutine) {
    at = std::max(at, routine_paid_until_ - kWhileIdle.fast * timing_.probe_burst);
  }
  const auto queue = uplinks_.find(up);
  return queue == uplinks_.end() ? at : std::max(at, queue->second.quiet_until);
}

void ProbeBudget::spend(const Packet& probe, Link up, ProbeRate rate, int least_cost, Instant now) {
  const bool is_to_leaf = probe.segments.nodes[1] == map_.self();
  away_.push_back({probe.stream_id, probe.offset, is_to_leaf ? map_.own_cable() : up,
                   probe.segments.nodes[3].is_spine()});
  if (away_.size() > kMostAway) away_.pop_front();

  // One processor reads the probes of all planes. If it cannot keep up, they share one budget.
  const int planes = fell_behind_at_ > now - timing_.idle_check ? settings_.shape.planes : 1;
  const Duration time =
      scaled(settings_.link_rate.time_for(probe.link_bytes()), planes / cable_share_);
  const Costs& costs = has_traffic(now) ? kBesideData : kWhileIdle;
  int cost = costs.fast;
  Duration savings{};
  if (rate == ProbeRate::kRoutine) {
    // They are also limited by themselves. If they waited for all fast ones to be paid off, the
    // watch would lapse after each burst of loss, just when the next must be met.
    routine_paid_until_ = std::max(routine_paid_until_, now) + costs.routine * time;
  } else if (probe.length == 0) {
    // They may save up for a burst as long as that of full-size ones. Otherwise a host that wakes
    // only once a millisecond could use only a fraction of its budget.
    cost = kFastSmallCost;
    savings = (kFastSmallCost - kWhileIdle.fast) * timing_.probe_burst;
  } else {
    // Probes return on top of data, so they take more only if its senders can soon make room.
    const auto safe = static_cast<int>(kWhileIdle.routine * std::min(timing_.sluggishness(), 1.0));
    if (has_other_port_) cost = kFastCostWithOtherPort;
    cost = std::max({cost, safe, has_traffic(now) ? std::min(least_cost, costs.routine) : 0});
  }
  paid_until_ = std::max(paid_until_, now - savings) + cost * time;
}

void ProbeBudget::probe_returned(const Packet& probe, Instant arrived_at) {
  const auto sent = std::find_if(away_.rbegin(), away_.rend(), [&](const Sent& each) {
    return each.number == probe.offset && each.stream_id == probe.stream_id;
  });
  if (sent == away_.rend()) return;
  const Link up = sent->up;
  const bool is_detour = sent->is_detour;
  away_.erase(std::next(sent).base());

  const Duration trip = probe.sent_at.age_at(arrived_at);
  if (trip > Timestamp::kPeriod / 2) return;  // That was a pause, and no queue.
  if (!is_detour) timing_.note_answer(~up.bits(), trip, arrived_at);
  if (settings_.rate_is_nominal) return;
  const Duration nominal = settings_.link_rate.time_for(probe.link_bytes());
  // Not the measured round trip, which the very queue that is looked for would lengthen.
  if (trip <= timing_.configured_round_trip()) {
    own_cable_.probes = 0;
    return;
  }
  own_cable_.add(arrived_at, trip, nominal, up.touches_host(), 1, timing_);
  if (up.touches_host() || trip <= timing_.probe_return) return;
  // Where data can leave the cable, long holds would only put off the verdict that makes it.
  const bool is_urgent = trip > timing_.probe_patience || !has_way_round(map_, up);
  // A detour has probably queued at another cable, which must not put off this one's verdict. But
  // that may be somebody's last path, so a queue that outlasts all patience counts in any case.
  uplinks_[up].add(arrived_at, trip, nominal, !is_detour || trip > timing_.probe_patience,
                   is_urgent ? timing_.census.hosts_on_leaf : 1, timing_);
}

void ProbeBudget::Queue::add(Instant at, Duration trip, Duration nominal, bool is_witness,
                             int probers, const Timing& timing) {
  const bool is_old =
      at - kPatiencesOfMemory * timing.probe_patience > std::max(last_arrival, quiet_until);
  const Duration took = std::min(trip, at - std::exchange(last_arrival, at));
  const Duration rise = trip - std::exchange(last_trip, trip);
  // Probes can fill only a link that is slower than their share of the nominal rate.
  const Duration least = kWhileIdle.fast * nominal;
  if (probes == 0 || is_old || took < least) {
    probes = 1;
    has_grown = false;
    unpaid = {};
    return;
  }
  probes = std::min(probes + 1, kProbesInQueue);
  has_grown |= is_witness && rise >= least;
  unpaid = std::min(unpaid, timing.probe_return) + std::min(took, kMostSlowdown * nominal);
  if (probes < kProbesInQueue || !has_grown) return;
  quiet_until =
      std::max(quiet_until, at) + (kWhileIdle.fast * probers - 1) * std::exchange(unpaid, {});
}

}  // namespace weft
