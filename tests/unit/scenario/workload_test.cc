#include "lab/scenario/workload.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "unit/scenario/examples.h"

namespace weft::workload_test {
namespace {

using testing::ElementsAre;

TEST(Workload, StripingPutsNeighboursOnDifferentLeaves) {
  const Workload workload(
      on_small_fabric(R"(job = [{kind = "incast", size = "1KB", placement = "striped"}])"), 0);
  EXPECT_THAT(workload.ranks(), ElementsAre(0, 2, 1, 3));
  EXPECT_THAT(workload.transfers(0),
              ElementsAre(Transfer{2, 0, 1000}, Transfer{1, 0, 1000}, Transfer{3, 0, 1000}));
}

TEST(Workload, TransfersFollowTheirLaws) {
  const Workload workload(on_small_fabric(R"(
    job = [{kind = "transfers", count = 20000, zipf = 1, min_size = "1KB", size = "100KB"}])"),
                          0);
  std::array<int, 4> received{};
  int small = 0;
  for (const Transfer& transfer : workload.transfers(0)) {
    ASSERT_NE(transfer.from, transfer.to);
    ASSERT_TRUE(transfer.bytes >= 1000 && transfer.bytes <= 100'000);
    ++received[transfer.to];
    small += transfer.bytes < 10'000;
  }
  for (int rank = 0; rank < 4; ++rank) EXPECT_NEAR(received[rank], 9600 / (rank + 1), 250);
  EXPECT_NEAR(small, 10000, 250);
  EXPECT_EQ(workload.transfers(1), workload.transfers(1));
  EXPECT_NE(workload.transfers(1), workload.transfers(0));
}

TEST(Workload, UnevenPartsAddUpToTheSizeAndFavourTheFirstRanks) {
  const Workload workload(
      on_small_fabric(R"(job = [{kind = "alltoallv", size = "1000003B", zipf = 1}])"), 0);
  std::array<uint64_t, 4> received{};
  for (int step = 0; step < 100; ++step) {
    for (int rank = 0; rank < 4; ++rank) {
      const std::vector<uint64_t> parts = workload.parts_sent(step, 0, rank);
      EXPECT_EQ(std::reduce(parts.begin(), parts.end()), 1000003);
      EXPECT_EQ(parts[rank], 0);
      std::ranges::transform(received, parts, received.begin(), std::plus());
    }
  }
  EXPECT_TRUE(std::ranges::is_sorted(received, std::greater()));
  EXPECT_GT(received[0], 2 * received[3]);
  EXPECT_NE(workload.parts_sent(1, 0, 0), workload.parts_sent(0, 0, 0));
}

TEST(Workload, LatenessIsDrawnAfreshEachStepWithinTheSkew) {
  const Workload workload(
      on_small_fabric(R"(job = [{kind = "alltoall", size = "1KB", skew = "1ms"}])"), 0);
  for (int rank = 0; rank < 4; ++rank) {
    EXPECT_LE(workload.lateness(0, rank), workload.largest_lateness(0));
    EXPECT_NE(workload.lateness(0, rank), workload.lateness(1, rank));
  }
  EXPECT_LE(workload.largest_lateness(0), 1ms);
}

}  // namespace
}  // namespace weft::workload_test
