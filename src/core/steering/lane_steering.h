#pragma once

#include <string>

#include "core/health/host_cable_meter.h"
#include "core/steering/path_table.h"

namespace weft {

// What one lane's transport needs of steering in one plane: paths of its own, and somewhere to
// report how they have fared. A host's lanes pool their reports, and the plane's Steering acts on
// them all.
class LaneSteering {
 public:
  virtual ~LaneSteering() = default;

  virtual PathTable& paths() = 0;
  virtual double own_cable_share() const = 0;  // Of its nominal rate.
  virtual bool has_caught_up() const = 0;
  virtual std::string explain_cut(HostId peer, bool own_cable_works) const = 0;
  virtual bool is_held_to_be_deaf(HostId peer) const = 0;  // Its cable is blackholed.
  virtual bool is_held_to_be_mute(HostId host) const = 0;  // Likewise, in the other direction.

  // Whether the verdict on this host's way out is later than that on the way into `peer`. Both
  // links must have failed.
  virtual bool has_own_cable_failed_after(HostId peer) const = 0;

  // A data packet has vanished on this path, and congestion does not explain it.
  virtual void report_loss(HostId destination, PathId path, Instant now) = 0;

  // The same where a full queue does explain it, but may be hiding a fault.
  virtual void report_drop(HostId destination, PathId path, Instant now) = 0;

  // The path drops so much more than the others that it has been all but left.
  virtual void report_overflow(HostId destination, PathId path, Instant now) = 0;

  // The destination answers, by this path too, but has long had none of a stream's data.
  virtual void report_stall(HostId destination, PathId path, Instant now) = 0;

  // An acknowledgement has vanished on its way here.
  virtual void report_lost_ack(HostId from, PathId path, Instant now) = 0;

  // A control packet on this path had no answer, which is more often the other host's doing.
  virtual void report_unanswered(HostId destination, PathId path, Instant now) = 0;

  // The path has been suspended, or has lost a packet among long delays. Congestion is the likely
  // cause, but it may hide a slow or faulty link.
  virtual void report_delay(HostId destination, PathId path, Instant now) = 0;

  // Traffic earns the routine checks, so that they keep in proportion to it.
  virtual void count_traffic(HostCableMeter::Direction direction, Instant now) = 0;
};

}  // namespace weft
