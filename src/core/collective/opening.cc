#include "core/collective/opening.h"

#include "core/transport/request.h"

namespace weft {

bool needs_roll_call(const Collective& call, const Roster& roster, uint64_t collectives_started) {
  return call.kind != CollectiveKind::kSend && collectives_started == 0 && roster.members() > 1;
}

Collective roll_call_of(const Roster& roster) {
  return {.kind = CollectiveKind::kRollCall,
          .element = Element::kInt64,
          .count = static_cast<uint64_t>(roster.ranks())};
}

std::vector<Incarnation> answer_to_roll_call(const Roster& roster, int rank, Incarnation own) {
  std::vector<Incarnation> answer(roster.ranks());
  answer[rank] = own;
  return answer;
}

bool waits_for_opening(Sequence sequence, const Collective& first) {
  return sequence != kOpeningSequence && queue_of(sequence) == queue_of(kOpeningSequence) &&
         first.kind == CollectiveKind::kRollCall;
}

}  // namespace weft
