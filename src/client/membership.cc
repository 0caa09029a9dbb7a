#include "client/membership.h"

namespace weft::clients {

std::vector<Incarnation> Membership::roll() const {
  std::vector<Incarnation> all;
  if (digest_of_roll(record.voter.record, roster) == 0) return all;
  for (int each = 0; each < roster.ranks(); ++each) {
    all.push_back(incarnation_known_to(record.voter.record, roster, each) & ~kKnowsUs);
  }
  return all;
}

void Membership::set_unreachable_timeout(Duration limit) {
  unreachable_timeout = limit;
  if (has_left) return;
  record.standing_call->unreachable_timeout_ms =
      limit == Duration::max() ? 0 : to_milliseconds(limit);
}

}  // namespace weft::clients
