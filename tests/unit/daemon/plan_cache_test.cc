#include <gtest/gtest.h>

#include <thread>

#include "daemon/clients/planner.h"
#include "unit/collective/trial.h"

namespace weft::clients::plan_cache_test {
namespace {

uint64_t fingerprint_of(const std::shared_ptr<PendingPlan>& plan) {
  while (!plan->is_ready) std::this_thread::yield();
  return plan->fingerprint;
}

TEST(PlanCache, GivesARepeatedCallItsOwnPlanAtOnce) {
  const Settings settings = full_size();
  Planner planner;
  for (const bool is_repeat : {false, true}) {
    static const std::array rosters = {
        std::make_shared<const Roster>(roster_of(first_hosts(2048), settings)),
        std::make_shared<const Roster>(roster_of(first_hosts(2047), settings))};
    for (const auto& roster : rosters) {
      for (const Relief& relief : {Relief(), relief_of({1}, *roster)}) {
        for (const uint64_t count : {1 << 20, 1 << 21}) {
          const auto start = [&](Planner& by) {
            return by.start({.count = count}, roster, 0, settings, relief, Finish::kAlone);
          };
          const std::shared_ptr<PendingPlan> plan = start(planner);
          EXPECT_TRUE(plan->is_ready || !is_repeat);
          Planner fresh;
          EXPECT_EQ(fingerprint_of(plan), fingerprint_of(start(fresh)));
        }
      }
    }
  }
}

TEST(PlanCache, ForgetsTheLongestUnused) {
  const auto roster = std::make_shared<const Roster>(roster_of(first_hosts(2), full_size()));
  const auto key = [&](uint64_t count) { return PlanCache::Key{roster, {.count = count}}; };
  PlanCache cache;
  for (uint64_t count = 0; count < 1000; ++count) {
    cache.offer(key(count), {}, count);
    ASSERT_NE(cache.find(key(0)), nullptr);
  }
  EXPECT_EQ(cache.find(key(1)), nullptr);
  EXPECT_EQ(cache.find(key(999))->fingerprint, 999);
}

}  // namespace
}  // namespace weft::clients::plan_cache_test
