#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A path that is held to be healthy, but swallows the recovery phase's data and always will, ends
// up with one of its links declared failed. The checker of blame sees to it that it is the right
// one.
class Detection final : public Checker {
 public:
  explicit Detection(RunState& state) : Checker("detection", state) {}

  void link_judged(NodeId, const LinkState& state, Instant) override {
    is_failed_[state.link] = state.failed();
    if (!state.failed()) return;
    std::erase_if(deadly_, [&state](const Path& path) {
      return path.first == state.link || path.second == state.link;
    });
  }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant) override {
    if (!state_.is_recovery_phase || !link.from.is_host() || !packet.carries_application_bytes() ||
        packet.path == kNoPath) {
      return true;
    }
    const Shape& shape = state_.plan.shape();
    const Path path{Link::up(link.to.index(), packet.path),
                    Link::down(packet.path, shape.leaf_of(packet.destination.index()))};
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
    if (deadly_.empty()) return std::nullopt;
    return fmt::format("the path {}, {} swallows data, and is held to be healthy",
                       deadly_.begin()->first.name(), deadly_.begin()->second.name());
  }

 private:
  using Path = std::pair<Link, Link>;

  std::set<Path> deadly_;
  std::map<Link, bool> is_failed_;
};

}  // namespace

std::unique_ptr<Checker> check_detection(RunState& state) {
  return std::make_unique<Detection>(state);
}

}  // namespace weft::soak
