// Links and hosts whose trouble is easily mistaken for another.

#include "unit/sim/simulate.h"

namespace weft::sim {
namespace {

// The last path still carries 1 Gb/s, at which a step needs 9 ms.
TEST(LinkTrouble, ProbesLeaveRoomForDataOnALastPathThatCrawls) {
  for (int seed = 1; seed <= 3; ++seed) {
    expect_every_step_ok(simulate(fmt::format("seed = {}", seed) + R"(
      fabric = {leaves = 3, spines = 2, hosts_per_leaf = 4, link_rate = '100Gbps'}
      job = [{kind = 'permutation', hosts = '0,4', size = '1MiB', steps = 5, timeout = '2s'}]
      fault = [{kind = 'degrade', link = 'spine0>leaf1', share = 0.01, at = '10us'},
               {kind = 'blackhole', link = 'leaf0>spine1', at = '100us'}])"));
  }
}

}  // namespace
}  // namespace weft::sim
