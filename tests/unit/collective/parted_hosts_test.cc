// Whatever ports and uplinks are missing, the plan that wins joins only hosts that have a path.

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "core/collective/relief_choice.h"
#include "core/topology/planner.h"
#include "unit/collective/trial.h"

namespace weft::parted_hosts_test {
namespace {

class PartedHosts : public testing::Test {
 protected:
  static constexpr int kHosts = 6;
  static constexpr int kPlanes = 3;
  static constexpr int kSpines = 2;

  PartedHosts() { mend_all(); }

  void mend_all() {
    dead_.clear();
    paths_.clear();
    for (int plane = 0; plane < kPlanes; ++plane) paths_.push_back(plan_paths(shape_, 0, plane));
  }

  Link port(HostId host, int plane) const { return shape_.link_from(NodeId::host(host), plane); }
  Link uplink(HostId host, int plane, int spine) const {
    return Link::up(shape_.leaf_of(host, plane), shape_.spine_at(plane, spine));
  }
  void kill(Link link) { dead_.push_back({.link = link, .condition = Condition::kBlackholed}); }
  void uncable(HostId host, int plane) {
    auto map = std::make_shared<PlaneMap>(*paths_[plane].map);
    map->hosts.reset(host);
    paths_[plane].map = std::move(map);
  }

  bool works(Link link) const { return std::ranges::count(dead_, link, &LinkState::link) == 0; }
  bool has_port(HostId host, int plane) const {
    return paths_[plane].map->hosts[host] && works(port(host, plane));
  }
  bool has_path(HostId from, HostId to) const {
    for (int plane = 0; plane < kPlanes; ++plane) {
      if (!has_port(from, plane) || !has_port(to, plane)) continue;
      if (shape_.rack_of(from) == shape_.rack_of(to)) return true;
      for (int spine = 0; spine < kSpines; ++spine) {
        if (works(uplink(from, plane, spine)) && works(uplink(to, plane, spine))) return true;
      }
    }
    return false;
  }
  bool some_host_reaches_all() const {
    return std::ranges::any_of(roster_.hosts(), [&](HostId from) {
      return std::ranges::all_of(roster_.hosts(), [&](HostId to) { return has_path(from, to); });
    });
  }

  ReliefChoice view_of(HostId host, const Collective& call) const {
    ReliefChoice view{call, roster_, settings_, host, dead_};
    for (const PathSet& plane : paths_) view.planes.push_back({&plane});
    return view;
  }

  // Each host begins with its own choice, and may amend a greater one as it takes that over.
  Relief winner(const Collective& call) const {
    Relief relief;
    for (const HostId host : roster_.hosts())
      relief = std::max(relief, view_of(host, call).at_start());
    for (Relief before; std::exchange(before, relief) != relief;) {
      for (const HostId host : roster_.hosts()) {
        relief = std::max(relief, view_of(host, call).revised(relief, UINT64_MAX));
      }
    }
    return relief;
  }

  testing::AssertionResult is_routable() {
    if (!some_host_reaches_all()) return testing::AssertionSuccess();
    for (const Collective& call :
         {Collective{.kind = CollectiveKind::kBarrier}, Collective{.count = 10}, large_}) {
      const Relief relief = winner(call);
      const auto [streams, is_new] = streams_.try_emplace({call.count, relief});
      for (HostId host = 0; is_new && host < kHosts; ++host) {
        const Schedule schedule = *plan(call, roster_, host, settings_, relief);
        for (const Stream& stream : schedule.outgoing) streams->second.insert({host, stream.peer});
      }
      for (const auto& [from, to] : streams->second) {
        if (has_path(from, to)) continue;
        return testing::AssertionFailure()
               << call.count << " elements go from " << from << " to " << to;
      }
    }
    return testing::AssertionSuccess();
  }

  Shape shape_{3, kSpines, 2, kPlanes};
  Settings settings_{
      .shape = shape_, .link_rate = Rate::from_bits_per_second(1e9), .payload_bytes = 1024};
  Roster roster_ = roster_of(first_hosts(kHosts), settings_);
  Collective large_{.count = 20'000};
  std::vector<LinkState> dead_;
  std::vector<PathSet> paths_;
  std::map<std::pair<uint64_t, Relief>, std::set<std::pair<HostId, HostId>>> streams_;
};

TEST_F(PartedHosts, ByEveryStateOfTheirPorts) {
  ASSERT_TRUE(may_share_by_rates(large_, roster_, settings_));
  for (unsigned state = 0; state < 1U << kHosts * kPlanes; ++state) {
    // The two hosts of a rack are alike.
    const auto of_host = [&](int host) { return state >> host * kPlanes & 7; };
    if (of_host(0) > of_host(1) || of_host(2) > of_host(3) || of_host(4) > of_host(5)) continue;
    dead_.clear();
    for (int bit = 0; bit < kHosts * kPlanes; ++bit) {
      if ((state >> bit & 1) != 0) kill(port(bit / kPlanes, bit % kPlanes));
    }
    ASSERT_TRUE(is_routable()) << state;
  }
}

TEST_F(PartedHosts, ByMissingCablesAndDeadUplinksToo) {
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    mend_all();
    for (int plane = 0; plane < kPlanes; ++plane) {
      const bool is_only_room = plane == 2 && trial % 4 == 0;
      for (HostId host = 0; host < kHosts; ++host) {
        if (is_only_room || random.below(8) == 0) uncable(host, plane);
        if (random.below(8) == 0) kill(port(host, plane));
        if (random.below(3) == 0) kill(uplink(host, plane, host % kSpines));
      }
    }
    ASSERT_TRUE(is_routable()) << trial;
  }
}

TEST_F(PartedHosts, NobodyIsSlowForAPlaneThatAllLack) {
  for (HostId host = 0; host < kHosts; ++host) {
    kill(port(host, 1));
    uncable(host, 2);
  }
  EXPECT_TRUE(winner(large_).empty());
}

TEST_F(PartedHosts, AnUncabledOrDrainedPortAddsNoRate) {
  large_.count = 1 << 24;
  for (const int plane : {0, 1}) {
    uncable(1, plane);
    paths_[plane].drained = SharedArray<Link>(std::vector{port(4, plane)});
  }
  EXPECT_THAT(winner(large_).rates(kHosts), testing::ElementsAre(100, 33, 100, 100, 33, 100));
}

TEST_F(PartedHosts, APeersReliefForALargerGroupIsNotAmended) {
  for (const int plane : {0, 1}) kill(port(0, plane));
  kill(port(1, 2));
  const Relief stray = Relief::of(HostRates(1000, 50));
  EXPECT_EQ(view_of(2, large_).revised(stray, UINT64_MAX), stray);
}

}  // namespace
}  // namespace weft::parted_hosts_test
