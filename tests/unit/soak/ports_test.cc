// Hosts whose own ports fail, crawl or heal.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak {
namespace {

void expect_every_promise_kept(const Plan& plan) {
  const std::optional<Violation> violation = run_plan(plan).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(HealedPort, ComesBackThoughAllEightWereOutOnAHostThatReadsSlowly) {
  expect_every_promise_kept(draw_combined_plan(2764));
}

TEST(HealedPort, ComesBackWhileItsLeafsUplinksAreUnderTest) {
  expect_every_promise_kept(draw_combined_plan(6201000318));
}

TEST(DeadPort, ThatHasNoVerdictYetDoesNotSwallowTheHostsEcho) {
  expect_every_promise_kept(draw_plan_with_planes(283));
}

TEST(LossyPort, DoesNotHideADeadUplinkFromTheOnlyHostOfItsLeaf) {
  expect_every_promise_kept(draw_plan_with_planes(6202001508));
}

TEST(SlowCable, IsNotCalledBlackholedWhileAcknowledgementsArrive) {
  expect_every_promise_kept(draw_inexact_plan(1256));
}

// Only host0 and host2 reach all others, and no host has all three planes.
Plan plan_with_parted_hosts(uint64_t seed) {
  std::string faults;
  for (const char* cable : {"host0-leaf0", "host1-leaf2", "host2-leaf0", "host3-leaf5",
                            "host4-leaf1", "host4-leaf5", "host5-leaf1", "host5-leaf3"}) {
    faults += fmt::format("{{kind = 'down', link = '{}', at = '1ms'}},", cable);
  }
  Plan plan{.scenario = *parse_scenario(fmt::format("seed = {}\nfault = [{}]\n", seed, faults) + R"(
    fabric = {planes = 3, leaves = 2, spines = 1, hosts_per_leaf = 3, link_rate = '100Mbps'}
    job = [{kind = 'allreduce', size = '8B'}])",
                                        "test"),
            .round_trip = 8ms,
            .fault_phase_ends = 2s,
            .timeout = 8s,
            .faults_end = 2s};
  plan.scenario.jobs.clear();
  return plan;
}

TEST(PartedHosts, PassBarriersWhileOnlySomeHaveTheNews) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan = plan_with_parted_hosts(seed);
    const auto roster = std::make_shared<const Roster>(
        *Roster::make(std::vector<HostId>{0, 1, 2, 3, 4, 5}, plan.shape()));
    for (int group = 1; group <= 8; ++group) {
      Session& session = plan.fault_phase.emplace_back(Session{.start = 2ms * (1 << group)});
      for (Sequence sequence = 0; sequence < 3; ++sequence) {
        session.tasks.push_back(std::make_shared<const sim::Task>(
            sim::Task{.id = {static_cast<GroupId>(group), sequence},
                      .collective = {.kind = CollectiveKind::kBarrier},
                      .roster = roster,
                      .timeout = plan.timeout}));
      }
    }
    expect_every_promise_kept(plan);
  }
}

// Its other ports keep the processor busy, so its trains of probes leave far apart.
TEST(BusyHost, CallsNoSoundLinkTooSlow) {
  expect_every_promise_kept(draw_combined_plan(2443));
}

}  // namespace
}  // namespace weft::soak
