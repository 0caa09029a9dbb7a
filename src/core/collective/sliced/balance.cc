#include "core/collective/sliced/balance.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace weft {
namespace {

// All but the paces count in usual duties.

// A deputy is taken to have got on as this host has since its report, but only until the next one
// is due. Then it may have stopped.
constexpr double kMostProgressAssumed = 4;

// A deputy in another row needs new streams and windows with the home's whole row, and uplinks.
// So one in the row need lead by so much less than `least_lead`.
constexpr double kCostOfNewPeers = 2;

// A host that is handing over has its streams open, and goes on for a smaller lead.
constexpr double kLeadToGoOn = 0.5;

// A pace is taken over about this much, and begins as if the two hosts had kept pace for the
// second.
constexpr double kMemoryOfPace = 8;
constexpr double kPriorOfPace = 1.5;

// Work stays in the row if that leads by this part of what the others do.
constexpr double kPartOfLeadInRow = 0.5;

// A deputy that has sent only so much more, and this part of the whole, has kept the same pace.
constexpr double kJitterOfProgress = 0.5;
constexpr double kNoiseOfPace = 0.05;
constexpr double kLagInResults = 0.25;
constexpr double kMostPace = 2;
constexpr double kLeastKnownPace = 1.1;

// Room on the uplinks that is not used is kept for so many duties.
constexpr double kMostDutiesForUplinks = 2;

bool is_known_faster(uint32_t rate, uint32_t own_rate) {
  return own_rate > 0 && rate > kLeastKnownPace * own_rate;
}

}  // namespace

Balance::Balance(const std::vector<Seat>& workers, double unit, double least_lead,
                 std::optional<double> room_abroad, uint64_t seed)
    : unit_(unit), least_lead_(least_lead), room_abroad_(room_abroad) {
  Random random(seed);
  for (double& duties : duties_for_uplinks_) duties = random.unit();
  for (const Seat worker : workers) {
    deputies_.push_back({.is_abroad = worker.row != workers[kHomeItself].row});
    for (double& credit : deputies_.back().credit) credit = random.unit();
  }
}

int64_t Balance::Tally::note(size_t stream, int64_t slots) {
  if (stream >= by_stream.size()) by_stream.resize(stream + 1);
  const int64_t increase = slots - std::exchange(by_stream[stream], slots);
  total += increase;
  return increase;
}

Standing Balance::standing() const {
  Standing standing{.results = static_cast<uint32_t>(results_)};
  for (const Duty duty : kDuties) {
    const auto& [expected, planned, done] = own_[duty];
    standing.done[duty] = static_cast<uint32_t>(done.total);
    standing.left[duty] = static_cast<uint32_t>(
        std::clamp<int64_t>(expected + planned.total - done.total, 0, UINT32_MAX));
  }
  return standing;
}

// Who began first says nothing of pace, so that counts only from when both have.
void Balance::hear(int deputy, const Standing& standing) {
  Report& report = deputies_[deputy];
  for (const Duty duty : kDuties) {
    const int64_t there = standing.done[duty] - report.done[duty];
    const int64_t here = own_[duty].done.total - report.done_here[duty];
    if (report.done[duty] > 0 && report.done_here[duty] > 0 && there >= 0 && here >= 0) {
      const auto longer = static_cast<double>(std::max(there, here));
      const double kept = kMemoryOfPace / (kMemoryOfPace + longer / unit_);
      report.lately[duty] = kept * (report.lately[duty] + static_cast<double>(there));
      report.lately_here[duty] = kept * (report.lately_here[duty] + static_cast<double>(here));
    }
    report.done[duty] = standing.done[duty];
    report.done_here[duty] = own_[duty].done.total;
  }
  report.left = {standing.left[kSum], standing.left[kSpread]};
  report.rate = standing.rate;
  report.may_have_slowed = false;
  report.has_more_results =
      !report.is_abroad && static_cast<double>(standing.results - results_) > kLagInResults * unit_;
}

void Balance::note_given(Duty duty, int deputy, int64_t cost) {
  if (auto& left = deputies_[deputy].left) (*left)[duty] += cost;
}

// A duty in another rack puts a whole slice on the uplinks, where one in this rack puts none. What
// slows a whole rack for no known reason may be those uplinks, or processors that forward for them.
bool Balance::may_help(const Report& report, const Standing& own) const {
  if (!report.left) return false;
  return !loads_uplinks(report) || is_known_faster(report.rate, own.rate);
}

// Over this host's. Zero for a deputy that seems slower, since it may be waiting for this host.
double Balance::measured_pace(const Report& report, Duty direction) const {
  const double prior = kPriorOfPace * unit_;
  const double here = report.lately_here[direction];
  const double noise = kNoiseOfPace * here + kJitterOfProgress * unit_;
  const double pace = (report.lately[direction] - noise + prior) / (here + prior);
  return pace > 1 ? pace : 0;
}

double Balance::pace_of(const Report& report, Duty duty, const Standing& own) const {
  double pace = own.rate > 0 && report.rate > 0 ? 1.0 * report.rate / own.rate : 1;
  if (!loads_uplinks(report)) pace = std::max(pace, measured_pace(report, kSpread));
  if (duty == kSum && report.has_more_results) {
    pace = std::max(pace, measured_pace(report, kSum));
  }
  return std::min(pace, kMostPace);
}

// How many duties more it could do by the time that this host has finished.
double Balance::lead_of(const Report& report, Duty duty, const Standing& own) const {
  const double since = std::min(static_cast<double>(own_[duty].done.total - report.done_here[duty]),
                                kMostProgressAssumed * unit_);
  const auto left = static_cast<double>(report.left.value()[duty]);
  return (pace_of(report, duty, own) * (own.left[duty] + since) - left) / unit_;
}

// A row that waits for one late host has much left to receive, and no deputy can help with that. So
// work leaves the row only if its home is behind in sending too.
double Balance::margin_of(const Report& report, Duty duty, const Standing& own) const {
  const double to_begin = least_lead_ - (report.is_abroad ? 0 : kCostOfNewPeers);
  const double least = is_handing_over_[duty] ? std::min(to_begin, kLeadToGoOn) : to_begin;
  const double lead = lead_of(report, duty, own);
  if (!report.is_abroad) return lead - least;
  return std::min(lead, lead_of(report, kSpread, own)) - least;
}

// What has slowed this host's cables may have slowed its whole row's, which has yet to say so.
void Balance::follow_own_rate(uint32_t rate) {
  if (!is_known_faster(std::exchange(own_rate_, rate), rate)) return;
  for (Report& report : deputies_) {
    report.may_have_slowed = !report.is_abroad;
  }
}

std::array<Balance::Side, 2> Balance::compare_with_sides(Duty duty, const Standing& own) const {
  std::array<Side, 2> sides;
  for (const Report& report : deputies_) {
    if (!may_help(report, own)) continue;
    sides[report.is_abroad].margins += margin_of(report, duty, own);
    ++sides[report.is_abroad].deputies;
    if (report.may_have_slowed || !is_known_faster(report.rate, own.rate)) continue;
    ++sides[report.is_abroad].with_faster_cables;
  }
  // In a row that has lost a leaf, one host seems ahead of another only by chance.
  if (sides[1].has_faster_cables() && !sides[0].has_faster_cables()) sides[0] = {};
  return sides;
}

int Balance::take_turn(Duty duty, const std::vector<double>& margins) {
  const double in_all = std::reduce(margins.begin(), margins.end());
  int chosen = kHomeItself;
  for (int deputy = 1; deputy < std::ssize(deputies_); ++deputy) {
    if (margins[deputy] == 0) continue;
    const double credit = deputies_[deputy].credit[duty] += margins[deputy] / in_all;
    if (chosen == kHomeItself || credit > deputies_[chosen].credit[duty]) chosen = deputy;
  }
  --deputies_[chosen].credit[duty];
  return chosen;
}

// Among two dozen deputies some always seem to lead, so it goes by the mean of those in its row,
// and by that of the others. Many homes decide at once, and by the same reports. So each takes its
// deputies in turns that are in proportion to their leads, and in an order of its own. Draws would
// give one several duties in a row, for which its window is too small.
int Balance::choose(Duty duty, int64_t cost, Standing& own,
                    const std::function<bool(int)>& has_room) {
  follow_own_rate(own.rate);
  std::array<Side, 2> sides = compare_with_sides(duty, own);
  const bool is_nearly_behind = std::max(sides[0].mean(), sides[1].mean()) > -kLeadToGoOn;
  if (sides[0].mean() > kPartOfLeadInRow * sides[1].mean()) sides[1].margins = 0;

  double& room = duties_for_uplinks_[duty];
  room = std::min(room + room_abroad_.value_or(1), kMostDutiesForUplinks);
  if (room < 1) sides[1].margins = 0;

  std::vector<double> margins(deputies_.size());
  for (int deputy = 1; cost > 0 && deputy < std::ssize(deputies_); ++deputy) {
    const Report& report = deputies_[deputy];
    if (!may_help(report, own) || sides[report.is_abroad].margins <= 0 || !has_room(deputy)) {
      continue;
    }
    margins[deputy] = std::max(margin_of(report, duty, own), 0.0);
  }
  const int chosen = take_turn(duty, margins);
  is_handing_over_[duty] = chosen != kHomeItself || (is_handing_over_[duty] && is_nearly_behind);
  if (chosen == kHomeItself) return chosen;
  if (deputies_[chosen].is_abroad) --room;
  note_given(duty, chosen, cost);
  own.left[duty] -= static_cast<uint32_t>(std::min<int64_t>(cost, own.left[duty]));
  return chosen;
}

}  // namespace weft
