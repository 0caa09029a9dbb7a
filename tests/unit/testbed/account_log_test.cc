#include "lab/testbed/nodes/account_log.h"

#include <gtest/gtest.h>

#include <memory>

#include "lab/testbed/call_collector.h"

namespace weft::account_log_test {
namespace {

TEST(AccountLog, KeepsNothingBeforeARun) {
  const auto log = std::make_unique<AccountLog>();
  log->append({.hosts = 1}, Instant());
  EXPECT_TRUE(log->read().empty());
}

// A host that is missing from a table would be taken for a late one.
TEST(AccountLog, StepsHaveTablesUntilTheFirstLogIsFull) {
  constexpr int kSteps = 40;
  Scenario scenario;
  scenario.settings.shape = {.leaves = 1, .spines = 1, .hosts_per_leaf = 2};
  scenario.jobs.push_back({.name = "train"});
  Record record;
  std::vector<StepRecord>& steps = record.jobs.emplace_back().steps;
  for (int step = 0; step < kSteps; ++step) steps.push_back({.end = step * 1s + 500ms});

  testbed::CallCollector calls;
  size_t fewest = kSteps;
  for (const HostId host : {0, 1}) {
    const auto log = std::make_unique<AccountLog>();
    log->start_again(2000 + 1000 * host);
    for (uint64_t step = 0; step < kSteps; ++step) {
      log->append({.host = host, .sequence = step, .job = "train", .hosts = 2}, Instant(step * 1s));
    }
    fewest = std::min(fewest, log->read().size() - 1);
    for (const auto& [ended, account] : log->read()) calls.add(account, ended.time_since_epoch());
  }
  calls.add_tables(scenario, record);

  ASSERT_TRUE(fewest > 5 && fewest < kSteps - 5);
  for (size_t step = 0; step < kSteps; ++step) {
    ASSERT_EQ(steps[step].calls.size(), step < fewest ? 1U : 0U);
    if (step >= fewest) continue;
    EXPECT_EQ(steps[step].calls[0].sequence, step);
    EXPECT_EQ(steps[step].calls[0].hosts_heard, 2);
  }
}

}  // namespace
}  // namespace weft::account_log_test
