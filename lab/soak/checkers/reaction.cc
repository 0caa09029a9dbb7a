#include <algorithm>
#include <map>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// No host sends data over a link that has failed, if it has a sound path to use instead.
//
// The promise allows 5 ms, which at the target is 500 round trips and longer than most runs here.
// So this asks for more: at once for a host that has been told, and 20 round trips for any other
// that could have been.
class Reaction final : public Checker {
 public:
  explicit Reaction(RunState& state) : Checker("reaction", state) {}

  void node_killed(NodeId node, Instant) override { views_.erase(node); }

  void link_changed(NodeId node, const LinkState& state, Instant) override {
    if (node.is_host()) views_[node][state.link] = state.failed();
  }

  void link_judged(NodeId, const LinkState& state, Instant now) override {
    if (state.failed()) {
      failed_since_.try_emplace(state.link, now);
    } else {
      failed_since_.erase(state.link);
    }
  }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
    if (!link.from.is_host() || !packet.carries_application_bytes()) return true;
    const NodeId spine = packet.segments.nodes[1];
    if (!spine.is_spine() || failed_since_.empty()) return true;
    const NodeId far_leaf = packet.segments.nodes[2];
    for (const Link used : {Link{link.to, spine}, Link{spine, far_leaf}}) {
      const bool was_told = views_[link.from][used];
      if (!was_told && !should_know(link.from, used, now)) continue;
      if (!knows_a_healthy_path(link, far_leaf)) continue;
      report_violation(
          "{} sent data over {}, which {}", link.from.name(), used.name(),
          was_told ? "it knows to have failed" : "was found to have failed long before");
    }
    return true;
  }

 private:
  bool should_know(NodeId host, Link link, Instant now) const {
    const auto failed = failed_since_.find(link);
    const Plan& plan = state_.plan;
    if (failed == failed_since_.end() || !plan.spared_spine) return false;
    if (now < failed->second + 20 * plan.round_trip) return false;

    // A notice can travel through the spared spine, unless its witness or a leaf or this host was
    // cut off. A witness that is a spine may be, by the very faults that it reports.
    const auto hinders = [&](const Fault& fault) {
      const bool is_over = fault.until < failed->second - state_.origin;
      if (is_over || state_.origin + fault.at > now) return false;
      return fault.node.is_host() || fault.node.is_leaf() ||
             (fault.is_on_link() && fault.links.front().touches_host());
    };
    return std::ranges::none_of(plan.scenario.faults, hinders) && is_known_to_a_host(host, link);
  }

  bool is_known_to_a_host(NodeId other_than, Link link) const {
    return std::ranges::any_of(views_, [&](const auto& view) {
      const auto known = view.second.find(link);
      return view.first != other_than && known != view.second.end() && known->second;
    });
  }

  bool knows_a_healthy_path(Link own_cable, NodeId far_leaf) {
    std::map<Link, bool>& has_failed = views_[own_cable.from];
    for (int index = 0; index < state_.plan.shape().spines; ++index) {
      const NodeId spine = NodeId::spine(index);
      const Link up{own_cable.to, spine};
      const Link down{spine, far_leaf};
      if (has_failed[up] || has_failed[down]) continue;
      if (!failed_since_.contains(up) && !failed_since_.contains(down)) return true;
    }
    return false;
  }

  std::map<NodeId, std::map<Link, bool>> views_;  // What each host has been told has failed.
  std::map<Link, Instant> failed_since_;
};

}  // namespace

std::unique_ptr<Checker> check_reaction(RunState& state) {
  return std::make_unique<Reaction>(state);
}

}  // namespace weft::soak
