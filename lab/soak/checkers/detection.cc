#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A path that is held to be healthy, but swallows the recovery phase's data and always will, ends
// up with one of its links declared failed. The checker of blame sees to it that it is the right
// one. So does a link between switches that will always lose 2% or more, once it has lost some
// data.
class Detection final : public Checker {
 public:
  explicit Detection(RunState& state) : Checker("detection", state) {}

  void link_judged(NodeId, const LinkState& state, Instant) override {
    is_failed_[state.link] = state.failed();
    if (!state.failed()) return;
    losses_.erase(state.link);
    std::erase_if(deadly_, [&state](const Path& path) {
      return path.first == state.link || path.second == state.link;
    });
  }

  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant) override {
    if (!state_.is_recovery_phase || !packet.carries_application_bytes()) return true;
    if (is_beyond_probes(link, packet)) return true;
    const bool is_lost = passage.copies == 0 || passage.flipped_bit;
    if (is_lost && loses_steadily(link) && !is_explained(link, packet)) ++losses_[link];
    if (!link.from.is_host() || is_within_rack(packet.path)) return true;
    const Shape& shape = state_.plan.shape();
    const Path path{
        Link::up(link.to.index(), packet.path),
        Link::down(packet.path, shape.leaf_of(packet.destination.index(), shape.plane_of(link)))};
    const auto swallows = [&](const Fault& fault) {
      // Probes pass a stuck data queue, so it gets no verdict: its path is named instead.
      return fault.kind == FaultKind::kBlackhole && !fault.data_only && fault.until == kForever &&
             packet.size() > fault.over && (harms(fault, path.first) || harms(fault, path.second));
    };
    if (is_failed_[path.first] || is_failed_[path.second]) return true;
    if (std::ranges::any_of(state_.plan.scenario.faults, swallows)) deadly_.insert(path);
    return true;
  }

  std::optional<std::string> awaited() override {
    for (const auto& [link, losses] : losses_) {
      if (losses < kLossesToFind) continue;
      return fmt::format("{} has lost {} packets of data, and is held to be healthy", link.name(),
                         losses);
    }
    if (deadly_.empty()) return std::nullopt;
    return fmt::format("the path {}, {} swallows data, and is held to be healthy",
                       deadly_.begin()->first.name(), deadly_.begin()->second.name());
  }

 private:
  using Path = std::pair<Link, Link>;

  static constexpr double kPromisedLoss = 0.02;
  static constexpr int kLossesToFind = 20;

  // Nobody can test a path through a leaf that is dead for good, and data leaves it all the same.
  bool is_beyond_probes(Link link, const Packet& packet) const {
    const Shape& shape = state_.plan.shape();
    if (shape.planes == 1) return false;
    const auto takes_a_leaf = [&](const Fault& fault) {
      return fault.until == kForever &&
             (fault.node == shape.neighbour(packet.source, shape.plane_of(link)) ||
              fault.node == shape.neighbour(packet.destination, shape.plane_of(link)));
    };
    return std::ranges::any_of(state_.plan.scenario.faults, takes_a_leaf);
  }

  bool loses_steadily(Link link) const {
    if (link.touches_host()) return false;
    return std::ranges::any_of(state_.plan.scenario.faults, [link](const Fault& fault) {
      return (fault.kind == FaultKind::kLoss || fault.kind == FaultKind::kCorrupt) &&
             fault.until == kForever && fault.share >= kPromisedLoss && fault.burst == 0s &&
             harms(fault, link);
    });
  }

  // Hosts report no loss on a path that they know to be faulty, and they cannot avoid their cables.
  bool is_explained(Link link, const Packet& packet) {
    const Shape& shape = state_.plan.shape();
    const NodeId near_leaf =
        NodeId::leaf(shape.leaf_of(packet.source.index(), shape.plane_of(link)));
    const NodeId far_leaf =
        NodeId::leaf(shape.leaf_of(packet.destination.index(), shape.plane_of(link)));
    const NodeId spine = link.to.is_spine() ? link.to : link.from;
    return is_failed_[{packet.source, near_leaf}] || is_failed_[{near_leaf, spine}] ||
           is_failed_[{spine, far_leaf}] || is_failed_[{far_leaf, packet.destination}];
  }

  std::set<Path> deadly_;
  std::map<Link, int> losses_;  // Of data, on paths that were held to be sound.
  std::map<Link, bool> is_failed_;
};

}  // namespace

std::unique_ptr<Checker> check_detection(RunState& state) {
  return std::make_unique<Detection>(state);
}

}  // namespace weft::soak
