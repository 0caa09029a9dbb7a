#pragma once

#include <climits>

#include "core/settings/timing.h"

namespace weft {

// Empties a queue that stands on all the paths to one host, as BBR's periodic drain does.
//
// Windows alone let a link stay overloaded for milliseconds in two ways. One that is offered 1% too
// much takes a hundred times the target delay to reach that target. And a standing queue keeps its
// link at exactly 100%, so acknowledgements and probes overload the next link, and the queue moves
// there with no change in the delay that the sender sees. So at intervals the sender pauses for a
// little longer than the queue. That costs little, as the queue keeps the link busy meanwhile.
//
// But a pause empties the queue only if all its senders take it together. Otherwise the others use
// the room, the queue is never empty, and nothing brings them into step again. So a sender with
// enough packets in flight instead holds back those that it had in the queue, until it sees that
// empty. A hold may outlast a period, so all senders meet in it, and they all see it end.
class StandingQueue {
 public:
  void add_delay(Duration delay, const Timing& timing, Instant now, int packets = 1);

  // The queue that the sender must now wait out. Usually none.
  //
  // The link rests only if its senders pause together. They share no clock, but they see the same
  // queue appear, so each counts its periods from then. `in_flight` is the packets that it may
  // hold back: with none, it pauses.
  Duration take_if_due(const Timing& timing, int in_flight, Instant now);

  // Whether a sender with so many packets in flight must wait for an acknowledgement.
  bool holds_back(int in_flight) const { return in_flight >= most_in_flight_; }
  int room(int in_flight) const { return most_in_flight_ - in_flight; }

 private:
  static constexpr int kNoHold = INT_MAX;

  int left_by_hold(const Timing& timing, int in_flight) const;
  void hold_if_due(const Timing& timing, int in_flight, Instant now);

  Duration mean_{};
  Instant due_at_ = Instant::min();
  bool was_sure_ = false;

  Duration recent_{};  // A quicker mean, which shows when the queue has gone.
  Instant heard_at_ = Instant::min();
  Instant empty_at_ = Instant::min();  // When the queue was last seen empty, or a hold gave up.
  int most_in_flight_ = kNoHold;
  int left_by_hold_ = 0;  // What that limit falls to as the queue empties.
};

}  // namespace weft
