#include "core/collective/relief_choice.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "core/collective/chooser.h"
#include "core/collective/grid.h"
#include "core/collective/host_rates.h"
#include "core/collective/sliced/sliced_all_reduce.h"

namespace weft {
namespace {

// In a smaller tensor's time the latency counts for more than any cable does.
constexpr uint64_t kFewestLatencies = 4;

// A change of plan changes the last bits of a sum, and the estimates are rough.
constexpr double kWorthHaving = 1.03;

// Hosts hand over a little late, and their deputies are not loaded quite evenly.
constexpr double kCostOfHandingOver = 1.07;

// For how long a grid that was made for the `assumed` rates keeps its busiest link in use.
double busy_time(const Grid& grid, const HostRates& assumed, const HostRates& rates,
                 uint64_t bytes) {
  double time = std::max(grid.on_hosts, grid.on_uplinks);
  for (size_t host = 0; host < rates.size(); ++host) {
    if (rates[host] == kFullRate || rates[host] == kApart) continue;
    const double carried =
        std::max(static_cast<double>(bytes) * kFullRate, grid.on_hosts * assumed[host]);
    time = std::max(time, carried / rates[host]);
  }
  return time;
}

// Leaves out the least slow hosts until the rest fit in an open.
Relief change_that_fits(const Relief& in_force, size_t epoch, int slices, HostRates rates) {
  for (;;) {
    Relief relief = in_force.changed_at(epoch, slices, rates);
    if (relief.is_well_formed()) return relief;
    std::vector<Relief::Run>& runs = relief.epochs.back().slower;
    std::ranges::stable_sort(runs, {}, &Relief::Run::rate);
    const HostRates before = rates;
    for (const Relief::Run& run : std::span(runs).last(divide_up(runs.size(), 8))) {
      if (run.rate != kApart) std::fill_n(rates.begin() + run.first, run.count, kFullRate);
    }
    if (rates == before) return in_force;
  }
}

std::vector<EpochPlan> epochs_of(const ReliefChoice& choice, const Relief& relief) {
  return plan_epochs(choice.roster, relief,
                     load_of(choice.collective, choice.roster, choice.settings),
                     Costs::of(choice.settings));
}

// One host speaks for all, since many would each choose another slice and upset one another. The
// one that has slowed most is the last to hold anything back. But if it has lost a port it cannot
// tell who else has, so a sound one speaks. It is of the same row if possible, since other rows run
// ahead, and all that they had begun would have to end at the slow host's pace.
HostId proposer_for(const ReliefChoice& choice, const Relief& in_force, const HostRates& rates) {
  const HostRates assumed = in_force.rates(choice.roster.members());
  const std::vector<HostId> hosts = hosts_in_order(choice.roster);
  size_t worst = 0;
  std::vector<HostId> sound;
  for (size_t host = 0; host < hosts.size(); ++host) {
    if (assumed[host] - rates[host] > assumed[worst] - rates[worst]) worst = host;
    if (rates[host] == kFullRate) sound.push_back(hosts[host]);
  }
  const auto is_its_dead_port = [&](const LinkState& state) {
    return state.condition == Condition::kBlackholed && state.link.touches_host() &&
           state.link.host_end().index() == hosts[worst];
  };
  if (std::ranges::none_of(choice.links, is_its_dead_port)) return hosts[worst];
  const Shape& shape = choice.settings.shape;
  const std::vector<Row> rows = epochs_of(choice, in_force).back().grid.rows;
  const auto sits_in = [&](HostId host, const Row& row) {
    return std::ranges::count(row.members, choice.roster.member_at(host)) > 0;
  };
  const Row& row = *std::ranges::find_if(rows, std::bind_front(sits_in, hosts[worst]));
  return std::ranges::min(sound, {}, [&](HostId host) {
    return std::pair(!sits_in(host, row), shape.rack_of(host) != shape.rack_of(hosts[worst]));
  });
}

// A sliced plan moves work by itself, but leaves its least load on even the slowest host.
double busy_time_if_sliced(const Grid& grid, const HostRates& rates, uint64_t bytes,
                           double if_relieved) {
  const double on_slowest = static_cast<double>(bytes) * least_load_if_sliced(grid.rows.front()) *
                            kFullRate / std::ranges::min(rates);
  return kCostOfHandingOver * std::max(if_relieved, on_slowest);
}

// The relief under which the rest of the call should end soonest.
Relief quickest(const ReliefChoice& choice, const Relief& in_force, uint64_t bytes_reduced,
                const HostRates& rates) {
  const Roster& roster = choice.roster;
  const Load load = load_of(choice.collective, roster, choice.settings);
  const Costs costs = Costs::of(choice.settings);
  const std::vector<EpochPlan> epochs = epochs_of(choice, in_force);
  const auto current = std::ranges::upper_bound(epochs, bytes_reduced, {}, &EpochPlan::end);
  if (current == epochs.end()) return in_force;

  const Grid grid = Grid::best(roster, rates, load, costs);
  const double as_it_is =
      busy_time(epochs.back().grid, in_force.rates(roster.members()), rates, load.bytes);
  const double if_changed = busy_time(grid, rates, rates, load.bytes);
  const auto part_from = [&](uint64_t offset) {
    return 1 - static_cast<double>(offset) / static_cast<double>(load.bytes);
  };

  // None of a sliced plan's progress can be kept, so one that is under way seldom gives way.
  if (in_force.empty() && is_sliced(choice.collective, roster, choice.settings)) {
    const double by_slices =
        std::min(as_it_is, busy_time_if_sliced(current->grid, rates, load.bytes, if_changed));
    const bool pays = kWorthHaving * (if_changed + grid.idle) <
                      part_from(bytes_reduced) * by_slices + current->grid.idle;
    return pays ? change_that_fits(in_force, 0, 0, rates) : in_force;
  }

  // Inputs are half of a slice's work. One that has had enough of them is quicker to finish.
  // The other lanes are about as far with the slices that follow it.
  const uint64_t length = current->grid.slice_bytes;
  const double inputs_done =
      static_cast<double>((bytes_reduced - current->start) % length) / static_cast<double>(length);
  uint64_t slices = (bytes_reduced - current->start) / length;
  if (inputs_done > 0 && as_it_is * (1 - inputs_done / 2) < if_changed) slices += load.lanes;
  const auto epoch = static_cast<size_t>(current - epochs.begin());
  if (epoch + 1 == Relief::kMostEpochs) slices = 0;

  const uint64_t start = current->start + slices * length;
  const double time_as_it_is =
      part_from(std::max(start, bytes_reduced)) * as_it_is + (start == 0 ? current->grid.idle : 0);
  if (start >= load.bytes ||
      kWorthHaving * (part_from(start) * if_changed + grid.idle) >= time_as_it_is) {
    return in_force;
  }
  return change_that_fits(in_force, epoch, static_cast<int>(slices), rates);
}

enum class Occasion : uint8_t { kStart, kRevision };

Relief choose(const ReliefChoice& choice, const Relief& in_force, uint64_t bytes_reduced,
              Occasion occasion) {
  const Roster& roster = choice.roster;
  const Shape& shape = choice.settings.shape;
  const bool goes_by_rates = may_share_by_rates(choice.collective, roster, choice.settings);
  std::vector<LinkState> links = choice.links;
  if (!goes_by_rates) std::ranges::copy(choice.dead_before_restart, std::back_inserter(links));
  GroupPorts ports(roster, shape, choice.self, links, choice.planes);
  if (goes_by_rates) ports.note_drains();
  std::optional<HostRates> found = find_host_rates(roster, ports);
  if (!found) return in_force;

  // Rates only fall within a call, so hosts that see things differently cannot take turns for ever.
  HostRates& rates = *found;
  const HostRates assumed = in_force.rates(roster.members());
  std::ranges::transform(rates, assumed, rates.begin(), std::ranges::min);
  if (rates == assumed) return in_force;

  // Slices that two such hosts have begun together would never end.
  const bool has_parted = std::ranges::count(rates, kApart) > std::ranges::count(assumed, kApart);
  if (std::ranges::count(rates, kFullRate) == 0) {
    // The hosts that reach all others have been taken to be slow. One must count as sound, which
    // takes less from the relief's weight than the parting of the last sound host adds.
    uint8_t& fastest = *std::ranges::max_element(rates);
    if (!has_parted || fastest == kApart) return in_force;
    fastest = kFullRate;
    if (goes_by_rates) return std::max(in_force, change_that_fits({}, 0, 0, rates));
  }
  if (!goes_by_rates) {
    if (!has_parted) return in_force;
    std::ranges::replace_if(
        rates, [](uint8_t rate) { return rate != kApart; }, kFullRate);
  }
  if (has_parted) return change_that_fits(in_force, 0, 0, rates);

  if (occasion == Occasion::kRevision && proposer_for(choice, in_force, rates) != choice.self) {
    return in_force;
  }
  return quickest(choice, in_force, bytes_reduced, rates);
}

bool is_auto(const Collective& collective) {
  return collective.kind == CollectiveKind::kAllReduce && collective.algorithm == Algorithm::kAuto;
}

}  // namespace

bool may_share_by_rates(const Collective& collective, const Roster& roster,
                        const Settings& settings) {
  return is_auto(collective) && roster.members() > 2 &&
         collective.count * size_of(collective.element) >
             kFewestLatencies * settings.latency_bytes();
}

bool may_relieve(const Collective& collective, const Roster& roster, const Settings& settings) {
  if (settings.shape.planes == 1) return may_share_by_rates(collective, roster, settings);
  return roster.members() > 2 &&
         (is_auto(collective) || collective.kind == CollectiveKind::kBarrier ||
          collective.kind == CollectiveKind::kRollCall);
}

Relief ReliefChoice::at_start() const {
  return choose(*this, {}, 0, Occasion::kStart);
}

Relief ReliefChoice::revised(const Relief& in_force, uint64_t bytes_reduced) const {
  if (!in_force.is_well_formed(roster.members())) return in_force;  // It may be a peer's.
  return choose(*this, in_force, bytes_reduced, Occasion::kRevision);
}

std::vector<HostId> hosts_relieved_by(const Relief& relief, const Roster& roster) {
  const std::vector<HostId> hosts = hosts_in_order(roster);
  const HostRates rates = relief.rates(roster.members());
  std::vector<HostId> relieved;
  for (size_t host = 0; host < hosts.size(); ++host) {
    if (rates[host] != kFullRate) relieved.push_back(hosts[host]);
  }
  return relieved;
}

}  // namespace weft
