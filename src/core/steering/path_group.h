#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/health/link_table.h"
#include "core/steering/by_path.h"
#include "core/steering/grade.h"
#include "core/steering/path_policy.h"
#include "core/steering/path_report.h"
#include "core/steering/path_room.h"
#include "core/steering/recent_losses.h"
#include "core/steering/sample_line.h"
#include "core/topology/path_lists.h"
#include "core/wire/segment_list.h"

namespace weft {

// One host's paths to one other leaf, or to one host if switches hash: which may be used, which of
// those are, and whose turn it is.
class PathGroup {
 public:
  PathGroup(const Settings& settings, const Timing& timing, std::unique_ptr<PathChooser> chooser,
            uint64_t phase);

  // In the controller's order of preference.
  void set_paths(std::span<const Path> paths);
  bool contains(PathId path) const { return states_.has_room_for(path) && states_[path].exists; }
  std::span<const PathId> ids() const { return order_; }
  const Path& path(PathId path) const { return states_[path].path; }

  // The address of a packet that takes this path to a host of its leaf.
  SegmentList segments_to(HostId host, PathId id) const {
    SegmentList segments;
    std::ranges::copy(path(id).switches, segments.nodes.begin());
    segments.nodes[path(id).length()] = NodeId::host(host);
    return segments;
  }

  // Reads the state of each path's links again, or `only` of some. `drained` is in order.
  void review(const LinkTable& links, std::span<const Link> drained,
              const PathChanges* only = nullptr);
  bool is_slow(PathId path) const { return states_[path].condition == Condition::kSlow; }
  bool is_suspended(PathId path) const { return states_[path].suspended; }
  bool loses_packets(PathId path) const {
    return contains(path) && states_[path].condition >= Condition::kLossy;
  }
  bool is_failed(PathId path) const { return is_failure(states_[path].condition); }
  bool is_drained(PathId path) const { return states_[path].drained; }

  // Whether any path is neither failed nor drained.
  bool has_path_in_service() const;
  Grade grade() const;  // That of its best path.
  bool uses_failed_paths() const { return is_reachable() && is_failed(in_use_.front()); }

  // A path check has shown that these paths deliver. That outranks their labels while no sound path
  // does, and until their own label changes or another path comes back.
  void prove(uint32_t check, std::span<const PathId> paths);

  // Only these paths have been seen to deliver data. The others are set aside, whatever their
  // labels, until they deliver too, their own label improves or one of these fails or is drained.
  void keep_to(std::span<const PathId> paths);
  void take_back(PathId path);

  // Asked before each data packet. Now and then it gives a path to try with a full-size scout: one
  // that is set aside although it has not failed.
  std::optional<PathId> take_retry() {
    return has_set_aside_ ? take_turn_of_retries() : std::nullopt;
  }

  const Path& first_path() const { return path(order_.front()); }

  // See Silence. It ends when anything arrives by the path, or that is labelled.
  void note_missing_scout(PathId path, bool is_repeat, Instant now);
  bool extend_silence(PathId path, Instant now);  // False if it has ended.
  Silence* find_silence(PathId path);
  void end_silence(PathId path) { silences_.erase(path); }

  // False only when the path set has no path.
  bool is_reachable() const { return !in_use_.empty(); }

  bool has_spares() const { return !spares_.empty(); }

  // Changes whenever the paths in use may have.
  uint32_t selection() const { return selection_; }

  PathRoom room() const { return {fair_share_, chooser_->evenness()}; }

  // How many links' worth of the usable paths is not kept from data because of drops.
  double open_links() const {
    return static_cast<double>(in_use_.size() + spares_.size()) * chooser_->open_part();
  }

  PathId choose_for_data(HostId destination, Instant now) {
    if (is_hashed_) losses_.count_run();
    return chooser_->choose(destination, now);
  }
  PathId choose_for_reference() { return in_use_[++reference_turn_ % in_use_.size()]; }

  // For data that the paths in use keep losing. Each path that is neither in use, failed nor
  // drained gets a turn, and so do those in use, for which it returns nothing: the spares may be
  // dead too.
  std::optional<PathId> choose_spare();

  // Control packets skip the queues, so any path that is believed to work will do. Strict turns
  // would fall into step with periodic packets, and give every answer the same dead path.
  PathId choose_for_control() { return for_control_[mix(++control_turn_) % for_control_.size()]; }

  // A spare or a suspended path whose queue is due to be measured.
  std::optional<PathId> take_scout(Instant now) {
    if (now >= next_scout_at_) return scout_suspended_path(now);
    return spares_.empty() || is_hashed_ ? std::nullopt : chooser_->take_scout();
  }

  // Returns whether the sample has had its path suspended.
  bool learn(const PathSample& sample, Instant now);

  // Packets sent well after one on this path have arrived, and it has not. A very slow link shows
  // in this way long before any delay is measured through it.
  void suspend(PathId path, Instant now);

  // Where switches hash, nobody will find out what is wrong with a path that has lost a packet. So
  // it goes to the back of the spares, and the first of those takes its place.
  void replace(PathId path, Instant now);

  // `mean_delay` is that of all paths to the packet's destination. Returns whether the path has
  // now been all but left.
  bool learn_drop(PathId path, Duration mean_delay, bool all_are_long, Instant now);
  void learn_of_overflow(Link link);
  void count_loss(PathId path) { ++lost_packets_[path]; }
  Duration queueing_delay(PathId path) const { return states_[path].delay; }

  // How much longer a path takes than the others when all are empty, since cables differ. It is
  // learnt from references, and has no drift in it, so it serves every host of the leaf for good.
  Duration extra_length(PathId path) const { return states_[path].extra_length; }
  void correct_length(PathId path, Duration error);

  std::vector<PathReport> report() const;
  std::optional<TroubledPeer> report_trouble(HostId peer, Instant now) const;  // If it is hashed.
  void list_troubled(std::vector<TroubledPath>& troubled) const;

  void prefetch(Prefetcher& prefetcher) const;

  // What learn() will need.
  void prefetch_state(PathId path) const {
    if (!states_.has_room_for(path)) return;
    fetch_ahead(&states_[path], sizeof(State));
    chooser_->prefetch_state(path);
  }

 private:
  void prefetch_next_paths(Prefetcher& prefetcher) const;
  void prefetch_their_states(Prefetcher& prefetcher) const;
  const PathId& next_for_control() const {
    return for_control_[mix(control_turn_ + 1) % for_control_.size()];
  }

  struct State {
    Duration delay{};
    Duration extra_length{};
    Path path;
    uint16_t references = 0;
    Condition condition : 4 = Condition::kHealthy;  // The worst of its links'.
    uint8_t earlier_passes : 4 = 0;  // Of the path checks before the latest, without a break.
    bool passed : 1 = false;         // The latest.
    bool exists : 1 = false;
    bool drained : 1 = false;
    bool in_doubt : 1 = false;
    bool proven : 1 = false;
    bool suspended : 1 = false;
    bool set_aside : 1 = false;
  };
  static_assert(sizeof(State) == 32, "a large simulation has 200 million of these");

  struct Suspension {
    Instant since;
    Instant scout_at;
  };

  // Only paths of the best tier that there is are used. So nothing ever takes away the last path.
  enum class Tier : uint8_t {
    kGood,
    kSuspended,
    kInDoubt,
    kDrained,
    kProven,
    kTooSlow,
    kLossy,
    kBlackholed,
    kSetAside
  };
  Tier tier_of(PathId path) const;

  std::optional<PathId> scout_suspended_path(Instant now);
  std::optional<PathId> take_turn_of_retries();
  std::optional<Silence> silence_of(PathId path) const;
  uint32_t lost_packets_of(PathId path) const;
  PathStatus status_of(PathId path) const;
  void remove_drift();
  void select();
  void select_for_control(const std::vector<PathId>& usable);

  const Tuning& tuning_;
  const Timing& timing_;
  size_t most_in_use_;
  bool is_hashed_;  // Its spares are then too many to be measured.
  std::unique_ptr<PathChooser> chooser_;
  SampleLine samples_;

  ByPath<State> states_;
  std::map<PathId, uint32_t> lost_packets_;
  RecentLosses losses_;  // Of all paths together, if they are hashed.
  std::map<PathId, Silence> silences_;
  std::map<PathId, Suspension> suspensions_;  // The latest of each path that has had one.
  std::vector<PathId> order_;
  std::vector<PathId> in_use_;
  std::vector<PathId> spares_;
  std::vector<PathId> for_control_;
  Duration drift_{};  // The sum of the corrections of lengths that have not been taken back.
  double fair_share_ = 1;
  uint32_t selection_ = 0;
  uint32_t last_check_ = 0;
  bool has_set_aside_ = false;
  Instant next_scout_at_ = kNever;

  uint32_t control_turn_;
  uint32_t reference_turn_;
  uint32_t spare_turn_ = 0;
  uint32_t retry_turn_ = 0;
};

}  // namespace weft
