#include "core/collective/sliced/balance.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

// Both count in the costs of one duty.

// A deputy is taken to have got on as this host has since its report, but only until the next one
// is due. Then it may have stopped.
constexpr double kMostProgressAssumed = 4;

// A deputy in another row needs new streams and windows with the home's whole row, and uplinks.
constexpr double kCostOfNewPeers = 6;

}  // namespace

Balance::Balance(const std::vector<Seat>& workers, double least_lead, uint64_t seed)
    : least_lead_(least_lead), random_(seed) {
  for (const Seat worker : workers) {
    deputies_.push_back({.is_abroad = worker.row != workers[kHomeItself].row});
  }
}

int64_t Balance::Tally::note(size_t stream, int64_t slots) {
  if (stream >= by_stream.size()) by_stream.resize(stream + 1);
  const int64_t increase = slots - std::exchange(by_stream[stream], slots);
  total += increase;
  return increase;
}

void Balance::hear(int deputy, int64_t slots_left) {
  Report& report = deputies_[deputy];
  report = {report.is_abroad, slots_left, done_.total};
}

void Balance::note_given(int deputy, int64_t cost) {
  if (std::optional<int64_t>& left = deputies_[deputy].left) *left += cost;
}

// Many homes decide at once, and by the same reports. So each draws a deputy, with a chance in
// proportion to its lead, rather than take the one that leads most.
int Balance::choose(int64_t left, int64_t cost, const std::function<bool(int)>& has_room) {
  const auto in_costs = [cost](int64_t slots) {
    return static_cast<double>(slots) / static_cast<double>(cost);
  };
  int chosen = kHomeItself;
  double all_leads = 0;
  for (int deputy = 1; cost > 0 && deputy < std::ssize(deputies_); ++deputy) {
    const Report& report = deputies_[deputy];
    if (!report.left || !has_room(deputy)) continue;
    const double since = std::min(in_costs(done_.total - report.done_here), kMostProgressAssumed);
    const double lead = in_costs(left - *report.left) + since - least_lead_ -
                        (report.is_abroad ? kCostOfNewPeers : 0);
    if (lead <= 0) continue;
    all_leads += lead;
    if (random_.chance(lead / all_leads)) chosen = deputy;
  }
  note_given(chosen, cost);
  return chosen;
}

}  // namespace weft
