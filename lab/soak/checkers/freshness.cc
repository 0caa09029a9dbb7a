#include "core/node/freshness.h"

#include <map>
#include <tuple>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A host acts on a dated packet at most once, and never on one that was sent before its daemon
// started. The exception is a sender whose wall clock runs a little ahead of the host's: what it
// sent within that lead of the start looks as if it came after.
class FreshPackets final : public Checker {
 public:
  explicit FreshPackets(RunState& state) : Checker("freshness", state) {}

  void node_started(NodeId node, Instant now) override { started_[node] = now; }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
    if (link.from == packet.source && Freshness::is_dated(packet.kind)) {
      sent_.try_emplace(identity_of(packet), Sent{now});
    }
    return true;
  }

  void packet_admitted(NodeId host, const Packet& packet, Instant now) override {
    Sent& sent = sent_.at(identity_of(packet));
    const Instant started = started_.at(host);
    if (sent.admitted_at >= started) {
      report_violation("{} acted twice on a packet from {}", host.name(), packet.source.name());
    }
    sent.admitted_at = now;
    if (sent.at < started - allowance()) {
      report_violation("{}, started at {:.1f}, acted on a packet that {} sent at {:.1f}",
                       host.name(), state_.in_round_trips(started), packet.source.name(),
                       state_.in_round_trips(sent.at));
    }
  }

 private:
  struct Sent {
    Instant at;
    Instant admitted_at = Instant::min();
  };

  // Two runs of a host may use one date, if its clock was set back, but not at the same age.
  using Identity = std::tuple<NodeId, uint64_t, uint32_t>;
  static Identity identity_of(const Packet& packet) {
    return {packet.source, packet.offset, packet.sent_at.bits};
  }

  // Clocks that differ by more than a packet's lifetime are not trusted at all.
  Duration allowance() const {
    const Duration drift =
        scaled(state_.fabric.now().time_since_epoch(), 2 * sim::NodeClock::kLargestDrift);
    const Duration lifetime = Timing(state_.plan.scenario.settings).packet_lifetime;
    return std::min(2 * state_.plan.wall_clock_error, 2 * lifetime) + drift + 2ns;
  }

  std::map<NodeId, Instant> started_;
  std::map<Identity, Sent> sent_;
};

}  // namespace

std::unique_ptr<Checker> check_freshness(RunState& state) {
  return std::make_unique<FreshPackets>(state);
}

}  // namespace weft::soak
