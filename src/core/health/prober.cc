#include "core/health/prober.h"

#include <algorithm>
#include <climits>

#include "core/health/link_test.h"
#include "core/health/probation.h"

namespace weft {
namespace {

constexpr int kMostSlowdown = 16;

// In turns, at full pace: far longer than it takes to send a round, or to be asked for a new trial.
constexpr int kTurnsUntilStale = 8;

}  // namespace

std::optional<NodeId> Prober::far_end_of(Link link) const {
  const NodeId leaf = NodeId::leaf(routes_.leaf());
  if (link.from != leaf && link.to != leaf) return std::nullopt;
  const NodeId far_end = link.from == leaf ? link.to : link.from;
  if (far_end.is_host() && far_end.index() != routes_.self()) return std::nullopt;
  return far_end;
}

bool Prober::is_under_test(Link link) const {
  return std::ranges::any_of(runs_, [&](const auto& trial) { return trial->link() == link; });
}

void Prober::test_link(Link link, Instant now) {
  if (!shape_.contains(link) || link.touches_host() || !far_end_of(link)) return;
  // While both directions are in use, one trial covers both.
  const bool covered = links_.is_healthy(link.reversed()) && is_under_test(link.reversed());
  if (!links_.is_healthy(link) || is_under_test(link) || covered || now < cleared_until_[link]) {
    return;
  }
  runs_.push_back(std::make_unique<LinkTest>(link, routes_, links_, timing_, random_));
}

void Prober::link_changed(const LinkState& state, Instant now) {
  std::erase_if(runs_, [&state](const auto& trial) { return trial->is_spoiled_by(state); });
  const std::optional<NodeId> far_end = far_end_of(state.link);
  if (!far_end) return;

  const LinkState reverse = links_.state_of(state.link.reversed());
  if (!state.failed() && !reverse.failed()) {
    next_probation_.erase(*far_end);
    return;
  }
  // The leaf's hosts take turns, each counting from the notice. A dead one costs only its turn.
  const int position = shape_.position_of(routes_.self());
  const int hosts = shape_.hosts_per_leaf;
  const int turn = far_end->is_host() ? 0 : (position + hosts - far_end->index() % hosts) % hosts;
  next_probation_[*far_end] = now + timing_.hold_down(0) + turn * timing_.probation_turn;
}

bool Prober::is_held_out(NodeId far_end, Instant now) const {
  const auto waits = [&](Link link) {
    const LinkState state = links_.state_of(link);
    return state.failed() && now < links_.changed_at(link) + timing_.hold_down(state.relapses);
  };
  return (waits(outwards_to(far_end)) || waits(outwards_to(far_end).reversed())) &&
         (far_end.is_host() || !is_needed(far_end.index()));
}

// Whether the cable to this spine could give a healthy path to or from a leaf that has none.
bool Prober::is_needed(SpineId spine) const {
  const auto is_cut = [&](LeafId from, LeafId to) {
    for (int other = 0; other < shape_.spines; ++other) {
      if (routes_.carries(from, other, to)) return false;
    }
    return true;
  };
  const LeafId own = routes_.leaf();
  const bool lacks_up = !links_.is_healthy(Link::up(own, spine));
  const bool lacks_down = !links_.is_healthy(Link::down(spine, own));
  for (int far = 0; far < shape_.leaves; ++far) {
    if (far != own && ((lacks_up && is_cut(own, far)) || (lacks_down && is_cut(far, own)))) {
      return true;
    }
  }
  return false;
}

void Prober::start_probations(NodeId far_end) {
  std::vector<LinkState> failed;
  for (Link link : {outwards_to(far_end), outwards_to(far_end).reversed()}) {
    if (links_.is_healthy(link)) continue;
    if (is_under_test(link)) return;
    failed.push_back(links_.state_of(link));
  }
  const auto probation = [&](std::vector<LinkState> states, std::vector<SegmentList> routes) {
    if (states.empty() || routes.empty()) return;
    runs_.push_back(
        std::make_unique<Probation>(std::move(states), std::move(routes), timing_, random_.next()));
  };
  if (far_end.is_host()) return probation(failed, {routes_.own_cable()});

  probation(failed, {routes_.cable_to(far_end.index())});
  if (failed.size() == 2) {
    // One direction may be sound, or heal, without the other.
    for (const LinkState& state : failed) {
      probation({state}, routes_.detours_through(state.link, random_));
    }
  }
}

Prober::Case Prober::case_of(const ProbeRun& trial) const {
  return {*far_end_of(trial.link()), !links_.is_healthy(trial.link())};
}

int Prober::slowdown_of(const ProbeRun& trial, Instant now) const {
  const auto found = overloads_.find(case_of(trial));
  if (found == overloads_.end() || now >= found->second.forgotten_at) return slowdown_;
  return std::max(slowdown_, found->second.slowdown);
}

// Returns the new pace of the trial's cable.
int Prober::slow_down(const ProbeRun& trial, Instant now) {
  const int slowdown = std::min(4 * slowdown_of(trial, now), kMostSlowdown);
  overloads_[case_of(trial)] = {slowdown,
                                now + kTurnsUntilStale * slowdown * timing_.probation_turn};
  return slowdown;
}

void Prober::probe_returned(const Packet& probe, Instant now) {
  // It has passed an overloaded switch. To go on would add to that flood, and then
  // convict the link for it.
  if (probe.trimmed) {
    std::erase_if(runs_, [&](const auto& trial) {
      if (trial->stream_id() != probe.stream_id || !links_.is_healthy(trial->link())) return false;
      for (const Link link : {trial->link(), trial->link().reversed()}) {
        cleared_until_[link] = now + timing_.probation_turn;
      }
      slowdown_ = slow_down(*trial, now);
      return true;
    });
  }
  for (const auto& trial : runs_) {
    if (trial->stream_id() != probe.stream_id) continue;
    if (probe.trimmed) trial->note_overload();
    trial->probe_returned(probe.offset, now);
  }
}

std::optional<Packet> Prober::transmit(Instant now) {
  if (runs_.empty() || (burst_left_ == 0 && now < next_burst_at_)) return std::nullopt;
  // A long trial gives way to a young one, which is likely to end soon.
  const auto trial = std::ranges::min_element(
      runs_, {}, [](const auto& each) { return each->has_probe() ? each->rounds() : INT_MAX; });
  if (!(*trial)->has_probe()) return std::nullopt;
  if (burst_left_ == 0) burst_left_ = timing_.probe_burst;
  if (--burst_left_ == 0) {
    next_burst_at_ = now + slowdown_of(**trial, now) * timing_.probe_burst * timing_.probe_pause;
  }
  return (*trial)->next_probe(routes_, now);
}

Instant Prober::deadline() const {
  Instant deadline = kNever;
  for (const auto& trial : runs_) {
    deadline = std::min(deadline, trial->deadline());
    if (trial->has_probe() && burst_left_ == 0) deadline = std::min(deadline, next_burst_at_);
  }
  for (const auto& [far_end, at] : next_probation_) deadline = std::min(deadline, at);
  return deadline;
}

// A trial that was paused with its host, kept waiting by others, or kept open by stragglers tells
// of a time long past.
bool Prober::is_stale(const ProbeRun& trial, Instant now) const {
  const Duration longest_round =
      kTurnsUntilStale * slowdown_of(trial, now) * timing_.probation_turn;
  return trial.deadline() < now - timing_.probe_patience ||
         trial.sending_since() < now - longest_round || trial.has_waited_too_long();
}

void Prober::expire(Instant now) {
  if (burst_left_ == 0 && now >= next_burst_at_) burst_left_ = timing_.probe_burst;

  std::erase_if(runs_, [&](const auto& trial) { return is_stale(*trial, now); });
  for (const auto& trial : runs_) {
    trial->expire(now);
    if (!trial->is_over()) continue;
    slowdown_ = 1;
    if (links_.is_healthy(trial->link()) || trial->has_cleared_its_link()) {
      overloads_.erase(case_of(*trial));
    } else if (trial->has_met_overload()) {
      slow_down(*trial, now);  // The probation may have lost its probes to its own haste.
    }
    if (trial->verdicts().empty()) cleared_until_[trial->link()] = now + timing_.probe_return;
    for (const Finding& verdict : trial->verdicts()) {
      if (links_.condition_of(verdict.link) != verdict.condition) {
        links_.judge(verdict.link, verdict.condition, verdict.loss, now);
      }
    }
  }
  std::erase_if(runs_, [](const auto& trial) { return trial->is_over(); });

  for (auto& [far_end, at] : next_probation_) {
    if (now < at) continue;
    at = now + (far_end.is_host() || shape_.hosts_per_leaf == 1
                    ? timing_.recovery_turn
                    : shape_.hosts_per_leaf * timing_.probation_turn);
    if (!is_held_out(far_end, now)) start_probations(far_end);
  }
}

}  // namespace weft
