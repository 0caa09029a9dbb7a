#include <gtest/gtest.h>

#include <numeric>

#include "client/operation.h"

namespace weft::clients {
namespace {

// The library sizes the workspace without planning, so its bound must cover every plan.
void expect_covered(const Collective& collective, const Roster& roster, const Settings& settings) {
  if (!validate(collective, roster)) return;
  for (const int member : {0, roster.members() / 2, roster.members() - 1}) {
    const Result<Schedule> schedule = plan(collective, roster, roster.hosts()[member], settings);
    ASSERT_TRUE(schedule.ok());
    const BufferSizes sizes = buffer_sizes(collective, roster, roster.ranks_of(member).front());
    EXPECT_LE(schedule->scratch_bytes + 8 * schedule->incoming.size() + 64,
              workspace_bytes(collective, roster, sizes, make_welcome(0, settings)))
        << describe(collective, roster);
  }
}

void expect_all_covered(const Roster& roster, const Settings& settings) {
  using enum CollectiveKind;
  for (uint64_t count = 0; count < 1u << 31; count = count * 3 + 1) {
    for (const auto kind : {kReduceScatter, kAllGather, kBroadcast, kAllToAll, kBarrier}) {
      expect_covered({.kind = kind, .count = count}, roster, settings);
    }
    for (size_t algorithm = 0; algorithm < kAlgorithmNames.size(); ++algorithm) {
      expect_covered({.algorithm = static_cast<Algorithm>(algorithm), .count = count}, roster,
                     settings);
    }
  }
}

TEST(Workspace, CoversEveryPlanThatRelievesHosts) {
  const Settings settings{.shape = {8, 8, 8}, .link_rate = Rate::from_bits_per_second(400e9)};
  for (const int members : {3, 4, 5, 9, 16, 37}) {
    std::vector<HostId> hosts(members);
    std::iota(hosts.begin(), hosts.end(), 0);
    const Roster roster = *Roster::make(hosts, settings.shape);
    for (int relieved = 1; relieved < members; ++relieved) {
      const Relief relief{{hosts.begin(), hosts.begin() + relieved}};
      for (const uint64_t count : {300'001, 3'000'001, 30'000'001}) {
        const Collective sum{.count = count};
        const uint64_t room =
            workspace_bytes(sum, roster, buffer_sizes(sum, roster, 0), make_welcome(0, settings));
        for (const HostId host : hosts) {
          const Result<Schedule> schedule = plan(sum, roster, host, settings, relief);
          if (!schedule) continue;  // Too few hosts are left.
          EXPECT_LE(schedule->scratch_bytes + 4096, room) << relieved << " of " << members;
        }
      }
    }
  }
}

TEST(Workspace, CoversPlansByPacketsAndByAMeasuredRoundTrip) {
  const Settings settings{.shape = {64, 32, 32},
                          .link_rate = Rate::from_bits_per_second(400e9),
                          .packet_cost = 1us,
                          .shared_cores = 1};
  for (const int members : {2, 8, 13, 64, 2048}) {
    std::vector<HostId> hosts(members);
    std::iota(hosts.begin(), hosts.end(), 0);
    for (const Duration round_trip : {Duration(8ns), Duration(40us), Duration(1s)}) {
      const Roster roster = *Roster::make(hosts, settings.shape, round_trip);
      for (uint64_t count = 1; count <= 1 << 19; count *= 2) {
        expect_covered({.count = count}, roster, settings);
      }
    }
  }
}

TEST(Workspace, CoversEveryPlan) {
  for (const int members : {1, 2, 3, 7, 64, 100, 2048}) {
    for (const int ranks_per_host : {1, 3}) {
      std::vector<HostId> hosts;
      for (int rank = 0; rank < members * ranks_per_host; ++rank) hosts.push_back(rank % members);
      for (const Duration hop_delay : {Duration(1us), Duration(1ms)}) {
        const Settings settings{.shape = {64, 32, 32},
                                .link_rate = Rate::from_bits_per_second(400e9),
                                .hop_delay = hop_delay};
        expect_all_covered(*Roster::make(hosts, settings.shape), settings);
      }
    }
  }
}

}  // namespace
}  // namespace weft::clients
