#pragma once

#include <array>
#include <set>
#include <vector>

#include "core/base/ring.h"
#include "core/health/fabric_map.h"
#include "core/health/loss_evidence.h"

namespace weft {

// A stream of probes of one size, taking a cable's loops in turn, and what their fates show.
// Probes travel in the priority class, where data does not reach, so a loss among short delays is a
// fault.
class LossDetector {
 public:
  using Direction = Loops::Kind;

  // A thrifty test sends probes round the control and the detours only after a loss.
  LossDetector(const Loops& loops, const Timing& timing, int length, bool is_thrifty, uint64_t id,
               Instant now);

  uint64_t id() const { return id_; }
  int length() const { return length_; }
  size_t in_flight() const { return in_flight_; }

  Packet next_probe(NodeId self, Instant now);

  // Returns false if the probe had been counted as lost: the evidence is then worthless.
  bool probe_returned(uint64_t number, Instant now);

  // Counts the probes that have returned, and as lost those that were sent by `overdue`.
  void count(Instant overdue, Instant now);
  Instant oldest_sent_at() const { return probes_.empty() ? kNever : probes_.front().sent_at; }

  // Worth probing in haste.
  bool is_alarming(Direction direction, bool reverse_is_sound) const;

  // With `loses_data`, how much is lost is known already, and probes need only show where.
  bool has_failed(Direction direction, bool reverse_is_sound, bool loses_data, Instant now) const;

  // Loses probes, at whatever rate. `has_witnesses` says that lost data points to this cable alone.
  bool is_gray(bool has_witnesses) const;

  // For a probation. The first is proof that it loses too much to come back.
  bool is_troubled(Direction direction, bool reverse_is_sound) const;
  bool is_sound_since(Direction direction, Instant time) const;

  // When the latest probe left that is known to have crossed this direction.
  Instant crossed_at(Direction direction) const {
    return std::max(returned_sent_at_[direction], returned_sent_at_[Loops::kCable]);
  }

  // Whether the cable is carrying probes, so that no switch on it can merely be stalled.
  bool is_flowing() const { return evidence_[Loops::kCable].lost_in_a_row() == 0; }
  // Whether a loop has lately lost enough that more probes could well convict the cable, or not yet
  // carried enough to rule out `data_loss`.
  bool may_fail(Loops::Kind loop, double data_loss, bool is_known_gray) const;
  // Whether it has carried many probes, and lost too few to fail.
  bool is_mild() const;
  // Whether this cable loses so often that `other`, a test with larger probes, shows nothing new.
  bool accounts_for(const LossDetector& other) const;
  bool has_lost_lately() const { return evidence_[Loops::kCable].has_lost_lately(); }
  bool has_met_burst() const { return has_met_burst_; }
  bool has_outlived_burst() const { return has_outlived_burst_; }
  // Whether the control has lost everything for a time, and has since been returning again.
  bool has_outlived_outage() const;
  bool is_control_alarming() const { return evidence_[Loops::kControl].is_troubled(); }
  int sent_in_all() const { return sent_in_all_; }
  int lost_in_all() const { return lost_in_all_; }
  double loss_in_all() const { return static_cast<double>(lost_in_all_) / sent_in_all_; }
  double loss(Direction direction) const;

 private:
  struct Probe {
    Instant sent_at;
    Loops::Kind loop;
    uint8_t route;
    bool has_control = false;  // Whether the control was being probed alongside.
    bool has_returned = false;
  };

  // A detour crosses other cables too. One that loses is set aside, so probes gather on any that is
  // sound. Only when all have lost is it shown that the direction which they share is at fault.
  struct Detours {
    std::vector<uint8_t> unspoilt;
    size_t turn = 0;
    Instant all_lost_at = Instant::min();
  };

  double break_even() const { return length_ > 0 ? LossEvidence::kQuick : LossEvidence::kStrict; }
  bool is_in_use(Loops::Kind loop) const;
  bool has_detours() const { return !loops_.routes[Loops::kUp].empty(); }
  bool beats_control(int lost, int lost_by_control) const;
  void count(const Probe& probe, Instant now);
  void count_detour(const Probe& probe, Instant now);
  bool is_located(Direction direction, bool reverse_is_sound, Instant fresh) const;
  bool has_lost_widely(Direction direction) const;
  size_t detours_in_use(Direction direction) const;
  void restore_detours(Direction direction);

  const Loops& loops_;
  const Timing& timing_;
  int length_;
  bool is_thrifty_;
  uint64_t id_;

  Ring<Probe> probes_;  // Not yet counted. The first has the number `counted_`.
  uint64_t counted_ = 0;
  size_t in_flight_ = 0;
  std::set<uint64_t> given_up_;
  int turn_ = 0;

  std::array<LossEvidence, Loops::kKinds> evidence_;
  std::array<Instant, Loops::kKinds> returned_sent_at_;
  std::array<Detours, 2> detours_;
  int sent_in_all_ = 0;  // These two on the cable's own loop.
  int lost_in_all_ = 0;
  int lost_by_control_ = 0;
  bool has_met_outage_ = false;
  bool has_met_burst_ = false;
  bool has_outlived_burst_ = false;
  Duration quickest_ = Duration::max();  // Of the returns on the cable's own loop.
  Duration slowest_{};
  uint64_t furthest_return_ = 0;            // Its number, on the cable's own loop.
  Instant overflowed_at_ = Instant::min();  // When one last came through a full queue.
};

}  // namespace weft
