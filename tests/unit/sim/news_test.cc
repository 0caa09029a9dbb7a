#include "lab/sim/watcher.h"
#include "unit/sim/simulate.h"

// What it costs to tell every host of a switch or a plane that is out, and whom they blame.
namespace weft::sim::news_test {
namespace {

using testing::ElementsAre;

struct NewsCounter : Watcher {
  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant) override {
    notices += link.from.is_host() && packet.kind == PacketKind::kNotice;
    return true;
  }
  void link_changed(NodeId node, const LinkState& state, Instant now) override {
    entries.erase({node, state.link});
    if (node.is_host() && state.version > 0) entries.insert({node, state.link});
    first_change = std::min(first_change, now);
    last_change = std::max(last_change, now);
  }

  int notices = 0;
  std::set<std::pair<NodeId, Link>> entries;  // In all hosts' tables together.
  Instant first_change = kNever;
  Instant last_change = Instant::min();
};

// A notice from each of four relays for each of the 64 cables would be 256.
TEST(News, OfADeadSpineReachesEachHostInAFewNotices) {
  NewsCounter news;
  const ScenarioResult result = simulate(R"(
    fabric = {leaves = 64, spines = 8, hosts_per_leaf = 16, link_rate = '100Gbps'}
    job = [{kind = 'incast', hosts = '0,16', size = '12MB'}]
    fault = [{kind = 'kill', node = 'spine3', at = '50us'}])",
                                         {.watcher = &news});
  EXPECT_THAT(result["blamed"], ElementsAre("spine3"));
  EXPECT_EQ(news.entries.size(), 1024 * 2 * 64);
  EXPECT_LT(news.notices / 1024, 150);
}

TEST(News, OfAPlaneThatDiesAndHealsIsNotFromEveryHostToEveryHost) {
  NewsCounter news;
  const ScenarioResult result = simulate(R"(
    fabric = {planes = 2, leaves = 12, spines = 2, hosts_per_leaf = 1, link_rate = '10Gbps'}
    job = [{kind = 'permutation', size = '4MB', steps = 22}]
    fault = [{kind = 'kill', node = 'plane0', at = '1ms', until = '6ms'}])",
                                         {.watcher = &news});
  EXPECT_THAT(result["blamed"], ElementsAre("plane0"));
  EXPECT_EQ(news.entries.size(), 2 * 12);  // Each host knows only of its own cable.
  const auto& last = result["jobs"][0]["steps"].back();
  EXPECT_LT(last["seconds"].get<double>(), 1.15 * last["ideal_s"].get<double>());
}

TEST(News, OfAPortThatStaysDeadAfterItsPlaneReachesEveryHost) {
  struct Knowers : Watcher {
    void link_changed(NodeId node, const LinkState& state, Instant) override {
      if (!node.is_host() || state.link.to != NodeId::host(5)) return;
      hosts.erase(node);
      if (state.failed()) hosts.insert(node);
    }
    std::set<NodeId> hosts;
  } knowers;
  simulate(R"(
    fabric = {planes = 2, leaves = 12, spines = 2, hosts_per_leaf = 1, link_rate = '10Gbps'}
    job = [{name = 'a', kind = 'permutation', size = '8MB'},
           {name = 'b', kind = 'permutation', size = '1MB', start = '2s'}]
    fault = [{kind = 'kill', node = 'plane0', at = '1ms', until = '6ms'},
             {kind = 'blackhole', link = 'host5-leaf5', at = '2ms'}])",
           {.watcher = &knowers});
  EXPECT_EQ(knowers.hosts.size(), 12);
}

// Hosts cannot know that it will wake. But once it has, their own probes show that nothing was
// lost.
TEST(News, OfALeafThatStallsNamesNoCableAndEndsWithTheStall) {
  const std::string text = R"(
    fabric = {leaves = 2, spines = 2, hosts_per_leaf = 4, link_rate = '10Gbps'}
    job = [{kind = 'permutation', placement = 'striped', size = '24MB'}]
    fault = [{kind = 'pause', node = 'leaf1', at = '1ms', until = '21ms'}])";
  Settings settings = settings_in_simulation(*parse_scenario(text, "test"));
  settings.stall_allowance = 2ms;
  NewsCounter news;
  const ScenarioResult result = simulate(text, {.watcher = &news, .settings = settings});
  expect_every_step_ok(result);
  EXPECT_THAT(result["blamed"], ElementsAre("leaf1"));
  const double first_verdict_s = result["faults"][0]["detected_s"];
  EXPECT_LT(first_verdict_s + to_seconds(news.last_change - news.first_change), 0.023);
}

}  // namespace
}  // namespace weft::sim::news_test
