#include "core/account/clock_errors.h"

#include <algorithm>
#include <deque>
#include <map>

namespace weft {

// Shortest paths from a source that is joined to every host, by Bellman and Ford's queue.
std::vector<std::chrono::nanoseconds> find_clock_errors(std::span<const CallAccount> accounts) {
  using std::chrono::nanoseconds;
  // Drift can make bounds contradict each other, and the corrections would then never end.
  constexpr int kMostCorrections = 64;
  constexpr nanoseconds kLargestError = 24h * 365 * 140;

  std::map<HostId, size_t> index_of;
  for (size_t index = 0; index < accounts.size(); ++index) index_of[accounts[index].host] = index;
  std::vector<std::vector<std::pair<size_t, nanoseconds>>> readers(accounts.size());
  std::deque<size_t> changed;
  for (size_t index = 0; index < accounts.size(); ++index) {
    for (const auto& [peer, lag] : accounts[index].clock_readings) {
      const auto sender = index_of.find(peer);
      if (sender == index_of.end() || lag < -kLargestError || lag > kLargestError) continue;
      readers[sender->second].emplace_back(index, lag);
      if (lag < 0s) changed.push_back(sender->second);
    }
  }

  std::vector<nanoseconds> errors(accounts.size());
  std::vector<int> corrections(accounts.size());
  for (; !changed.empty(); changed.pop_front()) {
    const size_t sender = changed.front();
    for (const auto& [reader, lag] : readers[sender]) {
      const nanoseconds bound = std::max(errors[sender] + lag, -kLargestError);
      if (bound >= errors[reader] || ++corrections[reader] > kMostCorrections) continue;
      errors[reader] = bound;
      changed.push_back(reader);
    }
  }

  std::vector<nanoseconds> sorted = errors;
  std::ranges::sort(sorted);
  for (nanoseconds& error : errors) error -= sorted[sorted.size() / 2];
  return errors;
}

}  // namespace weft
