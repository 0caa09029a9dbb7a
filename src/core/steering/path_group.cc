#include "core/steering/path_group.h"

#include <algorithm>
#include <iterator>

namespace weft {
namespace {

template <typename Items, typename Item>
bool contains(const Items& items, const Item& item) {
  return std::ranges::find(items, item) != items.end();
}

PathSample above(Duration floor, PathSample sample) {
  sample.uplink_delay = std::max(sample.uplink_delay - floor, Duration());
  sample.downlink_delay = std::max(sample.downlink_delay - floor, Duration());
  return sample;
}

}  // namespace

PathGroup::PathGroup(const Settings& settings, LeafId from, LeafId to,
                     std::unique_ptr<PathChooser> chooser, uint64_t phase)
    : from_(from),
      to_(to),
      most_in_use_(settings.paths()),
      may_stall_(settings.stall_allowance > 0s),
      noise_(2 * settings.hop_delay),
      longest_delay_(4 * Timing(settings).feedback),
      chooser_(std::move(chooser)),
      samples_(settings),
      throttle_(settings, Timing(settings)),
      paths_(settings.shape.spines),
      control_turn_(static_cast<uint32_t>(phase)) {}

void PathGroup::set_order(std::span<const SpineId> order) {
  std::vector<bool> listed(paths_.size());
  order_.clear();
  const auto list = [&](SpineId spine) {
    if (spine >= listed.size() || listed[spine]) return;
    listed[spine] = true;
    order_.push_back(spine);
  };
  std::ranges::for_each(order, list);
  for (size_t spine = 0; spine < paths_.size(); ++spine) list(static_cast<SpineId>(spine));
}

void PathGroup::review(const LinkTable& links, std::span<const Link> drained) {
  for (SpineId spine : order_) {
    const Link up = Link::up(from_, spine);
    const Link down = Link::down(spine, to_);
    const bool was_failed = is_failed(spine);
    paths_[spine].condition = std::max(links.condition_of(up), links.condition_of(down));
    if (was_failed && !is_failed(spine)) chooser_->welcome_back(spine);
    paths_[spine].drained = contains(drained, up) || contains(drained, down);
  }
  select();
}

void PathGroup::set_resting(SpineId spine, bool resting) {
  paths_[spine].resting = resting;
  select();
}

void PathGroup::learn(const PathSample& sample, Instant now) {
  const PathSample queues = above(0s, sample);
  paths_[sample.spine].delay = queues.uplink_delay + queues.downlink_delay;
  throttle_.learn(sample, now);
  samples_.pass(may_stall_ && !sample.is_scout ? above(noise_, sample) : sample, now, *chooser_);
  if (spares_.empty()) return;
  if (const std::optional<Swap> swap = chooser_->take_swap()) {
    std::iter_swap(std::ranges::find(order_, swap->in_use), std::ranges::find(order_, swap->spare));
    select();
  }
}

PathGroup::Tier PathGroup::tier_of(const Path& path) {
  switch (path.condition) {
    case Condition::kHealthy:
      if (path.drained) return Tier::kDrained;
      return path.resting ? Tier::kResting : Tier::kGood;
    case Condition::kLossy:
      return Tier::kLossy;
    case Condition::kBlackholed:
    case Condition::kSilent:
      return Tier::kProbablyDead;
    case Condition::kDark:
      break;
  }
  return Tier::kDark;
}

void PathGroup::select() {
  const Tier best = tier_of(std::ranges::min(paths_, {}, tier_of));
  std::vector<SpineId> usable;
  std::ranges::copy_if(order_, std::back_inserter(usable),
                       [&](SpineId spine) { return tier_of(paths_[spine]) == best; });

  // When even the best are in doubt, the packets that could settle it try everything.
  const bool in_doubt =
      std::ranges::all_of(usable, [&](SpineId spine) { return paths_[spine].resting; });
  for_control_ = in_doubt ? order_ : usable;
  if (best < Tier::kDrained) {
    std::erase_if(for_control_, [&](SpineId spine) { return paths_[spine].drained; });
  }
  if (best == Tier::kDark) usable.clear();
  throttle_.set_usable_paths(static_cast<int>(usable.size()));

  // Among paths that are all thought dead, there is no telling which few to try.
  const bool uses_all = best == Tier::kResting || best == Tier::kProbablyDead;
  const auto first_spare =
      usable.begin() + (uses_all ? usable.size() : std::min(usable.size(), most_in_use_));
  in_use_.assign(usable.begin(), first_spare);
  spares_.assign(first_spare, usable.end());
  if (is_reachable()) chooser_->use(in_use_, spares_);
}

PathStatus PathGroup::status_of(SpineId spine) const {
  if (is_failed(spine)) return PathStatus::kFailed;
  if (paths_[spine].drained) return PathStatus::kDrained;
  if (paths_[spine].resting) return PathStatus::kResting;
  return contains(in_use_, spine) ? PathStatus::kInUse : PathStatus::kSpare;
}

std::vector<PathReport> PathGroup::report() const {
  double total = 0;
  for (SpineId spine : in_use_) total += chooser_->weight_of(spine);

  std::vector<PathReport> reports;
  for (SpineId spine : order_) {
    const Path& path = paths_[spine];
    const bool used = contains(in_use_, spine);
    const double share = used && total > 0 ? chooser_->weight_of(spine) / total : 0;
    reports.push_back({spine, status_of(spine), share, path.delay, path.lost_packets});
  }
  return reports;
}

}  // namespace weft
