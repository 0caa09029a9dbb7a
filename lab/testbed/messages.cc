#include "lab/testbed/messages.h"

#include <algorithm>
#include <utility>

namespace weft::testbed {

void merge_into(Ended& all, const Ended& part) {
  all.mutable_transfer_ends()->insert(part.transfer_ends().begin(), part.transfer_ends().end());
  if (!part.has_failure()) {
    if (!all.has_failure()) all.set_time(std::max(all.time(), part.time()));
    return;
  }
  const auto rank_of = [](const Ended& ended) {
    return std::pair(ended.failure_was_injected(), ended.time());
  };
  if (all.has_failure() && rank_of(all) <= rank_of(part)) return;
  *all.mutable_failure() = part.failure();
  all.set_failure_was_injected(part.failure_was_injected());
  all.set_time(part.time());
}

}  // namespace weft::testbed
