#include "core/node/freshness.h"

#include <map>
#include <tuple>

#include "lab/sim/simulation.h"
#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A host acts on a dated packet at most once, and never on one that was sent before its daemon
// started. The exception is a sender whose wall clock runs ahead of the host's: what it
// sent within that lead of the start looks as if it came after.
class FreshPackets final : public Checker {
 public:
  explicit FreshPackets(RunState& state) : Checker("freshness", state) {}

  void node_started(NodeId node, Instant now) override { started_[node] = now; }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
    if (link.from == packet.source && Freshness::is_dated(packet.kind)) {
      sent_.try_emplace(identity_of(packet), Sent{now, error_of(packet.source)});
    }
    return true;
  }

  void packet_admitted(NodeId host, const Packet& packet, Instant now) override {
    if (state_.plan.scenario.hashing && packet.source == host) return;  // It was on no cable.
    const auto found = sent_.find(identity_of(packet));
    if (found == sent_.end()) {
      return report_violation("{} acted on a packet that {} never sent", host.name(),
                              packet.source.name());
    }
    Sent& sent = found->second;
    const Instant started = started_.at(host);
    if (sent.admitted_at >= started) {
      report_violation("{} acted twice on a packet from {}", host.name(), packet.source.name());
    }
    sent.admitted_at = now;
    if (sent.at < started - slack(now) && !looks_fresh(sent, host, now)) {
      report_violation("{}, started at {:.1f}, acted on a packet that {} sent at {:.1f}",
                       host.name(), state_.in_round_trips(started), packet.source.name(),
                       state_.in_round_trips(sent.at));
    }
  }

 private:
  struct Sent {
    Instant at;
    Duration clock_error;
    Instant admitted_at = Instant::min();
  };

  // Two runs of a host may use one date, if its clock was set back, but not at the same age. Its
  // ports may each send a packet at one instant.
  using Identity = std::tuple<NodeId, uint64_t, uint32_t, int>;
  Identity identity_of(const Packet& packet) const {
    const Shape& shape = state_.plan.shape();
    return {packet.source, packet.offset, packet.sent_at.bits,
            plane_of_path(packet.path, shape.spines, shape.planes)};
  }

  Duration error_of(NodeId host) const {
    return state_.fabric.host(host.index()).wall_clock_error();
  }

  // Whether, by the host's own clock, the packet's date lies between its start and the near future.
  bool looks_fresh(const Sent& sent, NodeId host, Instant now) const {
    const Instant date = sent.at + sent.clock_error - error_of(host);
    return date >= started_.at(host) - slack(now) && date <= now + lifetime_ + slack(now);
  }

  // Clocks drift, and dates are whole nanoseconds.
  static Duration slack(Instant now) {
    return scaled(now.time_since_epoch(), 2 * sim::NodeClock::kLargestDrift) + 2ns;
  }

  const Duration lifetime_ =
      Timing(sim::settings_in_simulation(state_.plan.scenario)).packet_lifetime;
  std::map<NodeId, Instant> started_;
  std::map<Identity, Sent> sent_;
};

}  // namespace

std::unique_ptr<Checker> check_freshness(RunState& state) {
  return std::make_unique<FreshPackets>(state);
}

}  // namespace weft::soak
