#include <utility>

#include "core/collective/patterns/patterns.h"

namespace weft {

RingPattern::RingPattern(Dataflow& flow, const Team& team, Partition blocks)
    : flow_(flow),
      team_(team),
      blocks_(std::move(blocks)),
      to_next_(flow.builder().outlet_to(team.host(team.own_position() + 1))),
      from_previous_(flow.builder().inlet_from(team.host(team.own_position() - 1))) {}

void RingPattern::reduce_scatter(std::span<const unsigned> guard_bits) {
  for (int step = 1; step < team_.size(); ++step) {
    const int block = team_.own_position() - step;
    const bool is_last = step == team_.size() - 1;
    flow_.send(to_next_, blocks_(block, 1));
    if (!guard_bits.empty()) flow_.set_guard_bits(guard_bits[step], guard_bits[step + 1]);
    flow_.receive_and_reduce(from_previous_, blocks_(block - 1, 1),
                             is_last ? Outcome::kResult : Outcome::kPartial);
  }
}

void RingPattern::all_gather() {
  for (int step = 0; step < team_.size() - 1; ++step) {
    const int block = team_.own_position() - step;
    flow_.send(to_next_, blocks_(block, 1));
    flow_.receive_result(from_previous_, blocks_(block - 1, 1));
  }
}

}  // namespace weft
