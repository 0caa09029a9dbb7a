#pragma once

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "core/health/link_phase.h"
#include "core/health/loss_detector.h"
#include "core/health/probe_budget.h"
#include "core/health/rate_meter.h"
#include "core/health/reported_loss.h"
#include "core/settings/settings.h"

namespace weft {

// Decides which probes go through one cable, and what they say of its two links. Small probes find
// most faults, at a thirtieth of the cost; full-size ones find bit errors and wrong MTUs.
class CableMonitor {
 public:
  CableMonitor(const Settings& settings, const Timing& timing, const FabricMap& map,
               const LinkTable& links, Random& random, Link up, Instant now);
  CableMonitor(const CableMonitor&) = delete;
  CableMonitor& operator=(const CableMonitor&) = delete;

  // A few probes round each loop. Hosts check without cause, so this must cost next to nothing.
  void check(Instant now);
  void receive(const LossReport& report, Instant now);
  void start_probation(Instant now);

  // Takes in a link's new state, and returns whether the evidence so far still serves. It does when
  // the first of the two has failed.
  bool follow(const LinkState& state, Instant now);

  // Forgets what probes have shown against the cable. A probation keeps what it has earned.
  void restart(Instant now);

  // Whether a full-size probe has crossed the link since `time`, with no cause for alarm.
  bool has_cleared(Link link, Instant time) const;
  bool is_control_troubled() const;

  // The monitor of the host's own cable is a control for all the others.
  Instant probe_lost_at() const { return detectors_[kSmall].evidence(Loops::kCable).lost_at(); }
  void note_own_loss(Instant at) { own_loss_at_ = std::max(own_loss_at_, at); }
  void note_own_cable_failed(Instant now) { own_failed_at_ = now; }

  // No probe returns, and the verdict only waits for late ones.
  bool is_silent() const;

  // The latest probes to this host's leaf and back have been lost, the last after `time`.
  bool has_lost_leaf_since(Instant time) const;

  // Of the host's own cable: when anything last crossed it both ways, and any other of its cables.
  void note_answers(Instant at, Instant by_other_port_at) {
    answered_at_ = at;
    other_port_answered_at_ = by_other_port_at;
  }

  ProbeRate rate(Instant now) const;

  // Even at the fast rate, full-size probes need no more than one part in so many of the link.
  int least_cost_of_full(Instant now) const;

  bool is_on_probation() const { return is_in(LinkPhase::kProbation); }
  bool is_mid_train() const { return meter_ && meter_->is_mid_train(); }
  bool may_be_slow() const { return meter_ && meter_->may_be_slow(); }
  Packet next_probe(Instant now);
  void probe_returned(const Packet& probe, Instant arrived_at, Instant now);

  // In full-size probes.
  double in_flight() const;

  Instant deadline(Instant now) const;

  // Gives up the probes that are overdue, and returns the new states that the evidence calls for.
  std::vector<LinkState> advance(Instant now);

  // What harms one direction of a cable often harms both, and probes may need longer to prove that
  // than data may stay on a failed cable. So if the reverse of a lossy link has lost data that no
  // other link explains, it is tested at once, and is put in doubt if time runs out. Returns a
  // change of that doubt, if one is due.
  struct Doubt {
    Link link;
    bool is_in_doubt;
  };
  std::optional<Doubt> review_doubt(Instant now);

  // For how long a lossy link passed its probes before a burst ended its probation. Hosts try again
  // and again, so one of them would find a lull that is long enough, unless it is many times that.
  struct Lull {
    Link link;
    Duration length;
  };
  std::optional<Lull> take_lull() { return std::exchange(lull_, std::nullopt); }

  // Whether it has nothing to do, and nothing worth remembering.
  bool is_over(Instant now) const;

 private:
  using Direction = Loops::Kind;
  enum Size : uint8_t { kSmall, kFull };

  // Where data has shown how much is lost, so many lost probes, on as many detours, locate it.
  static constexpr int kToLocate = 4;

  // Heavy bit errors take some small probes too, but fewer than this.
  static constexpr double kFaintLoss = 0.002;

  struct OneWay {
    LinkState state;
    LinkPhase phase = LinkPhase::kHealthy;
    Instant since;                          // When the phase began.
    Instant retracted_at = Instant::min();  // When a confirmation last ended without a verdict.
    ReportedLoss reported;
    bool awaits_loss = false;  // Its verdict does, while it is being confirmed.

    // When the probation began that has ended for lost probes, which may yet return.
    std::optional<Instant> ended_probation_since;
  };

  // Of the direction whose reverse has been found lossy.
  struct ReverseTest {
    Direction direction;
    Size size;             // That found the reverse.
    Instant losses_since;  // Older reports are no cause for a doubt.
    Instant doubt_at;      // Never, once it is in doubt.
    Instant lasts_until;   // At least, however many probes return.
    int probes_left;
    int losses_before;  // Of data, as reported when it began.
    bool is_resting =
        false;  // They would have cleared it, so it asks for none until it is in doubt.
  };
  enum class LostData : uint8_t { kNone, kExplained, kUnexplained };

  Direction direction_of(Link link) const { return link == up_ ? Loops::kUp : Loops::kDown; }
  const OneWay& reverse_of(Direction direction) const {
    return links_[Loops::reverse_of(direction)];
  }
  bool is_in(LinkPhase phase) const { return links_[0].phase == phase || links_[1].phase == phase; }
  bool is_marked(Condition condition) const {
    return links_[0].state.condition == condition || links_[1].state.condition == condition;
  }
  bool is_whole() const { return !links_[0].state.failed() && !links_[1].state.failed(); }
  Duration overdue_after() const { return timing_.probe_return + 2 * lateness_; }
  // Probes are given up by the configured round trip if the measured one is shorter.
  Duration round_trips(int count) const { return count * timing_.probe_return / 3; }
  Duration patience() const { return timing_.verdict_wait(); }
  Instant fresh_since(Instant now) const;
  void apply(Direction direction, LinkEvent event, Instant now);
  void measure_rate(Instant now);
  void test_reverse_of(Direction lossy, Instant now);
  LostData data_lost_in(const ReverseTest& test) const;
  bool is_testing_reverse() const;
  void count_probes(Instant now);
  std::vector<LinkState> judge_losses(Instant now);
  std::vector<LinkState> judge_probation(Instant now);

  // Which probes to send.
  Loops::Kind telling_loop(Direction direction) const;
  int fewest_detours(Direction direction) const;
  bool is_clearing_by_detours() const;
  bool is_cleared_by_own_loop(Direction direction, Size size) const;
  double expected_loss(Direction direction, Instant now) const;
  bool expects_loss(Instant now) const;
  bool small_may_be_lucky(Direction direction) const;
  bool small_probes_explain(double least) const;
  bool is_undecided(Size size, Instant now) const;
  ProbeRate rate_of(Size size, Instant now) const;
  int small_per_full() const;
  LossDetector::LoopSet loops_for(Size size, Instant now) const;

  // What they show.
  struct Proof {
    bool of_cable = false;      // The loss is heavy, and not that of the prober's own cable.
    bool of_direction = false;  // It is in this direction.
  };
  bool is_repeated_burst(Direction direction, Size size) const;
  Proof proof_against(Direction direction, Size size, Instant now) const;
  bool is_gray(Direction direction, Size size, Instant now) const;
  std::optional<LinkState> find_loss(Direction direction, Instant now) const;
  bool has_measured_in_probation(Direction direction) const;
  std::optional<LinkState> find_rate(Direction direction) const;
  bool may_be_own_loss(Direction direction) const;
  Instant confirmed_at() const;
  bool has_relapsed(Direction direction) const;
  bool has_recovered(Direction direction, Instant now) const;

  const Settings& settings_;
  const Timing& timing_;
  const FabricMap& map_;
  Random& random_;
  Link up_;
  Loops loops_;
  std::array<OneWay, 2> links_;  // By direction.

  std::vector<LossDetector> detectors_;  // By size.
  std::optional<ReverseTest> reverse_test_;
  std::optional<Lull> lull_;
  std::optional<RateMeter> meter_;
  Instant measured_at_ = Instant::min();
  int small_owed_ = 0;  // They go fast, since most faults show in the first few.
  int full_owed_ = 0;   // They go at the routine rate, and small ones along with them.
  int small_in_a_row_ = 0;
  Duration lateness_{};  // The longest that a probe has taken, if one was wrongly given up.
  Instant lost_at_;      // The last time that data or a probe was.
  Instant own_loss_at_ = Instant::min();
  Instant own_failed_at_ = Instant::min();
  Instant answered_at_ = Instant::min();
  Instant other_port_answered_at_ = Instant::min();
  Instant active_at_;
};

}  // namespace weft
