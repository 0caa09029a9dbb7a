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

// A silent peer raises doubts without end, so after an answer the next waits this many asks' time.
constexpr int kPausesBetweenDoubts = 10;

}  // namespace

void LossReporter::report(Sign sign, HostId peer, PathId path_id, bool outwards, Instant now) {
  if (!map_.knows(peer)) return;
  const HostId self = map_.self().index();
  const std::span<const Path> paths = map_.paths_to(map_.leaf_of(peer));
  const auto path = std::ranges::find(paths, path_id, &Path::id);

  std::vector<Link> links = path == paths.end() ? std::vector<Link>() : path->links();
  const size_t between_switches = links.size();
  links.push_back(map_.cable_of(self));
  links.push_back(map_.cable_of(peer).reversed());
  for (Link& link : links) link = outwards ? link : link.reversed();
  // A link that is known to lose explains a loss, but need not be the only one at fault.
  const auto is_known_to_lose = [this](Link link) {
    return links_.has_failed(link) || links_.condition_of(link) == Condition::kGray;
  };
  const Sign for_others = std::ranges::any_of(links, is_known_to_lose) ? Sign::kDoubt : sign;

  const NodeId own_leaf = NodeId::leaf(map_.own_leaf());
  const NodeId peers_leaf = NodeId::leaf(map_.leaf_of(peer));
  if (!suspects_host_cables(for_others, path_id)) links.resize(between_switches);
  for (const Link link : links) {
    const bool is_near = link.from == own_leaf || link.to == own_leaf;
    inquire(link, is_known_to_lose(link) ? sign : for_others, is_near ? self : peer,
            is_near ? peers_leaf : own_leaf, now);
  }
}

// A host's cable loses packets on all paths alike.
bool LossReporter::suspects_host_cables(Sign sign, PathId path) {
  if (path == kNoPath || ++signs_ % kSignsPerLongShot == 0) return true;
  if (sign == Sign::kDoubt || std::ranges::count(last_lossy_paths_, path) > 0) return false;
  const bool is_third = last_lossy_paths_[0] != kNoPath;
  last_lossy_paths_ = {last_lossy_paths_[1], path};
  return is_third;
}

void LossReporter::inquire(Link link, Sign sign, HostId near_host, NodeId far_leaf, Instant now) {
  if (links_.has_failed(link)) return;
  const auto [entry, is_new] = inquiries_.try_emplace(link);
  Inquiry& inquiry = entry->second;
  const bool was_cleared = std::exchange(inquiry.is_cleared, false);
  if (is_new || (inquiry.is_only_doubt && sign == Sign::kLoss)) deadline_ = inquiry.due_at = now;
  if (!is_new && !was_cleared && sign == Sign::kDoubt) return;
  inquiry.trouble_at = now;
  inquiry.is_only_doubt &= sign == Sign::kDoubt;
  inquiry.new_losses += sign == Sign::kLoss && inquiry.new_losses < UINT8_MAX;
  inquiry.far_leaf = far_leaf;
  inquiry.near_host = near_host;
}

void LossReporter::clear(Inquiry& inquiry, Instant now) const {
  inquiry = {.is_cleared = true,
             .due_at = now + kPausesBetweenDoubts * timing_.probe_return,
             .turn = inquiry.turn};
}

bool LossReporter::ask(Link link, Inquiry& inquiry, Instant now) {
  if (inquiry.is_cleared) return false;
  // A host on a slow cable has doubts about everybody, and must not fill the cable with them.
  if (inquiry.is_only_doubt) {
    if (now < next_doubt_at_) {
      inquiry.due_at = next_doubt_at_ + scaled(timing_.probe_return, random_.unit());
      return true;
    }
    next_doubt_at_ = now + timing_.probe_return;
  }
  if (inquiry.unanswered >= 2 || inquiry.asks % kAsksPerProber == kAsksPerProber - 1) {
    ++inquiry.turn;
  }
  const HostId prober = map_.prober_of(link, inquiry.turn);
  // The prober's own cable would explain such a loss as well as the link does.
  const bool is_witness = inquiry.near_host != prober;
  const auto losses =
      std::max<uint8_t>(std::exchange(inquiry.new_losses, 0), inquiry.is_loss_unheard ? 1 : 0);
  inquiry.is_loss_unheard = losses > 0;
  const LossReport report{link, losses, is_witness ? inquiry.far_leaf : NodeId(),
                          now - inquiry.trouble_at};
  inquiry.due_at = now + timing_.probe_return * (1 + inquiry.asks / kAsksPerBackoff);
  if (prober == map_.self().index()) {
    inquiry.unanswered = 0;
    inquiry.is_loss_unheard = false;
    if (prober_.suspect(report, now)) clear(inquiry, now);
  } else {
    // After silence, labels are not trusted every time.
    const LeafId leaf = map_.leaf_of(prober);
    const bool tries_any = inquiry.unanswered++ % 4 == 3;
    map_.send(report.to_packet(), prober,
              tries_any ? map_.any_path_to(leaf) : map_.sound_path_to(leaf));
  }
  return ++inquiry.asks < (link.touches_host() ? kAsksPerBackoff : kMostAsks);
}

void LossReporter::receive_answer(Link link, bool is_cleared, Instant now) {
  const auto found = inquiries_.find(link);
  if (found == inquiries_.end()) return;
  found->second.unanswered = 0;
  found->second.is_loss_unheard = false;
  if (is_cleared && found->second.new_losses == 0) clear(found->second, now);
}

void LossReporter::link_changed(const LinkState& state) {
  if (state.failed()) inquiries_.erase(state.link);
}

void LossReporter::expire(Instant now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  for (auto next = inquiries_.begin(); next != inquiries_.end();) {
    auto& [link, inquiry] = *next;
    const bool goes_on = now < inquiry.due_at || ask(link, inquiry, now);
    if (goes_on) deadline_ = std::min(deadline_, inquiry.due_at);
    next = goes_on ? std::next(next) : inquiries_.erase(next);
  }
}

}  // namespace weft
