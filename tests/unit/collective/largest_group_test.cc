// 16,384 hosts of 8 ranks.

#include <gtest/gtest.h>

#include <set>

#include "core/transport/success_log.h"
#include "unit/collective/trial.h"

namespace weft::largest_group_test {
namespace {

class LargestGroup : public testing::Test {
 protected:
  static Roster make_roster(const Settings& settings) {
    std::vector<HostId> hosts;
    for (const HostId host : first_hosts(16384)) hosts.insert(hosts.end(), 8, host);
    return roster_of(hosts, settings);
  }

  const Settings settings{.shape = {128, 128, 128},
                          .link_rate = Rate::from_bits_per_second(400e9),
                          .lanes = kMostLanes};
  const Roster roster = make_roster(settings);
};

TEST_F(LargestGroup, UsesEveryLane) {
  using enum CollectiveKind;
  for (const Collective& call : {Collective{.kind = kAllReduce, .count = 64 << 20},
                                 Collective{.kind = kReduce, .count = 4ULL << 30},
                                 Collective{.kind = kReduceScatter, .count = 4096},
                                 Collective{.kind = kAllGather, .count = 4096}}) {
    const Result<Schedule> schedule = plan(call, roster, 5000, settings);
    ASSERT_TRUE(schedule) << schedule.error().message;
    std::array<uint64_t, kMostLanes> bytes{};
    for (const Stream& stream : schedule->outgoing) bytes[stream.lane] += stream.length(1);
    EXPECT_GT(std::ranges::min(bytes), std::ranges::max(bytes) / 2) << name_of(call.kind);
  }
}

TEST_F(LargestGroup, UsesSomeLanesIfATensorIsTooSmallForAll) {
  const auto least = static_cast<uint64_t>(settings.tuning.least_slice) * settings.slot_bytes();
  for (const auto& [slices, lanes] : {std::pair{3, 1}, {4, 4}, {15, 15}, {17, kMostLanes}}) {
    EXPECT_EQ(load_of({.count = slices * least / sizeof(float)}, roster, settings).lanes, lanes);
  }
}

TEST_F(LargestGroup, HasRoomForTheStreamsOfARoot) {
  const Collective call{.kind = CollectiveKind::kReduce, .count = 4ULL << 30};
  const Result<Schedule> schedule = plan(call, roster, 0, settings);
  EXPECT_TRUE(schedule) << schedule.error().message;
}

TEST_F(LargestGroup, HasRoomForTheStreamsOfAnAllToAll) {
  const Collective call{.kind = CollectiveKind::kAllToAll, .count = 4096};
  const Result<Schedule> schedule = plan(call, roster, 5000, settings);
  EXPECT_TRUE(schedule) << schedule.error().message;
}

TEST_F(LargestGroup, GathersSmallPartsInFewPackets) {
  const Schedule schedule =
      *plan({.kind = CollectiveKind::kAllGather, .count = 2}, roster, 5000, settings);
  uint64_t packets = 0;
  for (const Stream& stream : schedule.outgoing) {
    packets += stream.length(settings.slot_bytes()) / settings.slot_bytes();
  }
  EXPECT_LT(packets, roster.ranks() / 32);
}

TEST_F(LargestGroup, KeepsTheMessagesOfAllPairsApart) {
  std::vector<uint64_t> words(64 * RecordTable::kRowWords);
  RecordTable table(words, 0);
  std::set<Sequence> queues;
  for (const int sender : {0, 65535, 65536, 131071}) {
    for (const int receiver : {0, 65535, 65536, 131071}) {
      const Sequence sequence = send_sequence(sender, receiver, UINT32_MAX, 7);
      EXPECT_EQ(sending_rank(sequence), sender);
      EXPECT_EQ(receiving_rank(sequence), receiver);
      EXPECT_TRUE(queues.insert(queue_of(sequence)).second);
      SuccessLog(table, 64).append({1, sequence}, 9);
      EXPECT_EQ(SuccessLog(table, 64).runs().back().second.last, sequence);
    }
  }
}

TEST_F(LargestGroup, IsToldIfATensorIsTooLargeForItsAlgorithm) {
  const Result<Schedule> schedule =
      plan({.algorithm = Algorithm::kRecursiveDoubling, .count = 1ULL << 40}, roster, 0,
           {.shape = settings.shape, .link_rate = settings.link_rate});
  ASSERT_FALSE(schedule);
  EXPECT_NE(schedule.error().message.find("split it"), std::string::npos);
}

}  // namespace
}  // namespace weft::largest_group_test
