#pragma once

#include <array>
#include <map>
#include <set>
#include <utility>

#include "core/health/prober.h"

namespace weft {

// Turns one host's signs of trouble on a path into reports about the path's links, and repeats
// each until a prober has cleared the link or it has failed. It judges nothing itself.
class LossReporter {
 public:
  enum class Sign : uint8_t {
    kDelay,          // A packet is late or unanswered, which most often has another cause.
    kExplainedLoss,  // One has vanished at a full queue, or beside a link known to be gray.
    kLoss,           // One has vanished, and nothing explains it.
  };

  LossReporter(const Timing& timing, FabricMap& map, const LinkTable& links, Prober& prober,
               Random& random)
      : timing_(timing), map_(map), links_(links), prober_(prober), random_(random) {}

  // The packet went to `peer` if `outwards`, and otherwise came from it.
  void report(Sign sign, HostId peer, PathId path, bool outwards, Instant now);

  // `peer` answers, but has long had none of this host's data.
  void report_stall(HostId peer, Instant now);

  // Tells the probers of both links, once. Many other senders will do the same.
  void report_overflow(HostId peer, PathId path, Instant now);

  void receive_answer(Link link, bool is_cleared, Instant now);

  void link_changed(const LinkState& state);

  Instant deadline() const { return deadline_; }
  void expire(Instant now);

 private:
  struct OpenReport {
    Instant trouble_at;
    Sign worst = Sign::kDelay;
    uint8_t new_losses = 0;
    bool is_loss_unheard = false;  // One has been reported, perhaps to a dead host.
    NodeId far_leaf;
    HostId near_host = 0;  // The end of the troubled path that hangs on the link's leaf.

    bool is_cleared = false;  // It is then kept until it is due, to hold further delays back.
    Instant due_at;
    int asks = 0;
    int unanswered = 0;
    int turn = 0;  // Of the prober being asked.
  };

  bool suspects_host_cables(Sign sign, PathId path);
  void suspect(Link link, Sign sign, HostId near_host, NodeId far_leaf, Instant now);

  void set_due(Link link, OpenReport& open, Instant due_at);
  void clear(Link link, OpenReport& open, Instant now);
  void close(Link link);

  // Returns whether the report is to be repeated.
  bool ask(Link link, OpenReport& open, Instant now);

  const Timing& timing_;
  FabricMap& map_;
  const LinkTable& links_;
  Prober& prober_;
  Random& random_;

  std::map<Link, OpenReport> open_;
  std::set<std::pair<Instant, Link>> by_time_;  // Hundreds may be open, and few are due at once.
  Instant deadline_ = kNever;
  Instant next_delay_at_ = Instant::min();
  std::array<PathId, 2> last_lossy_paths_ = {kNoPath, kNoPath};
  uint32_t signs_ = 0;
};

}  // namespace weft
