#include <array>
#include <atomic>

#include "unit/sim/simulate.h"

namespace weft::sim::bursts_test {
namespace {

// What leaves the hosts.
class Census final : public Watcher {
 public:
  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant) override {
    if (link.from.is_host()) ++sent_[static_cast<size_t>(packet.kind)];
    return true;
  }
  void link_judged(NodeId, const LinkState&, Instant) override { ++verdicts; }

  int sent(PacketKind kind) const { return sent_[static_cast<size_t>(kind)]; }

  std::atomic<int> verdicts = 0;

 private:
  std::array<std::atomic<int>, kPacketKinds> sent_{};
};

std::string scenario(std::string_view driver, std::string_view job) {
  return fmt::format(
      "fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '400Gbps', {}}}\n"
      "job = [{{name = 'job', steps = 2, {}}}]\n",
      driver, job);
}

constexpr char kRing[] =
    "kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '16MiB'";

class EachJob : public testing::TestWithParam<Case> {};

INSTANTIATE_TEST_SUITE_P(Drivers, EachJob,
                         testing::Values(Case{"Ring", kRing},
                                         Case{"Permutation",
                                              "kind = 'permutation', size = '32MiB'"},
                                         Case{"AllToAll", "kind = 'alltoall', size = '32MiB'"},
                                         Case{"Incast", "kind = 'incast', size = '8MiB'"}));

TEST_P(EachJob, BurstsInRunsOfOneCostAFullFabricLittle) {
  const double singly = slowdown_of(simulate(scenario("burst_length = 1", GetParam().keys)));
  const double in_bursts = slowdown_of(simulate(scenario("burst_length = 64", GetParam().keys)));
  EXPECT_LT(in_bursts, 1.05 * singly);
}

// One core takes 16.5 times as long over a packet as its link does.
TEST_P(EachJob, ASlowReceiverSetsThePaceWithoutDropsProbesOrBlame) {
  Census census;
  const ScenarioResult result =
      simulate(scenario("burst_length = 64, receive_cost = '1400ns'", GetParam().keys),
               {.watcher = &census});
  EXPECT_LT(slowdown_of(result), 1.35 * 16.5);
  const int data = census.sent(PacketKind::kData);
  EXPECT_LE(result["retransmitted_packets"], data / 2000);
  EXPECT_LT(census.sent(PacketKind::kProbe) + census.sent(PacketKind::kPathCheck), data / 20);
  EXPECT_EQ(census.verdicts, 0);
}

TEST(Bursts, ADeadLinkIsStillFoundBetweenSlowReceivers) {
  Census census;
  const ScenarioResult result =
      simulate(scenario("burst_length = 60, run_length = 15, receive_cost = '1400ns'", kRing) +
                   "fault = [{kind = 'blackhole', link = 'leaf0>spine1', at = '1ms'}]\n",
               {.watcher = &census});
  expect_every_step_ok(result);
  EXPECT_GT(census.verdicts, 0);
  EXPECT_LT(result["retransmitted_packets"], census.sent(PacketKind::kData) / 50);
}

}  // namespace
}  // namespace weft::sim::bursts_test
