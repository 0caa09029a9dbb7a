#include "core/health/probe_budget.h"

#include <gtest/gtest.h>

#include "unit/health/gossip_network.h"

namespace weft::probe_budget_test {
namespace {

class ProbeBudgetTest : public testing::Test {
 protected:
  static constexpr Link kUp = Link::up(0, 0);

  // Probes that left together come back overdue, and ever later.
  bool holds_probes(bool had_returned_in_time) {
    std::vector<Packet> probes;
    for (uint64_t number = 0; number < 8; ++number) {
      probes.push_back({.kind = PacketKind::kProbe, .stream_id = 7, .offset = number});
      budget.spend(probes.back(), kUp, ProbeRate::kFast, 1, Instant());
      if (had_returned_in_time) budget.probe_returned(probes.back(), Instant(timing.round_trip));
    }
    Instant now(timing.probe_return);
    for (const Packet& probe : probes) budget.probe_returned(probe, now += timing.round_trip);
    return budget.opens_at(kUp, ProbeRate::kFast) > now;
  }

  // The part of the link that full-size probes get, if two cables want them at these rates.
  double share_at(ProbeRate first, ProbeRate second, bool has_data) {
    constexpr int kSlots = 60'000;
    const Packet probe = make_probe(host.map.self(), {}, 7, 0, settings.slot_bytes());
    int sent = 0;
    for (int slot = 0; slot < kSlots; ++slot) {
      now_ += timing.packet;
      if (has_data) budget.note_traffic(now_);
      const ProbeRate rate = budget.opens_at(kUp, first) <= now_ ? first : second;
      if (budget.opens_at(kUp, rate) > now_) continue;
      budget.spend(probe, kUp, rate, 1, now_);
      ++sent;
    }
    return static_cast<double>(sent) / kSlots;
  }

  const Settings settings{.shape = {2, 1, 2}, .link_rate = Rate::from_bits_per_second(25e9)};
  Timing timing{settings};
  const GossipNetwork::Host host{timing, settings.shape, 0, 1};
  ProbeBudget budget{settings, timing, host.map};

 private:
  Instant now_;
};

TEST_F(ProbeBudgetTest, HoldsProbesThatReturnFromAGrowingQueue) {
  EXPECT_TRUE(holds_probes(/*had_returned_in_time=*/false));
}

TEST_F(ProbeBudgetTest, TakesNoReplaysForAQueue) {
  EXPECT_FALSE(holds_probes(/*had_returned_in_time=*/true));
}

TEST_F(ProbeBudgetTest, GivesAllProbesTogetherASixthOfALinkThatCarriesData) {
  EXPECT_NEAR(share_at(ProbeRate::kRoutine, ProbeRate::kFast, false), 1.0 / 4, 0.002);
  EXPECT_NEAR(share_at(ProbeRate::kRoutine, ProbeRate::kFast, true), 1.0 / 6, 0.002);
  EXPECT_NEAR(share_at(ProbeRate::kRoutine, ProbeRate::kRoutine, true), 1.0 / 40, 0.002);
}

TEST_F(ProbeBudgetTest, GivesFastProbesAThirdOfAPortWhileAnotherWorks) {
  budget.set_has_other_port(true);
  EXPECT_NEAR(share_at(ProbeRate::kFast, ProbeRate::kFast, true), 1.0 / 3, 0.002);
  EXPECT_NEAR(share_at(ProbeRate::kRoutine, ProbeRate::kRoutine, true), 1.0 / 40, 0.002);
  budget.set_has_other_port(false);
  EXPECT_NEAR(share_at(ProbeRate::kFast, ProbeRate::kFast, true), 1.0 / 6, 0.002);
}

}  // namespace
}  // namespace weft::probe_budget_test
