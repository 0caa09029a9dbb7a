#include "unit/sim/simulate.h"

namespace weft::sim {
namespace {

// Hands hosts a second copy of their packets of one kind, many round trips after the first.
class Replayer final : public Watcher {
 public:
  explicit Replayer(PacketKind kind) : kind_(kind) {}
  void attach(Fabric& fabric) { fabric_ = &fabric; }

  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant) override {
    if (!link.to.is_host() || packet.kind != kind_) return true;
    SimulatedNode& host = fabric_->node(link.to);
    host.at(passage.arrival + 300us, [&host, link, packet] { host.deliver(link.from, packet); });
    return true;
  }

 private:
  PacketKind kind_;
  Fabric* fabric_ = nullptr;
};

// Each step ends with losses on a host's own cable, which are repaired as fast as the sender's
// estimates of the round trip and of the queues allow.
double slowdown_with_replays_of(PacketKind kind) {
  const Scenario scenario = *parse_scenario(R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '400Gbps'}
    job = [{name = 'a', kind = 'permutation', size = '64MiB', steps = 5}]
    fault = [{kind = 'loss', link = 'leaf1>host1', share = 0.05}]
  )",
                                            "test");
  Replayer replayer(kind);
  Simulation simulation(scenario, {.watcher = &replayer});
  replayer.attach(simulation.fabric());
  return slowdown_of(make_result(scenario, *simulation.run()));
}

TEST(Replays, DoNotPassForLongRoundTripsOrQueues) {
  const double undisturbed = slowdown_with_replays_of(PacketKind::kAbort);  // There is none.
  EXPECT_LT(slowdown_with_replays_of(PacketKind::kAck), 1.05 * undisturbed);
  EXPECT_LT(slowdown_with_replays_of(PacketKind::kData), 1.05 * undisturbed);
}

}  // namespace
}  // namespace weft::sim
