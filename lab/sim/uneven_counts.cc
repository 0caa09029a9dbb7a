#include "lab/sim/uneven_counts.h"

#include <utility>

#include "core/collective/counts.h"

namespace weft::sim {

void draw_counts(Collective& call, const Roster& roster, Random& random) {
  const uint64_t usual = std::exchange(call.count, 0);
  const double share_empty = random.chance(0.5) ? 0 : random.unit();
  const auto draw = [&]() -> uint64_t {
    if (random.chance(share_empty)) return 0;
    return 1 + random.below((random.chance(0.1) ? 8 : 1) * usual + 1);
  };
  if (!has_pair_counts(call.kind)) {
    for (int rank = 0; rank < roster.ranks(); ++rank) call.counts.push_back(draw());
    return;
  }
  const Ranks senders = senders_in(call, roster);
  const Ranks receivers = receivers_in(call, roster);
  for (int sender = senders.first; senders.contains(sender); ++sender) {
    for (int receiver = receivers.first; receivers.contains(receiver); ++receiver) {
      const uint64_t count = draw();
      call.pair_counts[sender].sent.push_back(count);
      call.pair_counts[receiver].received.push_back(count);
    }
  }
}

}  // namespace weft::sim
