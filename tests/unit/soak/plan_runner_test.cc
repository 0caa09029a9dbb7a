#include "lab/soak/plan_runner.h"

#include <gtest/gtest.h>

#include <set>

namespace weft::soak::plan_runner_test {
namespace {

// The tiers `soak` and `planted-bugs` run many more, and show that the checkers can fail.
TEST(Soak, KeepsEveryPromiseOnTheFirstSeeds) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, AnAcknowledgementThatADeadDaemonMissedIsProgress) {
  const std::optional<Violation> violation = run_plan(draw_plan(4139)).violation;
  EXPECT_FALSE(violation) << "weft soak --replay 4139: " << violation->what;
}

TEST(Soak, AChangeOfPlanIsNoProgressOnAnyLane) {
  const Outcome outcome = run_plan(draw_disputed_plan(813001016, 3));
  EXPECT_FALSE(outcome.violation) << "weft soak --disputes --lanes 3 --replay 813001016: "
                                  << outcome.violation->what;
  EXPECT_GT(outcome.changes_of_plan, 0);
}

TEST(Soak, KeepsEveryPromiseWhileHostsDisputeThePlan) {
  uint64_t changes_of_plan = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const int lanes = seed % 4 == 0 ? 3 : 1;
    const Outcome outcome = run_plan(draw_disputed_plan(seed, lanes));
    EXPECT_FALSE(outcome.violation) << "weft soak --disputes --lanes " << lanes << " --replay "
                                    << seed << ": " << outcome.violation->what;
    changes_of_plan += outcome.changes_of_plan;
  }
  EXPECT_GT(changes_of_plan, 20);
}

TEST(Soak, KeepsEveryPromiseWhateverPacketsAndRoundsCost) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const std::optional<Violation> violation = run_plan(draw_plan_with_small_costs(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --small --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsEveryPromiseWhileGroupsRepeatSmallCalls) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const std::optional<Violation> violation = run_plan(draw_repetitive_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --repeats --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsEveryPromiseOnSeveralLanes) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed, 3)).violation;
    EXPECT_FALSE(violation) << "weft soak --lanes 3 --replay " << seed << ": " << violation->what;
  }
}

// A seed tells the same trace only while plans are drawn the same way. These seeds are older than
// shared names.
TEST(Soak, KeepsEveryPromiseOnSeedsThatOnceBrokeOne) {
  const uint64_t seeds[] = {
      2026344,  // Every trial of a blackhole overloaded the slow direction of its cable.
      2071302,  // Late probes kept a trial open until long after its spine had come back.
      3003943,  // Every probation overloaded a slow cable, which so stayed out for ever.
      3093964,  // Opens and their answers filled an uplink, and kept all data out of it.
      28000,    // Three rounds of trains all met jitter, and a sound link was called slow.
      28883,    // Two faults elsewhere spoilt enough detours to blame a sound direction.
      37747,    // A choked cable carried everything but the question about progress.
      18807,    // Probations that crawled after a mere pause brought links back too late.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation = run_plan(draw_well_behaved_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, BlamesNoDirectionWhoseOnlySoundDetourIsItsNinth) {
  const std::optional<Violation> violation = run_plan(draw_disputed_plan(2509)).violation;
  EXPECT_FALSE(violation) << "weft soak --disputes --replay 2509: " << violation->what;
}

TEST(Soak, KeepsEveryPromiseOnSeedsWhoseGroupsOnceBrokeOne) {
  const uint64_t seeds[] = {
      1402,   // A rank that came back to receive waited for a finished peer, and then blamed it.
      1667,   // A host that could not send heard others' warnings, and so blamed a peer.
      6406,   // A deaf host still sent opens, and so passed for one that was only waiting.
      2677,   // Probes filled a slow link.
      30827,  // Repeated opens filled a slow link.
  };
  for (const uint64_t seed : seeds) {
    Plan plan = draw_well_behaved_plan(seed);  // They were found without shared names.
    draw_group_behaviour(plan);
    const std::optional<Violation> violation = run_plan(plan).violation;
    EXPECT_FALSE(violation) << "seed " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsEveryPromiseOnSeedsWithSlowLinksOrMisplacedBlame) {
  const uint64_t seeds[] = {
      3926,   // A peer that was waiting in an earlier operation was blamed for being late.
      12943,  // A peer answered over a link that was out of use, and so nobody named it.
      28456,  // A file's sender that had not caught up with its leaf blamed the receiver's disk.
      11751,  // Control packets kept all data off a slow link.
      61447,  // Acknowledgements kept all other packets off it.
      50743,  // Answers to repeated opens piled up before it.
      54546,  // One group's turn of 16 packets outlasted another's timeout.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsEveryPromiseOnSeedsThatOnceTimedOutWithoutCause) {
  const uint64_t seeds[] = {
      420015175,  // Another group took a destination's window each time that it opened.
      420017407,  // A peer advanced after the last query, and did not say so.
      420052469,  // The same, as a blackhole ended.
      420037181,  // The checker missed the progress with which a peer's task ended,
      420130125,  // and that with which an earlier task of the same host did.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsEveryPromiseOnSeedsWithChokedLinksOrFullPriorityQueues) {
  const uint64_t seeds[] = {
      900314795,  // A challenge waited behind notices, and the answer to an open was lost.
      900617498,  // Opens waited behind other control packets.
      960022530,  // A host that was just back in touch blamed a peer for one lost query.
      900016124,  // Probes that were lost at a full priority queue failed a sound link.
      930289372,  // An error named the wrong host,
      940052530,  // and so did this one.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, NamesAHostThatCouldStartOnlyJustBeforeItsTimeout) {
  const std::optional<Violation> violation = run_plan(draw_plan(1700000573)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, NamesALostPeerAlthoughTheTimeoutRunsOutInASecondRestart) {
  const std::optional<Violation> violation = run_plan(draw_plan(1700008949)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, NamesALostHostAndNotAPeerThatItHoldsUpInAnotherQueue) {
  const std::optional<Violation> violation = run_plan(draw_plan(960000642)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, HostsThatTimeSeveralCablesFallOutOfStep) {
  const std::optional<Violation> violation = run_plan(draw_plan_with_mixed_settings(190)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, TwoJitteryTrainsDoNotMakeALinkSlow) {
  const std::optional<Violation> violation = run_plan(draw_plan_with_slow_disks(1476)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, AnUrgentCopyTakesNoFailedPathBesideADrainedOne) {
  const std::optional<Violation> violation = run_plan(draw_plan_with_one_survivor(3)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, BelievesNoAccusationByAHostWhoseCableHasFailed) {
  const std::optional<Violation> violation = run_plan(draw_plan(38184)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, NamesTheHostThatHeldTheQueueUpBeforeALaterFault) {
  for (const Plan& plan :
       {draw_plan(441817584), draw_plan(441821968), draw_plan_with_small_costs(441305250)}) {
    const std::optional<Violation> violation = run_plan(plan).violation;
    EXPECT_FALSE(violation) << violation->what;
  }
}

TEST(Soak, CallsNoHostLostThatFellSilentAfterOneDenial) {
  const std::optional<Violation> violation = run_plan(draw_plan(553003545)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, LetsAnOperationsLastAcknowledgementOvertakeOpensOnAChokedLink) {
  const std::optional<Violation> violation = run_plan(draw_plan(31006)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, ClearsALinkThoughProbesComeLateOverItsFailedReverse) {
  const std::optional<Violation> violation = run_plan(draw_plan(47329)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, HoldsBackNoProbesOfACrawlingCableThatIsOnNoLastPath) {
  const std::optional<Violation> violation = run_plan(draw_plan(3486, 3)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, NamesAMuteHostWhosePeerHasBeenPaused) {
  const std::optional<Violation> violation = run_plan(draw_plan(1700000152, 3)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, KeepsEveryPromiseOnDisputesThatOnceMisplacedBlame) {
  const uint64_t seeds[] = {
      812022625,  // A change of plan made a mute host forget the warnings that it had heard.
      812023162,  // A slow cable's priority queue overflowed, and the cable was called lossy.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation = run_plan(draw_disputed_plan(seed, 1)).violation;
    EXPECT_FALSE(violation) << "weft soak --disputes --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsTheNoteOfANameThroughAPowerCutThatKeepsTheRename) {
  for (const uint64_t seed : {900273910, 900860874}) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsTheNoteOfANameThatWasWrittenAgainWhileItWasBeingArchived) {
  const std::optional<Violation> violation = run_plan(draw_plan(700006672)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, KeepsEveryPromiseOnSeedsWhoseEstimatesOnceOutlastedATimeout) {
  for (const uint64_t seed : {479, 833, 7863, 8620}) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsEveryPromiseOnSeedsThatOnceTimedOutEarlyOrNamedTheWrongHost) {
  const uint64_t seeds[] = {
      17036,   // A host that was cut off, on a slow link, never missed its echo.
      193607,  // Nor did a file's sender.
      95794,   // A host that lost touch late forgot the culprit that it had found.
      101497,  // Two answers in a row were lost, and their sender was blamed.
      51281,   // A host that came back had missed the warnings.
      77933,   // A peer that was held up in another queue was blamed for being late.
      197590,  // A host that woke from a pause blamed a peer.
      220990,  // So did a file's sender.
      127565,  // Queries waited for a slow link, and their answers were dated that much too early.
      88999,   // Small news of progress did not get along a chain of hosts.
      132158,  // Packets long lost held the window against a group with a shorter timeout.
      227512,  // One read from a slow disk outlasted the timeout.

      900966993,  // A peer that had answered nearly to the end was blamed.
      900136077,  // Peers that were no longer asked made a host think that it had lost touch.
      900710875,  // A host that could start only at the last moment blamed its peers.
      900642318,  // A host that had lost its memory blamed the peer that waited for it.
      900314247,  // Two hosts named each other, and a third believed the wrong one.
      920140564,  // One lost echo outweighed a second witness.
      920195405,  // A host that had just come back in touch blamed a peer.
      930220751,  // A deaf peer named this host, and was believed.
      930263887,  // A host that others could not hear blamed the first peer that it had asked.
      930024962,  // Hearsay about a late peer outweighed a peer that was plainly dead.
      900912215,  // A peer that had just come from another queue was taken for deaf.
      900312056,  // A file's sender forgot, during a pause, that it was cut off.
      900486752,  // Another was cut off for most of its timeout, and blamed the receiver's disk.
      900570553,  // One packet went down the same dead path a hundred times.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, KeepsEveryPromiseOnSeedsWhoseProbesOnceWentAstray) {
  const uint64_t seeds[] = {
      1546,   // A test that stayed urgent starved a probation.
      3496,   // Tests of dead cables filled the window for probes.
      14646,  // So did one that had learnt to wait long, from a paused switch.
      7353,   // Losses during the prober's own outage hid a wrong MTU.
      5563,   // A second direction joined a verdict without waiting for late probes.
      47790,  // A dead direction's probes pushed the other's late ones out of memory.
      47076,  // A probation that was going well got too few turns to end.
      48790,  // Late probes ended every probation.
      28028,  // Scouts took all of a stream's turns on a slow link.

      54770,      // A short pause of the prober swallowed late probes on the only sound detour.
      37747,      // An acknowledgement of new data waited a third of a timeout for a choked cable.
      420127549,  // A verdict waited for late probes for longer than its evidence stayed fresh.
      700082590,  // Two hosts' trains kept in step, and each saw half of a cable's rate.
      420029030,  // The prober's own cable took delayed probes, and spared their controls.
      900984148,  // Challenges that could not leave held back the one that could.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(Soak, ASeedGivesTheSameTraceEveryTime) {
  const auto trace = [](uint64_t seed) {
    std::string text;
    run_plan(draw_plan(seed), {Detail::kPackets, [&](const std::string& line) { text += line; }});
    return text;
  };
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    EXPECT_TRUE(trace(seed) == trace(seed)) << seed;
    EXPECT_FALSE(trace(seed) == trace(seed + 1));
  }
}

TEST(Soak, DrawsEveryRoughnessOfTheWorld) {
  std::set<std::string> kinds;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    for (const std::string& kind : kinds_of_faults(draw_plan(seed))) kinds.insert(kind);
  }
  for (const char* kind : {"unequal cables", "jittery hosts", "background", "loss by size",
                           "loss in bursts", "corrupt by size", "blackhole of large packets"}) {
    EXPECT_TRUE(kinds.contains(kind)) << kind;
  }
}

TEST(Soak, DrawsEveryKindOfFaultAndOfCollective) {
  std::set<FaultKind> faults;
  std::set<CollectiveKind> collectives;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const Plan plan = draw_plan(seed);
    for (const Fault& fault : plan.scenario.faults) faults.insert(fault.kind);
    for (const Fault& fault : draw_starved_plan(seed).scenario.faults) faults.insert(fault.kind);
    for (const Session& session : plan.fault_phase) {
      collectives.insert(session.tasks[0]->collective.kind);
    }
    for (const Session& session : draw_uneven_plan(seed).fault_phase) {
      collectives.insert(session.tasks[0]->collective.kind);
    }
  }
  EXPECT_EQ(faults.size(), fault_kind_names().size());
  EXPECT_TRUE(name_of(static_cast<CollectiveKind>(collectives.size())).empty());
}

}  // namespace
}  // namespace weft::soak::plan_runner_test
