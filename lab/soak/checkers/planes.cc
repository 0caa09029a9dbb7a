#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// While two hosts have a plane that no fault has touched, no data goes between them over a link
// that its sender knows to have failed, and what a plane has lost is not as a rule sent by it
// again.
class ChoiceOfPlanes final : public Checker {
 public:
  explicit ChoiceOfPlanes(RunState& state) : Checker("choice of planes", state) {
    const Shape& shape = state.plan.shape();
    for (int plane = 0; plane < shape.planes; ++plane) untouched_.insert(plane);
    for (const Fault& fault : state.plan.scenario.faults) {
      for (const Link link : fault.directions(shape)) untouched_.erase(shape.plane_of(link));
    }
  }

  void node_killed(NodeId node, Instant) override { failed_.erase(node); }

  void link_changed(NodeId node, const LinkState& state, Instant) override {
    failed_[node].erase(state.link);
    if (state.failed()) failed_[node].insert(state.link);
  }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant) override {
    const Shape& shape = state_.plan.shape();
    if (shape.planes == 1 || !link.from.is_host() || !packet.carries_application_bytes()) {
      return true;
    }
    if (untouched_.empty()) return true;

    NodeId from = link.from;
    for (const NodeId to : packet.segments.nodes) {
      const Link used{std::exchange(from, to), to};
      if (!failed_[link.from].contains(used)) continue;
      report_violation("{} sent data over {}, which it knows to have failed", link.from.name(),
                       used.name());
    }

    const int plane = shape.plane_of(link);
    const auto [last, is_new] = planes_.try_emplace({packet.stream_id, packet.offset}, plane);
    const int lost_in = std::exchange(last->second, plane);
    if (is_new || untouched_.contains(lost_in)) return true;
    repeats_in_place_ = lost_in == plane ? repeats_in_place_ + 1 : 0;
    if (repeats_in_place_ > kMostRepeatsInPlace) {
      report_violation("{} repeats in a row went by the plane that had lost them",
                       repeats_in_place_);
    }
    return true;
  }

 private:
  // A few may, while the other planes' windows are closed.
  static constexpr int kMostRepeatsInPlace = 24;

  std::set<int> untouched_;
  std::map<NodeId, std::set<Link>> failed_;              // As each host has been told.
  std::map<std::pair<uint64_t, uint64_t>, int> planes_;  // Of each slot's latest packet.
  int repeats_in_place_ = 0;
};

}  // namespace

std::unique_ptr<Checker> check_choice_of_planes(RunState& state) {
  return std::make_unique<ChoiceOfPlanes>(state);
}

}  // namespace weft::soak
