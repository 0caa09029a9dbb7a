#include "core/collective/relief_choice.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "core/collective/chooser.h"
#include "core/collective/grid.h"

namespace weft {
namespace {

// In a smaller tensor's time the latency counts for more than any cable does.
constexpr uint64_t kFewestLatencies = 4;

// A change of plan changes the last bits of a sum, and the estimates are rough.
constexpr double kWorthHaving = 1.03;

// A loss costs its repeat, and half as much again while what is gated behind it waits.
constexpr double kCostOfALoss = 1.5;

// The part of a sound link's work that this one does.
double share_of(const LinkState& state) {
  const double loss = state.loss_in_ten_thousand / 1e4;
  return std::max(state.rate_in_percent / 100.0 * (1 - kCostOfALoss * loss), 0.01);
}

// The group's unwell cables by their worse direction, the slowest first. No plan helps a dead one.
std::vector<std::pair<double, HostId>> slow_cables(const Roster& roster,
                                                   std::span<const LinkState> links) {
  std::map<HostId, double> shares;
  for (const LinkState& state : links) {
    if (!state.link.touches_host() || state.condition == Condition::kHealthy ||
        state.condition == Condition::kBlackholed) {
      continue;
    }
    const HostId host = state.link.host_end().index();
    if (roster.member_at(host) == Roster::kNoMember) continue;
    double& share = shares.try_emplace(host, 1).first->second;
    share = std::min(share, share_of(state));
  }
  std::vector<std::pair<double, HostId>> cables;
  cables.reserve(shares.size());
  for (const auto& [host, share] : shares) cables.emplace_back(share, host);
  std::ranges::sort(cables);
  return cables;
}

}  // namespace

bool may_relieve(const Collective& collective, const Roster& roster, const Settings& settings) {
  return collective.kind == CollectiveKind::kAllReduce &&
         collective.algorithm == Algorithm::kAuto && roster.members() > 2 &&
         collective.count * size_of(collective.element) >
             kFewestLatencies * settings.latency_bytes();
}

Relief choose_relief(const Collective& collective, const Roster& roster, const Settings& settings,
                     std::span<const LinkState> links, double part_left, const Relief& in_force) {
  const std::vector<std::pair<double, HostId>> cables = slow_cables(roster, links);
  if (cables.empty()) return {};

  // Times are in bytes, as in Grid.
  const uint64_t bytes = collective.count * size_of(collective.element);
  const double once = static_cast<double>(bytes) / cables.front().first;
  const double usual = 2 * once * (1 - 1.0 / roster.members()) +
                       Grid::best(roster, {}, bytes, Costs::of(settings)).value().idle;

  const auto grid_for = [&](std::span<const HostId> relieved) {
    return Grid::best(roster, relieved, bytes, Costs::of(settings));
  };
  std::vector<HostId> slowest_first;
  slowest_first.reserve(cables.size());
  for (const auto& [share, host] : cables) slowest_first.push_back(host);

  double least = part_left * usual / kWorthHaving;
  size_t chosen = 0;
  for (size_t count = 1; count <= std::min(cables.size(), Relief::kMostHosts); ++count) {
    const double slowest_left = count < cables.size() ? cables[count].first : 1;
    if (slowest_left == cables[count - 1].first) continue;
    const std::optional<Grid> grid = grid_for(std::span(slowest_first).first(count));
    if (!grid) break;
    const double time = std::max(once, grid->busy / slowest_left) + grid->idle;
    if (time >= least) continue;
    least = time / kWorthHaving;
    chosen = count;
  }

  slowest_first.resize(chosen);
  Relief relief{std::move(slowest_first)};
  std::ranges::sort(relief.hosts);
  if (relief.empty() || relief >= in_force) return relief;
  Relief both;
  std::ranges::set_union(relief.hosts, in_force.hosts, std::back_inserter(both.hosts));
  return both.is_well_formed() && grid_for(both.hosts) ? both : relief;
}

}  // namespace weft
