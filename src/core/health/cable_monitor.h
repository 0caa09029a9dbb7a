#pragma once

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "core/health/loss_detector.h"
#include "core/health/rate_meter.h"
#include "core/settings/settings.h"
#include "core/wire/health_messages.h"

namespace weft {

// The state machine of one cable's two links, on the host that is testing them.
//
//     healthy --loss report--> suspect --probes lost or slow--> failed
//        ^  ^                   |                              |  ^
//        |  +--probes return----+                   this host's turn  trouble
//        |                                                     v  |
//        +------------------no trouble for long---------- on probation
//
// The link table says whether a link is failed, since all hosts must agree on that. A link is
// suspect while it has credit, which loss reports buy, or while its evidence is alarming.
class CableMonitor {
 public:
  // How soon the next probe is wanted.
  enum class Haste : uint8_t { kNone, kRoutine, kSoon, kUrgent };

  CableMonitor(const Settings& settings, const Timing& timing, const FabricMap& map,
               const LinkTable& links, Random& random, Link up, Instant now);
  CableMonitor(const CableMonitor&) = delete;
  CableMonitor& operator=(const CableMonitor&) = delete;

  void suspect(const LossReport& report, Instant now);
  void limit_to_patrol();  // For a test that has just been made.
  void start_probation(Instant now);

  // Another link's failure explains the loss reports so far.
  void drop_credit();

  // Takes in a link's new state, and returns whether the evidence so far still serves. It does when
  // the first of the two has failed.
  bool outlive(const LinkState& state);

  // Forgets what probes have shown.
  void restart(Instant now);

  // Whether full-size probes have crossed the link since `time`, with no cause for alarm.
  bool has_cleared(Link link, Instant time) const;
  bool is_control_alarming() const;
  bool is_passing_probation() const;

  Haste haste(Instant now) const;
  bool is_mid_train() const { return rate_ && rate_->is_mid_train(); }
  Packet next_probe(Instant now);
  void probe_returned(const Packet& probe, Instant arrived_at, Instant now);

  // In full-size probes.
  double in_flight() const;

  Instant deadline(Instant now) const;
  void expire(Instant now);

  // New states for the links, if the evidence calls for any.
  std::vector<LinkState> take_findings(Instant now);

  // Whether it has nothing to do, and nothing worth remembering.
  bool is_over(Instant now) const;

 private:
  using Direction = Loops::Kind;
  enum Size : uint8_t { kSmall, kFull };

  Link link_of(Direction direction) const { return direction == Loops::kUp ? up_ : up_.reversed(); }
  bool is_reverse_sound(Direction direction) const {
    return !states_[Loops::reverse_of(direction)].failed();
  }
  bool is_whole() const { return !states_[0].failed() && !states_[1].failed(); }
  bool is_gray() const {
    return states_[0].condition == Condition::kGray || states_[1].condition == Condition::kGray;
  }
  // If so, small probes can judge the cable for a thirtieth of the cost.
  bool is_loss_of_any_size() const {
    return is_whole() && losses_[kSmall].accounts_for(losses_[kFull]);
  }
  Duration overdue_after() const { return timing_.probe_return + 2 * lateness_; }
  Haste haste_of(Size size, Instant now) const;
  bool wants_small_probes() const;
  bool wants_full_probes(Instant now) const;
  int small_per_full() const;
  bool is_alarming(Size size) const;
  void start_rate_test(Instant now);
  void weigh_data(Direction direction, int losses, Instant now);
  bool loses_data(Direction direction, Size size, Instant now) const;

  std::optional<LinkState> find_loss(Direction direction, Instant now) const;
  std::optional<LinkState> find_rate(Direction direction) const;
  bool may_recover(Direction direction) const;
  bool has_recovered(Direction direction, Instant now) const;
  bool have_losses_stood(size_t directions, Instant now);

  const Settings& settings_;
  const Timing& timing_;
  NodeId self_;
  Random& random_;
  Link up_;
  size_t witnesses_of_gray_;
  bool was_spine_out_;
  Loops loops_;
  std::array<LinkState, 2> states_;  // By direction.

  std::vector<LossDetector> losses_;  // By size.
  std::optional<RateMeter> rate_;
  Instant rate_tested_at_ = Instant::min();
  int credit_ = 0;  // In routine full-size probes. Small ones go along with them.
  int small_in_a_row_ = 0;
  bool is_only_patrol_ = false;
  int screening_ = 0;    // Small probes that go in haste, since most faults show in the first few.
  Duration lateness_{};  // The longest that a probe has taken, if one was wrongly given up.

  // What loss reports have said, by direction.
  struct Reports {
    int count = 0;
    std::set<NodeId> far_leaves;
    LossEvidence evidence;
    Instant weighed_at;
    Instant heavy_since = kNever;
  };
  std::array<Reports, 2> reports_;

  Instant suspected_at_ = Instant::min();
  Instant pursued_at_ = Instant::min();
  Instant probation_since_ = kNever;
  Instant probation_failed_at_ = Instant::min();
  Instant losses_stand_at_ = kNever;
  size_t directions_waiting_ = 0;
  bool is_second_opinion_ = false;
  Instant active_at_;
};

}  // namespace weft
