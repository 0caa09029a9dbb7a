#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// No host sends data over a link that has failed, if it has a sound path to use instead.
//
// The promise allows 5 ms, which at the target is 500 round trips and longer than most runs here.
// So this asks for more: at once for a host that has been told, or that has started when all
// others knew, and 20 round trips for any other that the news could reach. One that a
// fault kept from the news has the whole 500, counted from that fault's end.
class Reaction final : public Checker {
 public:
  explicit Reaction(RunState& state) : Checker("reaction", state) {}

  void node_started(NodeId node, Instant now) override {
    if (!node.is_host()) return;
    std::erase(dead_, node);
    starts_[node] = {now, known_to_all_but(node)};
  }

  void node_killed(NodeId node, Instant) override {
    views_.erase(node);
    if (node.is_host()) dead_.push_back(node);
  }

  void link_changed(NodeId node, const LinkState& state, Instant) override {
    if (node.is_host()) views_[node][state.link] = state.failed();
  }

  void link_judged(NodeId prober, const LinkState& state, Instant now) override {
    if (state.failed()) {
      failures_.try_emplace(state.link, Failure{prober, now});
    } else {
      failures_.erase(state.link);
    }
  }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
    if (state_.is_recovery_phase && !std::exchange(is_cabling_settled_, true)) read_views_afresh();
    if (!link.from.is_host() || !packet.carries_application_bytes()) return true;
    const NodeId spine = packet.segments.nodes[1];
    if (!spine.is_spine() || failures_.empty()) return true;
    const NodeId far_leaf = packet.segments.nodes[2];
    for (const Link used : {Link{link.to, spine}, Link{spine, far_leaf}}) {
      if (has_lacked(used, now)) continue;
      const bool was_told = views_[link.from][used];
      if (!was_told && !should_know(link.from, used, now)) continue;
      if (!knows_a_healthy_path(link, far_leaf, used, now)) continue;
      report_violation(
          "{} sent data over {}, which {}", link.from.name(), used.name(),
          was_told ? "it knows to have failed" : "was found to have failed long before");
    }
    return true;
  }

 private:
  static constexpr int kRoundTripsOfAsking = 10;
  static constexpr int kRoundTripsOfNews = 20;
  static constexpr int kRoundTripsPromised = 500;

  struct Failure {
    NodeId prober;
    Instant judged_at;
  };

  struct Start {
    Instant at;
    std::vector<Link> known_to_others;
  };

  bool should_know(NodeId host, Link link, Instant now) const {
    const auto failure = failures_.find(link);
    if (failure == failures_.end() || !is_known_to_a_host(host, link)) return false;
    return could_have_asked(host, link, failure->second, now) ||
           could_have_been_told(host, link, failure->second, now);
  }

  // A host that starts must ask before it sends. Only after ten round trips may it carry on without
  // an answer, and a neighbour's answer takes nothing but their leaf.
  bool could_have_asked(NodeId host, Link link, const Failure& failure, Instant now) const {
    const Start& start = starts_.at(host);
    if (failure.judged_at >= start.at || std::ranges::count(start.known_to_others, link) == 0) {
      return false;
    }
    const Plan& plan = state_.plan;
    return now < start.at + kRoundTripsOfAsking * plan.round_trip ||
           (plan.shape().hosts_per_leaf > 1 && !was_troubled(leaf_of(host, link), start.at, now));
  }

  // News travels through the spared spine, from the prober's leaf to this host's. Faults on any
  // other leaf are no excuse.
  bool could_have_been_told(NodeId host, Link link, const Failure& failure, Instant now) const {
    const Plan& plan = state_.plan;
    // It waits behind data at a slow relay and at this host, whose rings data may fill by half.
    // That is no excuse for going beyond the promised 5 ms.
    const SimulatedDriver& driver = plan.scenario.delays.driver;
    const Duration in_rings = driver.receive_ring * driver.receive_cost;
    Duration news = kRoundTripsOfNews * plan.round_trip;
    if (driver.is_slow(plan.scenario.settings)) {
      news = std::max(news, std::min<Duration>(news + in_rings, 5ms));
    }
    if (!plan.spared_spine || now < failure.judged_at + news) return false;
    const Instant since = std::max(failure.judged_at, now - kRoundTripsPromised * plan.round_trip);
    // News passes neither to nor from a host that the cabling lacks.
    const auto is_always_cabled = [&](NodeId end) {
      return !has_lacked({end, leaf_of(end, link)}, since);
    };
    return is_always_cabled(host) && is_always_cabled(failure.prober) &&
           !was_troubled(leaf_of(host, link), since, now) &&
           !was_troubled(leaf_of(failure.prober, link), since, now);
  }

  // Whether a fault has hit this leaf, one of its hosts or one of their cables between these times.
  bool was_troubled(NodeId leaf, Instant from, Instant until) const {
    return std::ranges::any_of(state_.plan.scenario.faults, [&](const Fault& fault) {
      if (fault.until <= from - state_.origin || fault.at > until - state_.origin) return false;
      if (!fault.is_on_link()) {
        return fault.node == leaf ||
               (fault.node.is_host() && state_.plan.shape().contains(Link{fault.node, leaf}));
      }
      const Link link = fault.links.front();
      return link.touches_host() && (link.from == leaf || link.to == leaf);
    });
  }

  bool has_lacked(Link link, Instant since) const {
    return state_.has_lacked(link, since - state_.origin);
  }

  // A host forgets, without a word, what it knew of a link that its cabling lacks. So of links that
  // have come back, only what hosts still hold counts, and the verdicts from now on.
  void read_views_afresh() {
    const auto was_away = [this](const auto& entry) {
      return state_.plan.has_lacked(entry.first, state_.now());
    };
    std::erase_if(failures_, was_away);
    for (auto& [host, view] : views_) {
      std::erase_if(view, was_away);
      const auto* machine = state_.fabric.host(host.index()).machine();
      if (machine == nullptr) continue;
      for (const LinkState& state : machine->link_states()) {
        view.try_emplace(state.link, state.failed());
      }
    }
  }

  NodeId leaf_of(NodeId host, Link in_its_plane) const {
    return state_.plan.shape().neighbour(host, state_.plan.shape().plane_of(in_its_plane));
  }

  std::vector<Link> known_to_all_but(NodeId newcomer) {
    std::vector<Link> links;
    for (const auto& [link, failure] : failures_) {
      bool is_known = true;
      for (HostId index = 0; index < state_.plan.shape().hosts(); ++index) {
        const NodeId host = NodeId::host(index);
        is_known &= host == newcomer || std::ranges::count(dead_, host) > 0 || views_[host][link];
      }
      if (is_known) links.push_back(link);
    }
    return links;
  }

  bool is_known_to_a_host(NodeId other_than, Link link) const {
    return std::ranges::any_of(views_, [&](const auto& view) {
      const auto known = view.second.find(link);
      return view.first != other_than && known != view.second.end() && known->second;
    });
  }

  // A short delay leaves a link fit for data.
  bool is_broken_for_good(Link link) const {
    return std::ranges::any_of(state_.plan.scenario.faults, [&](const Fault& fault) {
      return fault.until == kForever &&
             (harms(fault, link) || slows(fault, link) || holds_back(state_.plan, fault, link));
    });
  }

  bool is_blackholed_for_good(Link link) const {
    return std::ranges::any_of(state_.plan.scenario.faults, [&](const Fault& fault) {
      return fault.kind == FaultKind::kBlackhole && fault.until == kForever &&
             fault.at <= state_.now() && harms(fault, link);
    });
  }

  // Whether a link that probes have not convicted is nevertheless no way round `used`. No full data
  // packet will cross it again, or it is broken for good while `used` is the survivor's and sound.
  bool is_no_way_round(Link link, Link used) const {
    const Plan& plan = state_.plan;
    if (!plan.survivor) return false;
    if (is_blackholed_for_good(link)) return true;
    if (state_.now() <= plan.faults_end) return false;
    const NodeId survivor = NodeId::spine(plan.survivor->spine);
    return (used.from == survivor || used.to == survivor) && is_broken_for_good(link);
  }

  bool knows_a_healthy_path(Link own_cable, NodeId far_leaf, Link used, Instant now) {
    std::map<Link, bool>& has_failed = views_[own_cable.from];
    const Shape& shape = state_.plan.shape();
    for (int index = 0; index < shape.spines; ++index) {
      const NodeId spine = NodeId::spine(shape.spine_at(shape.plane_of(own_cable), index));
      const Link up{own_cable.to, spine};
      const Link down{spine, far_leaf};
      if (has_failed[up] || has_failed[down]) continue;
      if (has_lacked(up, now) || has_lacked(down, now)) continue;
      if (is_no_way_round(up, used) || is_no_way_round(down, used)) continue;
      if (!failures_.contains(up) && !failures_.contains(down)) return true;
    }
    return false;
  }

  std::map<NodeId, std::map<Link, bool>> views_;  // What each host has been told has failed.
  std::map<Link, Failure> failures_;
  std::map<NodeId, Start> starts_;  // The latest of each host.
  std::vector<NodeId> dead_;
  bool is_cabling_settled_ = false;
};

}  // namespace

std::unique_ptr<Checker> check_reaction(RunState& state) {
  return std::make_unique<Reaction>(state);
}

}  // namespace weft::soak
