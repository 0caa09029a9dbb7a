#include "daemon/bypass/bypass_nic.h"

#include <gtest/gtest.h>

#include "lab/testbed/nodes/planning.h"
#include "lab/testbed/scratch_directory.h"

namespace weft::bypass_nic_test {
namespace {

// It takes every frame, with a carrier or without.
struct DiscardingQueues final : bypass::FrameQueues {
  explicit DiscardingQueues(const bool& is_lit) : is_lit(is_lit) {}

  std::span<const bypass::ReceivedFrame> receive() override { return {}; }
  void release() override {}
  std::byte* add(bypass::TrafficClass, int) override { return nullptr; }
  bool send() override { return true; }
  void drop_unsent(bypass::TrafficClass) override {}
  void set_interrupt(bool) override {}
  bool has_carrier() const override { return is_lit; }
  uint64_t missed() const override { return 0; }

  const bool& is_lit;
};

struct DiscardingAdapter final : bypass::Adapter {
  explicit DiscardingAdapter(const bool& is_lit) : is_lit(is_lit) {}

  srv6::EthernetAddress address() const override { return {}; }
  std::unique_ptr<bypass::FrameQueues> open_queues(EventLoop&, int) override {
    return std::make_unique<DiscardingQueues>(is_lit);
  }

  const bool& is_lit;
};

TEST(BypassNic, APortIsDarkWithoutACarrierThoughNothingBacksUp) {
  const auto folder = std::move(*testbed::ScratchDirectory::make());
  Settings settings;
  settings.shape = {.leaves = 1, .spines = 1, .hosts_per_leaf = 2};
  settings.link_rate = Rate::from_bits_per_second(1e9);
  const Cluster cluster = *Cluster::create(folder->path() / "fabric",
                                           plan_local_cluster(settings, SwitchKind::kMemory));
  bool is_lit = true;
  const auto ports = std::make_shared<std::deque<bypass::SharedPort>>();
  ports->emplace_back(LinkPacer::for_a_lane_that_polls(cluster.plan(), 50us));
  ports->back().adapter = std::make_unique<DiscardingAdapter>(is_lit);
  ports->back().is_open = true;
  EventLoop loop;
  const Result<Nics> nics = bypass::BypassNic::open(loop, cluster, NodeId::host(0), ports, 0);
  ASSERT_TRUE(nics) << nics.error().message;
  for (const bool has_carrier : {true, false, true}) {
    is_lit = has_carrier;
    nics->front()->flush();
    EXPECT_EQ(nics->front()->is_dark(), !has_carrier);
  }
}

}  // namespace
}  // namespace weft::bypass_nic_test
