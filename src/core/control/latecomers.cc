#include "core/control/latecomers.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <optional>

namespace weft {
namespace {

constexpr int kLeastLateCalls = 3;

// The stages of a pipeline wait for each other in turn, and none of them is late.
constexpr double kLeastPartOfAllWaiting = 0.75;

struct Lateness {
  int calls = 0;
  double seconds = 0;
  double weighted_seconds = 0;
};

std::optional<Latecomer> find_latecomer_of_job(const StepHistory::Steps& steps) {
  std::map<HostId, Lateness> by_host;
  double in_calls = 0;
  double waiting = 0;
  for (const StepView* step : steps) {
    const double wait = step->wait_seconds();
    in_calls += step->weight * (wait + step->own_seconds());
    if (!is_notable_delay(wait, step->longest_seconds)) continue;
    Lateness& late = by_host[step->last_to_enter];
    ++late.calls;
    late.seconds += wait;
    late.weighted_seconds += step->weight * wait;
    waiting += step->weight * wait;
  }
  for (const auto& [host, late] : by_host) {
    if (late.calls < kLeastLateCalls || !is_notable_delay(late.weighted_seconds, in_calls) ||
        late.weighted_seconds < kLeastPartOfAllWaiting * waiting) {
      continue;
    }
    return Latecomer{host, fmt::format("it entered {} of the last {} operations last, and kept the "
                                       "others waiting {:.0f} ms each time",
                                       late.calls, steps.size(), 1000 * late.seconds / late.calls)};
  }
  return std::nullopt;
}

}  // namespace

std::vector<Latecomer> find_latecomers(const StepHistory& history, Instant now) {
  // Without a name, each group counts as a job.
  std::map<std::pair<std::string, uint64_t>, StepHistory::Steps> by_job;
  for (const StepView* step : history.of_last_minute(now)) {
    // The host that has yet to report a slow call may well be the one that it waited for.
    const bool is_unexplained = !step->is_sampled && step->hosts < step->hosts_in_all &&
                                !is_notable_delay(step->wait_seconds(), step->longest_seconds);
    if (step->hosts < 2 || !step->error.empty() || is_unexplained) continue;
    by_job[{step->job, step->job.empty() ? step->key.group : 0}].push_back(step);
  }
  std::vector<Latecomer> found;
  for (const auto& [job, steps] : by_job) {
    std::optional<Latecomer> late = find_latecomer_of_job(steps);
    if (late && std::ranges::count(found, late->host, &Latecomer::host) == 0) {
      found.push_back(std::move(*late));
    }
  }
  return found;
}

}  // namespace weft
