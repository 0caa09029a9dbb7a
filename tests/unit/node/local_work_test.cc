#include <gtest/gtest.h>

#include "unit/node/bare_hosts.h"

namespace weft::local_work_test {
namespace {

TEST(LocalWork, IsBoundedForEachTurnOfTheLoopAndSharedAmongOperations) {
  constexpr GroupId kGroups = 100;
  constexpr int kSlots = 200;
  BareHosts hosts({1, 1, 2}, 1);
  hosts.run_for(1s);
  std::vector<const Storage*> storages;
  for (GroupId group = 1; group <= kGroups; ++group) {
    Request request = hosts.request({group, 0}, {0}, 10s);
    request.schedule.incoming = hosts.streams(0, 1, kSlots);
    storages.push_back(request.storage);
    hosts.host(0).submit(std::move(request), hosts.now());
  }
  const auto slots_done = [&] {
    uint64_t bytes = 0;
    for (const Storage* storage : storages) bytes += storage->saved(0);
    return bytes / hosts.settings().slot_bytes();
  };

  hosts.run_for(BareHosts::kTick);
  EXPECT_GT(slots_done(), 0);
  EXPECT_LE(slots_done(), 256);

  hosts.run_for(kGroups / 2 * BareHosts::kTick);
  for (const Storage* storage : storages) EXPECT_GT(storage->saved(0), 0);

  hosts.run_for(1s);
  for (GroupId group = 1; group <= kGroups; ++group)
    EXPECT_TRUE(hosts.has_succeeded(0, {group, 0}));
}

}  // namespace
}  // namespace weft::local_work_test
