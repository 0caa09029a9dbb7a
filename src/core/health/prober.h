#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/health/probe_run.h"

namespace weft {

// Tries the links of this host's leaf: those that some host suspects, and those that have failed
// and may have healed. Every host has one, so any survivor can do the work.
class Prober {
 public:
  Prober(const Shape& shape, const Timing& timing, const ProbeRoutes& routes, LinkTable& links,
         Random& random)
      : shape_(shape), timing_(timing), routes_(routes), links_(links), random_(random) {}

  // The host to ask about a cable, on the first try and on later ones. All who suspect one cable
  // ask the same host, so it is tried once, and the work is spread over the leaf.
  static HostId responsible_for(const Shape& shape, LeafId leaf, SpineId spine, int attempt) {
    return shape.host_at(leaf, (spine + attempt) % shape.hosts_per_leaf);
  }

  void test_link(Link link, Instant now);
  void link_changed(const LinkState& state, Instant now);
  void probe_returned(const Packet& probe, Instant now);

  std::optional<Packet> transmit(Instant now);
  Instant deadline() const;
  void expire(Instant now);

 private:
  // The far end of a cable, and whether it is under probation rather than accused.
  using Case = std::pair<NodeId, bool>;

  // Of a case whose last trial overloaded a switch.
  struct Overload {
    int slowdown = 1;
    Instant forgotten_at;
  };

  // The node at the far end of a cable of this leaf, if the cable is this host's concern.
  std::optional<NodeId> far_end_of(Link link) const;
  Link outwards_to(NodeId far_end) const { return {NodeId::leaf(routes_.leaf()), far_end}; }
  bool is_under_test(Link link) const;
  bool is_held_out(NodeId far_end, Instant now) const;
  bool is_needed(SpineId spine) const;
  void start_probations(NodeId far_end);
  Case case_of(const ProbeRun& trial) const;
  int slowdown_of(const ProbeRun& trial, Instant now) const;
  int slow_down(const ProbeRun& trial, Instant now);
  bool is_stale(const ProbeRun& trial, Instant now) const;

  const Shape& shape_;
  const Timing& timing_;
  const ProbeRoutes& routes_;
  LinkTable& links_;
  Random& random_;

  std::vector<std::unique_ptr<ProbeRun>> runs_;
  std::map<NodeId, Instant> next_probation_;  // By far end, for each cable with a failed direction.
  std::map<Link, Instant> cleared_until_;
  int slowdown_ = 1;  // Of probes, since a switch said that they overload it.
  // The end of any trial lifts that. If the cable itself is slow, its next trial would then
  // fail like the last, for ever, so it keeps its own pace.
  std::map<Case, Overload> overloads_;
  int burst_left_ = 0;
  Instant next_burst_at_;
};

}  // namespace weft
