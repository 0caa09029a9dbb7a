#include "core/health/probation.h"

namespace weft {
namespace {

// Growing, so that a link that is still bad costs few. One that loses 1% passes all 1,536 about
// twice in ten million tries.
constexpr int kProbesByRound[] = {4, 60, 256, 1216};

}  // namespace

Probation::Probation(std::vector<LinkState> failed, std::vector<SegmentList> routes,
                     const Timing& timing, uint64_t stream_id)
    : ProbeRun(failed.front().link, stream_id),
      failed_(std::move(failed)),
      routes_(std::move(routes)),
      timing_(timing) {
  next_round();
}

void Probation::next_round() {
  start_round({{routes_, kProbesByRound[rounds()]}}, timing_.probe_patience);
}

void Probation::round_ended() {
  const Tally all = tally(0, 0);
  if (all.lost == 0 && rounds() < std::ssize(kProbesByRound)) return next_round();

  std::vector<Finding> verdicts;
  for (const LinkState& state : failed_) {
    if (all.lost == 0) {
      verdicts.push_back({state.link, Condition::kHealthy});
    } else if (all.lost < all.sent && state.condition > Condition::kLossy) {
      // Still failed, but good enough to be somebody's last path.
      verdicts.push_back({state.link, Condition::kLossy, all.loss()});
    }
  }
  conclude(std::move(verdicts));
}

}  // namespace weft
