#pragma once

#include <map>
#include <optional>

#include "core/base/ring.h"
#include "core/health/probe.h"
#include "core/health/prober.h"
#include "core/steering/path_table.h"

namespace weft {

// Turns a host's first signs of trouble into suspicions. It rests a path that has lost a packet
// until a probe comes back along it, patrols the leaf's cables, and asks probers to try whatever
// fails these checks. It judges nothing itself.
class LossMonitor {
 public:
  LossMonitor(const Shape& shape, const Timing& timing, const LinkTable& links,
              const ProbeRoutes& routes, PathTable& paths, Prober& prober, Random& random,
              Instant now);

  // These three return whether there may be something new to send.
  //
  // An untrimmed data packet has vanished on this path.
  bool report_loss(HostId destination, SpineId spine, Instant now);
  // An acknowledgement has vanished on the way back. The way out may be sound, so nothing rests.
  bool report_lost_ack(HostId from, SpineId spine, Instant now);
  // A control packet on this path had no answer, which is more often the other host's doing.
  bool report_doubt(HostId destination, SpineId spine, Instant now);

  // Traffic earns patrols, which find faults on links that carry only acknowledgements. Returns
  // whether this packet has earned one.
  bool count_traffic() { return --packets_until_patrol_ == 0; }
  void patrol(Instant now);

  void probe_returned(const Packet& probe);
  std::optional<Packet> transmit() { return outbox_.try_pop(); }

  Instant deadline() const;
  // A host that has not caught up on the state of links makes no idle patrol.
  void expire(bool has_caught_up, Instant now);

 private:
  // A path, or with `leaf` this host's own, the cable from that leaf to the spine.
  struct Course {
    LeafId leaf;
    SpineId spine;
    auto operator<=>(const Course&) const = default;
  };

  // A lone probe along a course. A path rests for as long as it has one.
  struct Check {
    uint64_t stream_id = 0;
    int doublings = 0;  // Of the wait: one for each probe that has not come back, up to a limit.
    Instant deadline;
  };

  // Whom to ask next about a course, and when. Probers may be dead, and suspicions lost.
  struct Complaint {
    int64_t asks = 0;
    Instant last_at;
  };

  bool is_patrol(Course course) const { return course.leaf == own_leaf_; }
  bool report_loss_within_leaf(HostId destination, Instant now);
  void start_check(Course course, Instant now);
  void send_check(Course course, Check& check, Instant now);
  bool check_again(Course course, Check& check, Instant now);
  void complain(Course course, std::optional<HostId> witness, Instant now);
  void ask(HostId prober, Link link, Instant now);
  void queue(Packet packet);

  const Shape& shape_;
  const Timing& timing_;
  const LinkTable& links_;
  const ProbeRoutes& routes_;
  PathTable& paths_;
  Prober& prober_;
  Random& random_;
  HostId self_;
  LeafId own_leaf_;

  std::map<Course, Check> checks_;
  std::map<Course, Complaint> complaints_;
  int packets_until_patrol_;
  uint32_t patrol_turn_;
  Instant idle_patrol_at_;
  Ring<Packet> outbox_;
};

}  // namespace weft
