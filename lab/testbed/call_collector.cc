#include "lab/testbed/call_collector.h"

#include <algorithm>

namespace weft::testbed {
namespace {

// The library makes these by itself.
bool is_incidental(const CallAccount& account) {
  return account.description.starts_with("roll call") || account.description.starts_with("barrier");
}

}  // namespace

void CallCollector::add(std::string_view encoded, Duration ended) {
  if (encoded.empty()) complete_until_ = std::min(complete_until_, ended);
  std::optional<CallAccount> account = decode_account(encoded);
  if (!account || is_incidental(*account)) return;
  Call& call = calls_[{account->group, account->sequence}];
  call.first_end = std::min(call.first_end, ended);

  // A daemon that is killed just after a call has ended may be followed by one that ends it again.
  if (account->is_resumed &&
      std::ranges::count(call.accounts, account->host, &CallAccount::host) > 0) {
    return;
  }
  call.accounts.push_back(std::move(*account));
}

void CallCollector::add_tables(const Scenario& scenario, Record& record) const {
  for (const auto& [id, call] : calls_) {
    const auto job = std::ranges::find(scenario.jobs, call.accounts.front().job, &Job::name);
    if (job == scenario.jobs.end() || job->kind == JobKind::kTransfers) continue;
    std::vector<StepRecord>& steps = record.jobs[job - scenario.jobs.begin()].steps;
    if (steps.empty()) continue;
    // A failed step is the last, and ends with the first failure.
    StepRecord& step = *std::ranges::lower_bound(steps.begin(), steps.end() - 1, call.first_end, {},
                                                 &StepRecord::end);
    if (step.end < complete_until_) step.add_call(call.accounts, scenario.settings.shape);
  }
}

}  // namespace weft::testbed
