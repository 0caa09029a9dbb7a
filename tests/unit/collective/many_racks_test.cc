// What `auto` does for short tensors where packets are cheap: exchanges, and pieces under a slot.

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "core/collective/chooser.h"
#include "unit/collective/trial.h"

namespace weft::many_racks_test {
namespace {

// Up to 96 hosts, on a fabric whose round takes as long as `slots_in_round` or a few more.
struct WideTrial : Trial {
  WideTrial(uint64_t seed, int slots_in_round)
      : Trial(CollectiveKind::kAllReduce, seed % 2 ? Algorithm::kAuto : Algorithm::kAutoFixed,
              seed) {
    settings.shape = {4 + static_cast<int>(random.below(13)), 8,
                      1 + static_cast<int>(random.below(6))};
    settings.link_rate = Rate::from_bits_per_second(100e9);
    settings.payload_bytes = 512;
    settings.cheap_packets = true;
    settings.hop_delay = settings.packet_time() * slots_in_round / 4;
    settings.lanes = seed % 3 == 0 ? 3 : 1;
    settings.tuning.least_slice = 1;
    std::vector<HostId> members = first_hosts(settings.shape.hosts());
    random.shuffle(members);
    if (random.chance(0.5)) members.resize(members.size() - random.below(members.size() / 3));
    hosts.clear();
    const uint64_t most = random.chance(0.5) ? 1 : 3;
    for (const HostId host : members) hosts.insert(hosts.end(), 1 + random.below(most), host);
    random.shuffle(hosts);
  }

  // Rank 0's result, which all must have.
  Bytes run(const Roster& roster, const std::vector<Bytes>& inputs) {
    Executor executor(collective, roster, settings, inputs, random.next());
    EXPECT_EQ(executor.run(), "");
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      EXPECT_TRUE(executor.output_of(rank) == executor.output_of(0)) << "rank " << rank;
      EXPECT_TRUE(executor.input_of(rank) == inputs[rank]) << "rank " << rank;
    }
    return executor.output_of(0);
  }
};

// Streams that wait for the same sum make a round. 0 unless some round has several peers.
int rounds_of_exchanges(const Schedule& schedule) {
  std::set<uint64_t> sums;
  for (const Stream& stream : schedule.outgoing) {
    sums.insert(uint64_t{stream.ranges.front().gates[0].stream});
  }
  const bool has_several = schedule.incoming.size() > 2 * sums.size() + 2 || sums.size() == 1;
  return has_several && schedule.outgoing.size() > 1 ? static_cast<int>(sums.size()) : 0;
}

TEST(Exchanges, AreRightOnAnyHostsAndGiveTheSameBitsOnAnyLanes) {
  int in_several_rounds = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    WideTrial trial(seed, 100);
    trial.collective.count = 1 + trial.random.below(500);
    const Roster roster = roster_of(trial.hosts, trial.settings);
    SCOPED_TRACE(describe(trial.collective, roster) + ", seed " + std::to_string(seed));
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);
    ASSERT_TRUE(trial.run(roster, inputs) == reduced(inputs, trial.collective.reduction));

    trial.collective.element = Element::kFloat32;
    trial.collective.reduction = Reduction::kSum;
    const Bytes inexact = trial.run(roster, inputs);
    trial.settings.lanes = 1;
    ASSERT_TRUE(trial.run(roster, inputs) == inexact);
    in_several_rounds +=
        rounds_of_exchanges(*plan(trial.collective, roster, trial.hosts[0], trial.settings)) > 1;
  }
  EXPECT_GT(in_several_rounds, 30);
}

TEST(Exchanges, TakeFewRoundsAndFewEnoughStreamsForTickets) {
  Settings settings = full_size();
  settings.shape = {128, 32, 128};
  settings.cheap_packets = true;
  for (const int hosts : {3, 100, 1000, 2039, 2048, 16384}) {
    const Roster roster = roster_of(first_hosts(hosts), settings);
    for (HostId host = 0; std::cmp_less(host, hosts); host += 1 + hosts / 40) {
      const Schedule schedule = *plan({.count = 1024}, roster, host, settings);
      EXPECT_GT(rounds_of_exchanges(schedule), 0) << hosts;
      EXPECT_LE(rounds_of_exchanges(schedule), hosts <= 2048 ? 4 : 6) << hosts;
      EXPECT_LE(schedule.outgoing.size(), 32) << hosts;
    }
  }
}

TEST(Exchanges, AreLeftOutWherePacketsAreOrMayBeDear) {
  const auto are_taken = [](Duration hop_delay, Duration packet_cost, int shared_cores = 0) {
    Settings settings = full_size();
    settings.cheap_packets = true;
    settings.hop_delay = hop_delay;
    settings.packet_cost = packet_cost;
    settings.shared_cores = shared_cores;
    const Roster roster = roster_of(first_hosts(64), settings);
    // The last host leads no others, so any other plan gives it six peers at most.
    return plan({.count = 2}, roster, 63, settings)->outgoing.size() > 6;
  };
  EXPECT_TRUE(are_taken(1us, 0us));
  EXPECT_FALSE(are_taken(1us, 20us));
  EXPECT_FALSE(are_taken(50us, 0us));
  EXPECT_TRUE(are_taken(1us, 100ns));
  EXPECT_FALSE(are_taken(1us, 100ns, 32));

  const Settings settings = full_size();
  const Roster roster = roster_of(first_hosts(2048), settings);
  EXPECT_EQ(plan({.count = 2}, roster, 0, settings)->outgoing.size(), 11);
  EXPECT_EQ(plan_epochs(roster, {}, {.bytes = 1 << 20}, Costs::of(settings))[0].grid.pieces_in_slot,
            1);
}

TEST(ShortPieces, AreRightAndGiveTheBitsOfWholeSlots) {
  int with_short_pieces = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    WideTrial trial(seed, 1);
    const Roster roster = roster_of(trial.hosts, trial.settings);
    trial.collective.count = 128 * 5 + trial.random.below(128 * roster.members() / 6);
    SCOPED_TRACE(describe(trial.collective, roster) + ", seed " + std::to_string(seed));
    const auto pieces = [&] {
      const Load load = load_of(trial.collective, roster, trial.settings);
      return plan_epochs(roster, {}, load, Costs::of(trial.settings))[0].grid.pieces_in_slot;
    };
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);
    ASSERT_TRUE(trial.run(roster, inputs) == reduced(inputs, trial.collective.reduction));

    trial.collective.element = Element::kFloat32;
    trial.collective.reduction = Reduction::kSum;
    if (pieces() == 1) continue;
    ++with_short_pieces;
    const Bytes inexact = trial.run(roster, inputs);
    // A piece must hold whole elements of any type, which a half of these slots would not.
    trial.settings.payload_bytes += 16;
    ASSERT_EQ(pieces(), 1);
    ASSERT_TRUE(trial.run(roster, inputs) == inexact);
  }
  EXPECT_GT(with_short_pieces, 15);
}

}  // namespace
}  // namespace weft::many_racks_test
