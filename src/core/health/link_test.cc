#include "core/health/link_test.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace weft {
namespace {

// Most suspicions are mistaken, or are about the other half of the path. One cheap round ends them.
constexpr int kScreeningProbes = 192;
constexpr int kProbesPerRound = 512;
constexpr int kProbesPerRoundInABlackout = 32;
constexpr int kMostRounds = 24;

// A sequential test of "loses 1%, and has failed" against "loses 0.4%, and is better than no link".
// Each probe adds the logarithm of how much likelier its fate is under the first.
constexpr double kEvidencePerLoss = 0.916;
constexpr double kEvidencePerReturn = -0.00604;
constexpr double kFailAt = 8;
constexpr double kClearAt = -5;

// By how many standard deviations the losses must exceed the controls'.
constexpr double kMarginOverControls = 3.9;

double evidence(int sent, int lost) {
  return lost * kEvidencePerLoss + (sent - lost) * kEvidencePerReturn;
}

}  // namespace

LinkTest::LinkTest(Link suspect, const ProbeRoutes& routes, const LinkTable& links,
                   const Timing& timing, Random& random)
    : ProbeRun(suspect, random.next()),
      routes_(routes),
      timing_(timing),
      random_(random),
      reverse_has_failed_(!links.is_healthy(suspect.reversed())) {
  const SpineId spine = (suspect.to.is_spine() ? suspect.to : suspect.from).index();
  cable_routes_ = reverse_has_failed_ ? routes.detours_through(suspect, random)
                                      : std::vector{routes.cable_to(spine)};
  if (cable_routes_.empty()) {
    // The only loop left runs through the failed direction. Its verdict must stand for both.
    cable_routes_ = {routes.cable_to(spine)};
  }
  start_round({{cable_routes_, kScreeningProbes}}, timing.probe_return);
}

bool LinkTest::is_spoiled_by(const LinkState& state) const {
  if (state.link.to == NodeId::host(routes_.self())) return true;  // Every probe comes that way.
  if (!reverse_has_failed_) return ProbeRun::is_spoiled_by(state);
  // Or a direction that flaps would put off the trial of the other for ever.
  if (state.link == link().reversed()) return !state.failed();
  return std::ranges::any_of(cable_routes_, [&state](const SegmentList& route) {
    const std::array<NodeId, 2> hop = {state.link.from, state.link.to};
    return std::search(route.nodes.begin(), route.nodes.end(), hop.begin(), hop.end()) !=
           route.nodes.end();
  });
}

// Detours cross other cables too, but have only the suspect in common.
bool LinkTest::loses_on_many_routes(const Tally& cable) const {
  return std::popcount(cable.routes_with_loss) >= std::min<int>(std::ssize(cable_routes_), 3);
}

void LinkTest::gather_evidence() {
  const Tally so_far = tally(kCable, 0);
  const int probes = so_far.lost == so_far.sent ? kProbesPerRoundInABlackout : kProbesPerRound;
  std::vector<Series> series = {{cable_routes_, probes}, {{routes_.own_cable()}, probes}};
  if (!reverse_has_failed_) {
    series.push_back({routes_.detours_through(link(), random_), probes / 2});
    series.push_back({routes_.detours_through(link().reversed(), random_), probes / 2});
  }
  start_round(std::move(series), timing_.probe_patience);
}

// Rounds with loss lie a whole probe_patience apart, so one stall cannot account for two.
bool LinkTest::has_failed(const Tally& tally) {
  return evidence(tally.sent, tally.lost) >= kFailAt && tally.rounds_with_loss >= 2;
}

Finding LinkTest::condemn(Link link, const Tally& tally) {
  return {link, tally.lost == tally.sent ? Condition::kBlackholed : Condition::kLossy,
          tally.loss()};
}

void LinkTest::round_ended() {
  if (rounds() == 1) return tally(kCable, 0).lost == 0 ? conclude() : gather_evidence();

  const Tally cable = tally(kCable, 1);
  const Tally control = tally(kControl, 1);
  const bool worse_than_controls =
      cable.lost - control.lost >= kMarginOverControls * std::sqrt(cable.lost + control.lost);

  // Nothing is convicted of what is over.
  const Tally last = tally(kCable, rounds() - 1);
  if (last.lost > 0 && has_failed(cable) && loses_on_many_routes(cable) && worse_than_controls) {
    std::vector<Finding> verdicts = guilty_directions(cable);
    if (!verdicts.empty()) return conclude(std::move(verdicts));
  } else if (has_failed(control) && tally(kControl, rounds() - 1).lost > 0) {
    const Link own{NodeId::host(routes_.self()), NodeId::leaf(routes_.leaf())};
    return conclude({condemn(own, control), condemn(own.reversed(), control)});
  }
  // A whole round without loss outweighs a burst that is over, however long that was.
  const bool is_clean = cable.lost == 0 || (last.lost == 0 && last.sent == kProbesPerRound) ||
                        evidence(cable.sent, cable.lost) <= kClearAt;
  if (is_clean || rounds() == kMostRounds) return conclude();
  gather_evidence();
}

// A direction is spared if its detours lose far less than the cable does. Empty if both would be,
// which only more probes can explain.
std::vector<Finding> LinkTest::guilty_directions(const Tally& cable) const {
  if (reverse_has_failed_) return {condemn(link(), cable)};
  std::vector<Finding> verdicts;
  for (const auto& [series, direction] :
       {std::pair{kSuspect, link()}, std::pair{kReverse, link().reversed()}}) {
    const Tally detours = tally(series, 1);
    if (detours.sent == 0 || detours.loss() >= cable.loss() / 3) {
      verdicts.push_back(condemn(direction, cable));
    }
  }
  return verdicts;
}

}  // namespace weft
