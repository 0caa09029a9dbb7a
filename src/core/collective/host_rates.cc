#include "core/collective/host_rates.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace weft {
namespace {

// Rates are not known more closely than this, in percent.
constexpr int kAsGoodAsFull = 95;

}  // namespace

std::vector<HostId> hosts_in_order(const Roster& roster) {
  std::vector<HostId> hosts;
  hosts.reserve(roster.members());
  for (const std::vector<int>& leaf : roster.by_leaf()) {
    for (const int member : leaf) hosts.push_back(roster.hosts()[member]);
  }
  return hosts;
}

std::optional<HostRates> find_host_rates(const Roster& roster, const GroupPorts& ports) {
  if (ports.are_all_well()) return std::nullopt;
  const std::vector<HostId> hosts = hosts_in_order(roster);
  const std::set<HostId> apart = ports.hosts_apart();

  // The full rate is what a quarter of the hosts reach, so the loss of a whole plane slows none.
  std::vector<double> sums;
  for (const HostId host : hosts) {
    if (!apart.contains(host)) sums.push_back(ports.rate_of(host));
  }
  if (sums.empty()) return std::nullopt;
  const auto full = sums.begin() + 3 * std::ssize(sums) / 4;
  std::ranges::nth_element(sums, full);

  HostRates rates(hosts.size());
  std::ranges::transform(hosts, rates.begin(), [&](HostId host) {
    if (apart.contains(host)) return kApart;
    const auto percent = std::max<int64_t>(1, std::lround(kFullRate * ports.rate_of(host) / *full));
    return percent < kAsGoodAsFull ? static_cast<uint8_t>(percent) : kFullRate;
  });
  return rates;
}

}  // namespace weft
