// All-gathers and reduce-scatters that go by racks.

#include <gtest/gtest.h>

#include "core/collective/counts.h"
#include "unit/collective/trial.h"

namespace weft::relays_test {
namespace {

using enum CollectiveKind;

TEST(ByRacks, EachBlockCrossesARacksUplinksOnce) {
  const Settings settings{.shape = {16, 4, 16}, .link_rate = Rate::from_bits_per_second(400e9)};
  const Roster roster = roster_of(first_hosts(256), settings);
  for (const CollectiveKind kind : {kAllGather, kReduceScatter}) {
    for (const uint64_t count : {16 << 10, 1 << 20}) {
      const uint64_t whole = 256 * count * sizeof(float);
      uint64_t leaving = 0;
      for (const HostId host : first_hosts(16)) {
        const Schedule schedule = *plan({.kind = kind, .count = count}, roster, host, settings);
        EXPECT_EQ(schedule.outgoing.size(), 30);
        uint64_t sent = 0;
        for (const Stream& stream : schedule.outgoing) {
          sent += stream.length(1);
          leaving += stream.peer >= 16 ? stream.length(1) : 0;
        }
        EXPECT_LT(sent, whole);
      }
      EXPECT_LT(leaving, whole) << name_of(kind) << " " << count;
    }
  }
}

TEST(ByRacks, GivesTheRightBytesOnAnyShape) {
  int by_racks = 0;
  for (uint64_t seed = 0; seed < 120; ++seed) {
    Random random(seed);
    Settings settings{.shape = {2 + static_cast<int>(seed / 2 % 5), 2, 8},
                      .link_rate = Rate::from_bits_per_second(1e6),
                      .payload_bytes = 32,
                      .lanes = random.chance(0.5) ? 1 : 3,
                      .tuning = {.least_slice = 1}};
    std::vector<HostId> hosts;
    const size_t ranks_on_host = 1 + random.below(3);
    for (const HostId host : first_hosts(settings.shape.hosts())) {
      if (seed % 3 != 0 || random.chance(0.95)) hosts.insert(hosts.end(), ranks_on_host, host);
    }
    if (random.chance(0.3)) random.shuffle(hosts);
    const Roster roster = roster_of(hosts, settings);
    Collective call{.kind = seed % 2 == 0 ? kAllGather : kReduceScatter,
                    .element = Element::kInt32,
                    .reduction = random.chance(0.5) ? Reduction::kSum : Reduction::kAverage,
                    .count = 1 + random.below(seed % 4 < 2 ? 4 : 30)};
    while (seed % 7 == 0 && call.counts.size() < hosts.size()) {
      call.counts.push_back(call.count - random.below(2));
    }
    SCOPED_TRACE(describe(call, roster) + ", seed " + std::to_string(seed));

    const std::vector<Bytes> inputs = random_inputs(call, roster, random);
    Executor executor(call, roster, settings, inputs, seed);
    by_racks += executor.schedule_of(0).has_turns ? 1 : 0;
    ASSERT_EQ(executor.run(), "");
    Bytes joined;
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      const Bytes& part = call.kind == kAllGather ? inputs[rank] : executor.output_of(rank);
      joined.insert(joined.end(), part.begin(), part.end());
    }
    for (int rank = 0; rank < (call.kind == kAllGather ? roster.ranks() : 1); ++rank) {
      ASSERT_TRUE(joined == (call.kind == kAllGather ? executor.output_of(rank)
                                                     : reduced(inputs, call.reduction)));
    }
  }
  EXPECT_GT(by_racks, 60);
}

}  // namespace
}  // namespace weft::relays_test
