// Hosts whose own ports fail, crawl or heal.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::ports_test {
namespace {

void expect_every_promise_kept(const Plan& plan) {
  const std::optional<Violation> violation = run_plan(plan).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(HealedPort, ComesBackThoughAllEightWereOutOnAHostThatReadsSlowly) {
  expect_every_promise_kept(draw_combined_plan(2764));
}

TEST(HealedPort, IsNotKeptOutByRepeatsOfNewsThatHasYetToLeave) {
  expect_every_promise_kept(draw_combined_plan(9271003373));
}

TEST(DeadPort, IsLeftWithinAShortTimeoutThoughItsHostMayOnlyBeSlowToRead) {
  expect_every_promise_kept(draw_combined_plan(72002622));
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

Session barriers(const Plan& plan, GroupId group, const std::shared_ptr<const Roster>& roster,
                 Duration start, Sequence count) {
  Session session{.start = start};
  for (Sequence sequence = 0; sequence < count; ++sequence) {
    session.tasks.push_back(std::make_shared<const sim::Task>(
        sim::Task{.id = {group, sequence},
                  .collective = {.kind = CollectiveKind::kBarrier},
                  .roster = roster,
                  .timeout = plan.timeout}));
  }
  return session;
}

TEST(PartedHosts, PassBarriersWhileOnlySomeHaveTheNews) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan = plan_with_parted_hosts(seed);
    const auto roster = std::make_shared<const Roster>(
        *Roster::make(std::vector<HostId>{0, 1, 2, 3, 4, 5}, plan.shape()));
    for (int group = 1; group <= 8; ++group) {
      plan.fault_phase.push_back(barriers(plan, group, roster, 2ms * (1 << group), 3));
    }
    expect_every_promise_kept(plan);
  }
}

// These have no other plan, so third hosts forward all that the parted ones owe each other.
TEST(PartedHosts, TakePartInEveryCollective) {
  using enum CollectiveKind;
  Plan plan = plan_with_parted_hosts(1);
  const auto roster = std::make_shared<const Roster>(
      *Roster::make(std::vector<HostId>{0, 1, 2, 3, 4, 5}, plan.shape()));
  for (const uint64_t count : {3, 20'000}) {
    for (Collective call : std::vector<Collective>{{.algorithm = Algorithm::kAutoFixed},
                                                   {.algorithm = Algorithm::kRing},
                                                   {.kind = kReduceScatter},
                                                   {.kind = kAllGather},
                                                   {.kind = kAllToAll},
                                                   {.kind = kBroadcast, .root = 4},
                                                   {.kind = kReduce, .root = 5}}) {
      call.count = count;
      SCOPED_TRACE(describe(call, *roster));
      plan.fault_phase = {{.start = 2ms}};
      plan.fault_phase[0].tasks = {std::make_shared<const sim::Task>(
          sim::Task{.id = {1, 0}, .collective = call, .roster = roster, .timeout = plan.timeout})};
      const Outcome outcome = run_plan(plan);
      EXPECT_FALSE(outcome.violation) << outcome.violation->what;
      EXPECT_EQ(outcome.tasks_failed, 0);
    }
  }
}

// No path leads from host3 to host1, and every plane has one from host1 to host3. A barrier's token
// goes one way only, so host3 may have nothing for host1 but answers.
TEST(PartedHosts, PassBarriersIfPartedInOneDirectionOnly) {
  std::string faults;
  for (const char* link : {"leaf3>spine0", "spine1>leaf1", "leaf8>spine2", "spine3>leaf6"}) {
    faults += fmt::format("{{kind = 'blackhole', link = '{}', at = '10ms'}},", link);
  }
  Plan plan = plan_with_parted_hosts(1);
  plan.scenario = *parse_scenario(fmt::format("fault = [{}]\n", faults) + R"(
    fabric = {planes = 2, leaves = 5, spines = 2, hosts_per_leaf = 1, link_rate = '100Mbps'}
    job = [{kind = 'allreduce', size = '8B'}])",
                                  "test");
  plan.scenario.jobs.clear();
  for (const std::vector<HostId>& hosts :
       {std::vector<HostId>{0, 1, 2, 3, 4}, {0, 1, 3}, {1, 3, 4}, {1, 2, 3, 4}}) {
    const auto roster = std::make_shared<const Roster>(*Roster::make(hosts, plan.shape()));
    for (int shift = 0; shift < 8; ++shift) {
      SCOPED_TRACE(fmt::format("{} hosts from host{}, shift {}", hosts.size(), hosts[0], shift));
      plan.fault_phase = {barriers(plan, 1, roster, shift * 500us, 30)};
      const Outcome outcome = run_plan(plan);
      EXPECT_FALSE(outcome.violation) << outcome.violation->what;
      EXPECT_EQ(outcome.tasks_failed, 0);
    }
  }
}

// Its other ports keep the processor busy, so its trains of probes leave far apart.
TEST(BusyHost, CallsNoSoundLinkTooSlow) {
  expect_every_promise_kept(draw_combined_plan(2443));
}

}  // namespace
}  // namespace weft::soak::ports_test
