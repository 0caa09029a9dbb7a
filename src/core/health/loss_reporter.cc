#include "core/health/loss_reporter.h"

#include <algorithm>

namespace weft {
namespace {

// One sign in this many casts suspicion on the hosts' cables even if all came from one path.
constexpr int kSignsPerLongShot = 16;

// Each time this many asks have gone by, the pause between them grows by its first length.
constexpr int kAsksPerBackoff = 8;

// A prober that answers but never decides is left after so many asks, and a silent one after two.
constexpr int kAsksPerProber = 24;
constexpr int kMostAsks = 4 * kAsksPerProber;

// A silent peer causes delays without end, so after an answer the next waits this many asks' time.
constexpr int kPausesBetweenDelays = 10;

// Delays take turns by lot. Only about so many draw for each turn, because each draw wakes the
// host, and with thousands of paths hundreds may be waiting.
constexpr int kDrawsPerTurn = 8;

}  // namespace

void LossReporter::report(Sign sign, HostId peer, PathId path_id, bool outwards, Instant now) {
  if (!map_.knows(peer)) return;
  const HostId self = map_.self().index();
  const std::optional<Path> path = map_.find_path_to(map_.leaf_of(peer), path_id);

  std::vector<Link> links = path ? path->links() : std::vector<Link>();
  const size_t between_switches = links.size();
  links.push_back(map_.cable_of(self));
  links.push_back(map_.cable_of(peer).reversed());
  for (Link& link : links) link = outwards ? link : link.reversed();
  // A gray link need not be the only one at fault, so the others' probers still hear of the loss.
  const auto is_gray = [this](Link link) { return links_.condition_of(link) == Condition::kGray; };
  if (std::ranges::any_of(links, [this](Link link) { return links_.has_failed(link); })) {
    sign = Sign::kDelay;
  }
  const Sign for_others =
      std::ranges::any_of(links, is_gray) ? std::min(sign, Sign::kExplainedLoss) : sign;

  const NodeId own_leaf = NodeId::leaf(map_.own_leaf());
  const NodeId peers_leaf = NodeId::leaf(map_.leaf_of(peer));
  if (!suspects_host_cables(for_others, path_id)) links.resize(between_switches);
  for (const Link link : links) {
    const bool is_near = link.from == own_leaf || link.to == own_leaf;
    suspect(link, is_gray(link) ? sign : for_others, is_near ? self : peer,
            is_near ? peers_leaf : own_leaf, now);
  }
}

// A lossy cable at one end passes for the cause of each single loss, but does not explain that
// nothing arrives. A delay buys a full-size probe at once, and losses a thousand small ones first.
void LossReporter::report_stall(HostId peer, Instant now) {
  if (!map_.knows(peer)) return;
  const HostId self = map_.self().index();
  const Link own = map_.cable_of(self);
  const Link peers = map_.cable_of(peer).reversed();
  if (links_.condition_of(peers) == Condition::kLossy) {
    suspect(own, Sign::kDelay, self, peers.from, now);
  }
  if (links_.condition_of(own) == Condition::kLossy) {
    suspect(peers, Sign::kDelay, peer, own.to, now);
  }
}

void LossReporter::report_overflow(HostId peer, PathId path_id, Instant now) {
  if (!map_.knows(peer)) return;
  const std::optional<Path> path = map_.find_path_to(map_.leaf_of(peer), path_id);
  if (!path) return;
  for (const Link link : path->links()) {
    const LeafId far_leaf = link == path->uplink() ? map_.leaf_of(peer) : map_.own_leaf();
    const LossReport report{.link = link, .far_leaf = NodeId::leaf(far_leaf), .overflows = true};
    const HostId prober = map_.prober_of(link, 0);
    if (prober == map_.self().index()) {
      prober_.receive(report, now);
    } else {
      map_.send(report.to_packet(), prober);
    }
  }
}

// A host's cable loses packets on all paths alike.
bool LossReporter::suspects_host_cables(Sign sign, PathId path) {
  if (is_within_rack(path) || ++signs_ % kSignsPerLongShot == 0) return true;
  if (sign != Sign::kLoss || std::ranges::count(last_lossy_paths_, path) > 0) return false;
  const bool is_third = last_lossy_paths_[0] != kNoPath;
  last_lossy_paths_ = {last_lossy_paths_[1], path};
  return is_third;
}

void LossReporter::suspect(Link link, Sign sign, HostId near_host, NodeId far_leaf, Instant now) {
  if (links_.has_failed(link)) return;
  const auto [entry, is_new] = open_.try_emplace(link);
  OpenReport& open = entry->second;
  const bool was_cleared = std::exchange(open.is_cleared, false);
  if (is_new || (open.worst == Sign::kDelay && sign != Sign::kDelay)) {
    set_due(link, open, now);
    deadline_ = now;
  }
  if (!is_new && !was_cleared && sign == Sign::kDelay) return;
  open.trouble_at = now;
  open.worst = std::max(open.worst, sign);
  open.new_losses += sign != Sign::kDelay && open.new_losses < UINT8_MAX;
  open.far_leaf = far_leaf;
  open.near_host = near_host;
}

void LossReporter::set_due(Link link, OpenReport& open, Instant due_at) {
  by_time_.erase({std::exchange(open.due_at, due_at), link});
  by_time_.emplace(due_at, link);
}

void LossReporter::close(Link link) {
  if (const auto closed = open_.extract(link)) by_time_.erase({closed.mapped().due_at, link});
}

void LossReporter::clear(Link link, OpenReport& open, Instant now) {
  set_due(link, open, now + kPausesBetweenDelays * timing_.probe_return);
  open = {.is_cleared = true, .due_at = open.due_at, .turn = open.turn};
}

bool LossReporter::ask(Link link, OpenReport& open, Instant now) {
  if (open.is_cleared) return false;
  // A host on a slow cable finds everybody late, and must not fill the cable with saying so.
  if (open.worst == Sign::kDelay) {
    if (now < next_delay_at_) {
      const double turns = std::max(1.0, static_cast<double>(open_.size()) / kDrawsPerTurn);
      set_due(link, open, next_delay_at_ + scaled(timing_.probe_return, turns * random_.unit()));
      return true;
    }
    next_delay_at_ = now + timing_.probe_return;
  }
  if (open.unanswered >= 2 || open.asks % kAsksPerProber == kAsksPerProber - 1) {
    ++open.turn;
  }
  const HostId prober = map_.prober_of(link, open.turn);
  // The prober's own cable would explain such a loss as well as the link does.
  const bool is_independent = open.near_host != prober;
  const auto losses =
      std::max<uint8_t>(std::exchange(open.new_losses, 0), open.is_loss_unheard ? 1 : 0);
  open.is_loss_unheard = losses > 0;
  const LossReport report{link, losses, is_independent ? open.far_leaf : NodeId(),
                          now - open.trouble_at, open.worst == Sign::kExplainedLoss};
  set_due(link, open, now + timing_.probe_return * (1 + open.asks / kAsksPerBackoff));
  if (prober == map_.self().index()) {
    open.unanswered = 0;
    open.is_loss_unheard = false;
    if (prober_.receive(report, now)) clear(link, open, now);
  } else {
    // After silence, labels are not trusted every time.
    const LeafId leaf = map_.leaf_of(prober);
    const int silences = open.unanswered++ % 4;
    FabricMap::Route path = silences == 1 || silences == 2 ? map_.only_way_to(leaf) : std::nullopt;
    if (!path) path = silences == 3 ? map_.any_path_to(leaf) : map_.sound_path_to(leaf);
    map_.send(report.to_packet(), prober, path);
  }
  return ++open.asks < (link.touches_host() ? kAsksPerBackoff : kMostAsks);
}

void LossReporter::receive_answer(Link link, bool is_cleared, Instant now) {
  const auto found = open_.find(link);
  if (found == open_.end()) return;
  found->second.unanswered = 0;
  found->second.is_loss_unheard = false;
  if (is_cleared && found->second.new_losses == 0) clear(link, found->second, now);
}

void LossReporter::link_changed(const LinkState& state) {
  if (state.failed()) close(state.link);
}

void LossReporter::expire(Instant now) {
  if (now < deadline_) return;
  std::vector<Link> due;
  for (const auto& [due_at, link] : by_time_) {
    if (due_at > now) break;
    due.push_back(link);
  }
  std::ranges::sort(due);
  for (const Link link : due) {
    if (!ask(link, open_.at(link), now)) close(link);
  }
  deadline_ = by_time_.empty() ? kNever : by_time_.begin()->first;
}

}  // namespace weft
