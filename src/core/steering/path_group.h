#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/health/link_table.h"
#include "core/steering/path_policy.h"
#include "core/steering/path_report.h"
#include "core/steering/sample_line.h"
#include "core/steering/throttle.h"

namespace weft {

// One host's paths to one other leaf: which may be used, which of those are, and whose turn it is.
class PathGroup {
 public:
  PathGroup(const Settings& settings, LeafId from, LeafId to, std::unique_ptr<PathChooser> chooser,
            uint64_t phase);

  // The controller's order of preference. Spines that it leaves out come last.
  void set_order(std::span<const SpineId> order);

  // Reads the state of each path's links again.
  void review(const LinkTable& links, std::span<const Link> drained);

  void set_resting(SpineId spine, bool resting);
  bool is_failed(SpineId spine) const { return paths_[spine].condition != Condition::kHealthy; }

  // False only when every path is dark.
  bool is_reachable() const { return !in_use_.empty(); }

  // When the next data packet may be sent.
  Instant opens_at() const { return throttle_.opens_at(); }

  SpineId choose_for_data(HostId destination, Instant now) {
    throttle_.packet_sent(now);
    return chooser_->choose(destination, now);
  }

  std::optional<SpineId> take_scout() {
    return spares_.empty() ? std::nullopt : chooser_->take_scout();
  }

  // Control packets skip the queues, so any path that is believed to work will do. Strict turns
  // would fall into step with periodic packets, and give every answer the same dead path.
  SpineId choose_for_control() { return for_control_[mix(++control_turn_) % for_control_.size()]; }

  void learn(const PathSample& sample, Instant now);
  // A very slow link looks like loss long before any stamp comes back through it.
  void learn_overdue(SpineId spine, Duration overdue, Instant now) {
    if (overdue == Duration() || may_stall_) return;
    chooser_->learn({spine, {}, std::min(2 * overdue, longest_delay_)}, now);
  }
  void count_loss(SpineId spine) { ++paths_[spine].lost_packets; }
  Duration queueing_delay(SpineId spine) const { return paths_[spine].delay; }

  std::vector<PathReport> report() const;

 private:
  struct Path {
    Duration delay{};
    uint32_t lost_packets = 0;
    Condition condition = Condition::kHealthy;  // The worse of its two links'.
    bool drained = false;
    bool resting = false;
  };

  // Only paths of the best tier that there is are used. So nothing but darkness ever takes away
  // the last path: not a verdict, a rest or a drain.
  enum class Tier : uint8_t { kGood, kResting, kDrained, kLossy, kProbablyDead, kDark };
  static Tier tier_of(const Path& path);

  PathStatus status_of(SpineId spine) const;
  void select();

  LeafId from_;
  LeafId to_;
  size_t most_in_use_;

  // Then a link that is idle, or overdue, has more often stalled than changed. Hosts that fled it
  // or flocked to it would overload it, or the others, for a whole slow round trip.
  bool may_stall_;
  Duration noise_;  // Shorter queues then come of when processes happened to wake.
  Duration longest_delay_;
  std::unique_ptr<PathChooser> chooser_;
  SampleLine samples_;
  Throttle throttle_;
  std::vector<Path> paths_;  // By spine.
  std::vector<SpineId> order_;
  std::vector<SpineId> in_use_;
  std::vector<SpineId> spares_;
  std::vector<SpineId> for_control_;

  uint32_t control_turn_;
};

}  // namespace weft
