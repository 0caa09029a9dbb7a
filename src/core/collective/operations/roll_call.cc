// The roll call (opening.h): an all-reduce whose pattern rests on no setting, so that hosts whose
// settings differ can still form a group.

#include "core/collective/operations/operations.h"

namespace weft {

void plan_roll_call(const Planning& planning) {
  // Recursive doubling has half the rounds, but sends the whole roll in each.
  constexpr uint64_t kMostBytesToDouble = 4096;
  Dataflow flow(planning.builder,
                {.landing = LandingLimit(planning.bytes), .partials_in_output = true});
  const Extent roll{0, planning.bytes};
  flow.hold(roll, input_at(0));
  run_on_one_level(
      planning.bytes <= kMostBytesToDouble ? Algorithm::kRecursiveDoubling : Algorithm::kCirculant,
      flow, Team::in_leaf_order(planning.roster, planning.self), roll);
}

}  // namespace weft
