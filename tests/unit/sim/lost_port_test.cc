#include "unit/sim/simulate.h"

namespace weft::sim {
namespace {

// At the slow hosts' pace, each step would take about 1.3.
TEST(LostPorts, OfAHostAndThenOfARackCostAutoLittle) {
  const ScenarioResult result = simulate(
      "fabric = {planes = 4, leaves = 4, spines = 4, hosts_per_leaf = 8, link_rate = '25Gbps'}\n"
      "job = [{name = 'a', kind = 'allreduce', size = '24MiB', steps = 3}]\n"
      "fault = [{kind = 'down', link = 'host13-leaf5', at = '1ms'},"
      "         {kind = 'kill', node = 'leaf10', at = '5ms'}]");
  EXPECT_LT(slowdown_of(result), 1.25);
}

TEST(HostsWithNoCommonPlane, AreInOneAllReduceOfAnySize) {
  for (const char* job : {"size = '8B', start = '3ms'", "size = '100KB', start = '3ms'",
                          "size = '8MiB'", "size = '8MiB', hosts = '0-2'"}) {
    SCOPED_TRACE(job);
    expect_every_step_ok(simulate(
        fmt::format("fabric = {{planes = 2, leaves = 3, spines = 2, hosts_per_leaf = 2, link_rate "
                    "= '25Gbps'}}\n"
                    "job = [{{name = 'a', kind = 'allreduce', steps = 2, timeout = '50ms', {}}}]\n"
                    "fault = [{{kind = 'down', link = 'host0-leaf0', at = '200us'}},"
                    "         {{kind = 'down', link = 'host1-leaf3', at = '1ms'}}]",
                    job),
        {.payloads = Payloads::kReal}));
  }
}

}  // namespace
}  // namespace weft::sim
