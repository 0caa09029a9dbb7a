#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

#include "core/collective/relief_choice.h"
#include "unit/collective/trial.h"

namespace weft::mixed_settings_test {
namespace {

// All that other hosts can see of a schedule.
auto streams_between_hosts(const Schedule& schedule, HostId self) {
  std::vector<std::tuple<bool, HostId, int, uint64_t>> streams;
  for (const auto* each_way : {&schedule.outgoing, &schedule.incoming}) {
    for (const Stream& stream : *each_way) {
      if (stream.peer == self) continue;
      streams.emplace_back(each_way == &schedule.outgoing, stream.peer, stream.ordinal,
                           stream.layout);
    }
  }
  return streams;
}

Settings with_one_change(Settings settings, Random& random) {
  const double factor = 0.25 + 3 * random.unit();
  switch (random.below(7)) {
    case 0:
      settings.link_rate = settings.link_rate * factor;
      break;
    case 1:
      settings.hop_delay = scaled(settings.hop_delay, factor);
      break;
    case 2:
      settings.quiet_hop_delay = scaled(settings.hop_delay, factor / 4);
      break;
    case 3:
      settings.packet_cost = scaled(settings.hop_delay, factor);
      break;
    case 4:
      settings.planned_spines = 1 + static_cast<int>(random.below(8));
      break;
    case 5:
      settings.payload_bytes += 16;
      break;
    default:
      ++settings.shape.hosts_per_leaf;
  }
  return settings;
}

TEST(MixedSettings, HostsHaveTheSameDigestOfChoicesOnlyIfAllWouldPlanTheSameStreams) {
  using enum CollectiveKind;
  int alike = 0;
  int apart = 0;
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    const CollectiveKind kind = std::array{kAllReduce,     kAllReduce, kAllReduce,
                                           kReduceScatter, kAllGather, kBroadcast}[seed % 6];
    Trial trial(kind, seed % 6 == 0 ? Algorithm::kTwoLevel : Algorithm::kAuto, seed);
    const Collective& call = trial.collective;
    const Settings other = with_one_change(trial.settings, trial.random);
    const Roster roster = roster_of(trial.hosts, trial.settings);
    const Roster other_roster = roster_of(trial.hosts, other);
    Relief relief;
    if (seed % 6 == 1 && may_relieve(call, roster, trial.settings)) {
      relief = relief_of({trial.hosts[0]}, roster);
    }
    const Result<Schedule> first = plan(call, roster, trial.hosts[0], trial.settings, relief);
    if (!first) continue;  // Too few hosts for a relief.

    for (const HostId host : roster.hosts()) {
      const Result<Schedule> usual = plan(call, roster, host, trial.settings, relief);
      ASSERT_EQ(usual->choices, first->choices) << "seed " << seed;
      const Result<Schedule> odd = plan(call, other_roster, host, other, relief);
      if (!odd || odd->choices != usual->choices) {
        ++apart;
        continue;
      }
      ++alike;
      ASSERT_EQ(streams_between_hosts(*odd, host), streams_between_hosts(*usual, host))
          << "seed " << seed;
    }
  }
  EXPECT_GT(apart, 1000);
  EXPECT_GT(alike, apart) << "settings that change no choice must not keep hosts apart";
}

}  // namespace
}  // namespace weft::mixed_settings_test
